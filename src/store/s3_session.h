#pragma once

#include <absl/base/thread_annotations.h>

#include <functional>
#include <memory>
#include <mutex>

#include "runtime/sync.h"
#include "store/object_store.h"
#include "store/s3_credentials.h"

namespace wakedb {

// The temporary credentials of one S3 Express directory bucket. A session that is in use is renewed
// in the background before it expires. Thread-safe.
class S3Session : public std::enable_shared_from_this<S3Session> {
 public:
  // Sends one CreateSession request.
  using Creator = std::function<Result<S3Credentials>(const StoreContext&)>;

  explicit S3Session(Creator create_session) : create_session_(std::move(create_session)) {}

  const std::shared_ptr<RenewableCredentials>& GetCredentials() const { return credentials_; }

  // Suspends only while there is no valid session.
  Status WaitUntilValid(TimePoint deadline, const std::stop_token& stop_token);
  // For a request that was signed at `request_time` and refused. A newer session stays valid.
  void InvalidateSession(TimePoint request_time);

 private:
  void RenewSession();

  const Creator create_session_;
  const std::shared_ptr<RenewableCredentials> credentials_ =
      std::make_shared<RenewableCredentials>(S3Credentials());
  // No renewal starts before this time.
  std::atomic<TimePoint> renewal_time_ = TimePoint::min();
  std::atomic<TimePoint> expiry_time_ = TimePoint::min();

  std::mutex mutex_;
  ConditionVariable renewal_ended_;
  bool is_renewing_ = false;
  TimePoint creation_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
  Error last_error_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
