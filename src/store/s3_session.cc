#include "store/s3_session.h"

namespace wakedb {
namespace {

// S3's sessions last 5 minutes. They are timed from the request, on the monotonic clock, because
// the wall clock can be further from the store's than that.
constexpr Duration kSessionLifetime = 290s;
constexpr Duration kRenewalAge = 3min;
constexpr Duration kCreationTimeout = 3s;
constexpr Duration kMinCreationInterval = 250ms;

}  // namespace

Status S3Session::WaitUntilValid(TimePoint deadline, const std::stop_token& stop_token) {
  const TimePoint now = GetTime();
  if (now < renewal_time_.load() && now < expiry_time_.load()) return {};
  std::unique_lock lock(mutex_);
  if (!is_renewing_ && now >= renewal_time_.load()) {
    is_renewing_ = true;
    SpawnFiber([self = shared_from_this()] { self->RenewSession(); }, {});
  }
  if (now < expiry_time_.load()) return {};
  if (!renewal_ended_.WaitUntil(lock, deadline, [&] { return !is_renewing_; }, stop_token))
    return MakeError(ErrorCode::kUnavailable, "CreateSession has not returned yet");
  if (now < expiry_time_.load()) return {};
  return std::unexpected(last_error_);
}

void S3Session::InvalidateSession(TimePoint request_time) {
  const std::lock_guard lock(mutex_);
  if (request_time < creation_time_ || expiry_time_.load() == TimePoint::min()) return;
  expiry_time_ = TimePoint::min();
  renewal_time_ = std::min(renewal_time_.load(), creation_time_ + kMinCreationInterval);
  last_error_ = {ErrorCode::kUnavailable, "the bucket has refused its session's credentials"};
}

void S3Session::RenewSession() {
  const TimePoint start_time = GetTime();
  Result<S3Credentials> credentials = create_session_({start_time + kCreationTimeout});
  const std::lock_guard lock(mutex_);
  if (credentials) {
    credentials_->SetCredentials(*std::move(credentials));
    creation_time_ = GetTime();
    expiry_time_ = start_time + kSessionLifetime;
    renewal_time_ = start_time + kRenewalAge;
    last_error_ = {ErrorCode::kUnavailable, "the session has expired during its creation"};
  } else {
    renewal_time_ = GetTime() + kMinCreationInterval;
    last_error_ = std::move(credentials).error();
  }
  is_renewing_ = false;
  renewal_ended_.NotifyAll();
}

}  // namespace wakedb
