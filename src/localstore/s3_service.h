#pragma once

#include "localstore/object_table.h"
#include "localstore/request_statistics.h"
#include "localstore/s3_protocol.h"
#include "store/profile.h"

namespace wakedb {

// Serves S3 requests from an ObjectTable with a profile's latency and faults. A request takes
// effect on arrival and its response is delayed, so the latency includes the real I/O time.
class S3Service : public std::enable_shared_from_this<S3Service> {
 public:
  S3Service(std::unique_ptr<ObjectTable> table, bool serves_tls, TimestampRounding rounding)
      : table_(std::move(table)), serves_tls_(serves_tls), rounding_(rounding) {}

  // Must succeed once before the first request.
  Status SetProfile(std::string_view name);
  std::shared_ptr<StoreProfile> GetProfile();
  void RecordHandshake() { statistics_.RecordHandshake(); }
  void HandleRequest(HttpExchange& exchange);

 private:
  struct Response {
    int status = 200;
    HttpHeaders headers;
    std::string body;
    // If set, `range` of it replaces `body`.
    ExtentRef extent;
    ByteRange range;
  };

  // One request with the behavior sampled for it.
  struct Call {
    HttpExchange& exchange;
    ParsedS3Request request;
    std::shared_ptr<StoreProfile> profile;
    RequestBehavior behavior;
    TimePoint first_byte_time;
  };

  // If one of these fails, it has sent nothing.
  S3Result<void> SwitchProfile(HttpExchange& exchange);
  S3Result<void> BlockAccessKey(HttpExchange& exchange);
  S3Result<void> ServeS3Request(HttpExchange& exchange);
  S3Result<void> SendResponse(const Call& call, const Response& response);

  bool IsBlocked(const HttpRequestHead& head);

  S3Result<Response> ExecuteRequest(const Call& call);
  S3Result<Response> ExecuteGet(const Call& call);
  S3Result<Response> ExecuteWrite(const Call& call);
  S3Result<Mutation> PrepareMutation(const Call& call);
  S3Result<ObjectEntry> RequireObject(const std::string& path) const;

  const std::unique_ptr<ObjectTable> table_;
  const bool serves_tls_;
  const TimestampRounding rounding_;
  RequestStatistics statistics_;
  std::shared_mutex mutex_;
  std::shared_ptr<StoreProfile> profile_;
  // Empty if none is blocked.
  std::string blocked_access_key_;
};

void SendS3Error(HttpExchange& exchange, const S3Error& error);

}  // namespace wakedb
