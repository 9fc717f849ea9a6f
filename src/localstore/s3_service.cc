#include "localstore/s3_service.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "localstore/directory_bucket.h"

namespace wakedb {
namespace {

// Small enough that a client which cancels a large GET has received what was due by then.
constexpr uint64_t kSendBlockSize = 256 * kKiB;
// A blocked request's connection is silent for this long, and then closed.
constexpr Duration kBlockedRequestDelay = 3s;
constexpr HttpHeaderView kXmlContentType = {"Content-Type", "application/xml"};

template <typename T>
S3Result<T> ConvertToS3Result(Result<T> result) {
  if (result) {
    if constexpr (std::is_void_v<T>) {
      return {};
    } else {
      return std::move(*result);
    }
  }
  const auto& [code, message] = result.error();
  switch (code) {
    case ErrorCode::kPreconditionFailed:
      return MakeS3Error(412, "PreconditionFailed", message);
    case ErrorCode::kNotFound:
      return MakeS3Error(404, "NoSuchKey", message);
    case ErrorCode::kUnavailable:
      return MakeS3Error(400, "IncompleteBody", message);
    case ErrorCode::kTimeout:
      return MakeS3Error(400, "RequestTimeout", message);
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kLimitExceeded:
      return MakeS3Error(400, "InvalidArgument", message);
    default:
      spdlog::error("request_failed error=\"{}\"", message);
      return MakeS3Error(500, "InternalError", message);
  }
}

S3Result<void> CheckInjectedError(StoreFault fault) {
  switch (fault) {
    case StoreFault::kInternalError:
      return MakeS3Error(500, "InternalError", "injected by the store profile");
    case StoreFault::kSlowDown:
      return MakeS3Error(503, "SlowDown", "throttled by the store profile");
    case StoreFault::kConflict:
      return MakeS3Error(409, "ConditionalRequestConflict", "injected by the store profile");
    default:
      return {};
  }
}

// The access key identifies the sender, because nodes on one machine share their address.
std::string_view GetAccessKey(const HttpRequestHead& head) {
  std::string_view prefix = FindHeader(head.headers, "Authorization").value_or("");
  prefix = prefix.substr(0, prefix.find('/'));
  return prefix.substr(prefix.find('=') + 1);
}

uint64_t IdentifyRequest(const HttpRequestHead& head, StoreOperation operation) {
  return ComputeRequestIdentity(GetAccessKey(head), operation, head.path,
                                FindHeader(head.headers, "Range").value_or(head.query));
}

}  // namespace

void SendS3Error(HttpExchange& exchange, const S3Error& error) {
  exchange.SendResponse(error.status, {&kXmlContentType, 1}, FormatErrorXml(error));
}

void S3Service::HandleRequest(HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  if (head.method == "GET" && head.path == "/_stats") {
    const HttpHeaderView headers[] = {{"Content-Type", "application/json"}};
    return exchange.SendResponse(200, headers, statistics_.FormatJson(table_->GetUsage()));
  }
  const bool is_put = head.method == "PUT";
  const S3Result<void> result = is_put && head.path == "/_profile" ? SwitchProfile(exchange)
                                : is_put && head.path == "/_blocked_access_key"
                                    ? BlockAccessKey(exchange)
                                    : ServeS3Request(exchange);
  if (!result) SendS3Error(exchange, result.error());
}

std::shared_ptr<StoreProfile> S3Service::GetProfile() {
  const std::shared_lock lock(mutex_);
  return profile_;
}

Status S3Service::SetProfile(std::string_view name) {
  ASSIGN_OR_RETURN(auto profile, StoreProfile::CreateFromName(name));
  if (profile->GetConnectionBehavior() && !serves_tls_) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "store profile {0} needs HTTPS: start `wakedb store` with --tls-listen, or "
                     "`wakedb dev` with --store-profile {0}",
                     name);
  }
  const std::lock_guard lock(mutex_);
  profile_ = std::move(profile);
  return {};
}

S3Result<void> S3Service::SwitchProfile(HttpExchange& exchange) {
  std::string name;
  ASSIGN_OR_RETURN(name, ConvertToS3Result(exchange.ReadBody(kKiB)));
  absl::StripAsciiWhitespace(&name);
  RETURN_IF_ERROR(ConvertToS3Result(SetProfile(name)));
  spdlog::info("profile_switched profile={}", name);
  exchange.SendResponse(200, {}, "");
  return {};
}

S3Result<void> S3Service::BlockAccessKey(HttpExchange& exchange) {
  std::string access_key;
  ASSIGN_OR_RETURN(access_key, ConvertToS3Result(exchange.ReadBody(kKiB)));
  absl::StripAsciiWhitespace(&access_key);
  spdlog::info("access_key_blocked access_key={:?}", access_key);
  {
    const std::lock_guard lock(mutex_);
    blocked_access_key_ = std::move(access_key);
  }
  exchange.SendResponse(200, {}, "");
  return {};
}

bool S3Service::IsBlocked(const HttpRequestHead& head) {
  const std::shared_lock lock(mutex_);
  return !blocked_access_key_.empty() && blocked_access_key_ == GetAccessKey(head);
}

S3Result<void> S3Service::ServeS3Request(HttpExchange& exchange) {
  if (IsBlocked(exchange.GetRequest())) {
    SleepFor(kBlockedRequestDelay);
    return {};
  }
  const TimePoint now = GetTime();
  Call call{.exchange = exchange, .profile = GetProfile()};
  ASSIGN_OR_RETURN(call.request, ParseS3Request(exchange.GetRequest()));
  const ParsedS3Request& request = call.request;
  const std::string& key = request.key.empty() ? request.list.prefix : request.key;
  call.behavior =
      call.profile->SampleRequest(request.operation, key, now, GenerateRandom(),
                                  IdentifyRequest(exchange.GetRequest(), request.operation));
  call.first_byte_time = now + call.behavior.first_byte_delay +
                         call.profile->GetTransferTime(request.operation, request.body_size);

  const S3Result<Response> response = ExecuteRequest(call);
  const StoreFault fault = call.behavior.fault;
  const bool has_transfer = response && !request.is_head;
  statistics_.RecordRequest(request.operation, key,
                            has_transfer ? request.body_size + response->range.size : 0,
                            fault == StoreFault::kSlowDown);

  // A body is read from disk during the delay.
  if (!has_transfer || !response->extent) SleepUntil(call.first_byte_time);
  if (fault == StoreFault::kReplyLost || fault == StoreFault::kLateWrite) return {};
  if (!response) return std::unexpected(response.error());
  return SendResponse(call, *response);
}

S3Result<S3Service::Response> S3Service::ExecuteRequest(const Call& call) {
  RETURN_IF_ERROR(CheckInjectedError(call.behavior.fault));
  const ParsedS3Request& request = call.request;
  const bool creates_bucket = request.operation == StoreOperation::kPut && request.key.empty();
  if (!creates_bucket && !table_->HasBucket(request.bucket)) {
    return MakeS3Error(404, "NoSuchBucket",
                       fmt::format("bucket {} does not exist", request.bucket));
  }
  const bool is_directory = IsDirectoryBucket(request.bucket);
  if (is_directory) RETURN_IF_ERROR(CheckDirectoryRequest(call.exchange.GetRequest(), request));
  if (request.creates_session) {
    if (is_directory) return Response{.body = FormatSessionXml(request.bucket)};
    return MakeS3Error(501, "NotImplemented", "only a directory bucket has sessions");
  }
  if (IsWrite(request.operation)) return ExecuteWrite(call);
  if (request.operation == StoreOperation::kGet) return ExecuteGet(call);
  const S3ListParameters& list = request.list;
  const ObjectListing listing =
      is_directory
          ? ListUnordered(*table_, request)
          : table_->ListObjects(request.bucket, list.prefix, list.start_after, list.max_count);
  return Response{.body = FormatListingXml(request, listing)};
}

S3Result<ObjectEntry> S3Service::RequireObject(const std::string& path) const {
  std::optional<ObjectEntry> entry = table_->FindObject(path);
  if (!entry) return MakeS3Error(404, "NoSuchKey", fmt::format("object {} does not exist", path));
  return std::move(*entry);
}

S3Result<S3Service::Response> S3Service::ExecuteGet(const Call& call) {
  if (call.request.key.empty()) return Response{};
  ASSIGN_OR_RETURN(const ObjectEntry entry, RequireObject(call.request.GetPath()));
  const uint64_t size = entry.extent->size;
  const auto range_header = FindHeader(call.exchange.GetRequest().headers, "Range");
  ASSIGN_OR_RETURN(const auto range, ParseRangeHeader(range_header.value_or(""), size));
  Response response{.headers = {{"ETag", entry.FormatEtag()},
                                {"Last-Modified", FormatHttpDate(entry.modified_time)}},
                    .extent = entry.extent,
                    .range = range.value_or(ByteRange{0, size})};
  if (range) {
    response.status = 206;
    response.headers.emplace_back(
        "Content-Range",
        fmt::format("bytes {}-{}/{}", range->offset, range->offset + range->size - 1, size));
  }
  return response;
}

S3Result<Mutation> S3Service::PrepareMutation(const Call& call) {
  const ParsedS3Request& request = call.request;
  if (request.key.empty()) return Mutation{MutationKind::kCreateBucket, request.bucket};
  if (request.operation == StoreOperation::kDelete) {
    return Mutation{MutationKind::kDeleteObject, request.GetPath()};
  }
  ObjectEntry entry;
  if (request.operation == StoreOperation::kCopy) {
    ASSIGN_OR_RETURN(entry, RequireObject(request.copy_source_path));
  } else {
    const auto read_body = [&](std::span<char> buffer) {
      return call.exchange.ReadBodyChunk(buffer);
    };
    ASSIGN_OR_RETURN(entry.extent, ConvertToS3Result(table_->GetDataFiles().WriteExtent(
                                       request.body_size, read_body)));
  }
  entry.modified_time = RoundTimestamp(GetWallTime(), rounding_);
  return Mutation{MutationKind::kPutObject, request.GetPath(), entry, request.condition};
}

S3Result<S3Service::Response> S3Service::ExecuteWrite(const Call& call) {
  ASSIGN_OR_RETURN(Mutation mutation, PrepareMutation(call));
  if (call.behavior.fault == StoreFault::kLateWrite) {
    SpawnFiber([self = shared_from_this(), mutation = std::move(mutation),
                write_time = call.first_byte_time + call.behavior.late_write_delay]() mutable {
      SleepUntil(write_time);
      // The extent must be released before `self`. No client receives the result.
      std::ignore = self->table_->CommitMutation(std::exchange(mutation, {}));
    });
    return Response{};
  }
  RETURN_IF_ERROR(ConvertToS3Result(table_->CommitMutation(mutation)));
  const ObjectEntry& entry = mutation.entry;
  if (mutation.kind == MutationKind::kCreateBucket) return Response{};
  if (mutation.kind == MutationKind::kDeleteObject) return Response{.status = 204};
  if (call.request.operation == StoreOperation::kCopy) {
    return Response{.body = FormatCopyResultXml(entry.FormatEtag(), entry.modified_time)};
  }
  return Response{.headers = {{"ETag", entry.FormatEtag()}}};
}

S3Result<void> S3Service::SendResponse(const Call& call, const Response& response) {
  HttpExchange& exchange = call.exchange;
  std::vector<HttpHeaderView> headers(response.headers.begin(), response.headers.end());
  if (!response.body.empty()) headers.push_back(kXmlContentType);
  const uint64_t body_size = response.extent ? response.range.size : response.body.size();
  uint64_t send_size = call.request.is_head ? 0 : body_size;
  if (call.behavior.fault == StoreFault::kTruncatedBody) send_size /= 2;

  const auto buffer = std::make_unique_for_overwrite<char[]>(std::min(send_size, kSendBlockSize));
  // Returns when the last byte of the block is due.
  const auto read_block = [&](uint64_t offset) -> S3Result<std::string_view> {
    const size_t size = std::min(send_size - offset, kSendBlockSize);
    if (!response.extent) return std::string_view(response.body).substr(offset, size);
    RETURN_IF_ERROR(ConvertToS3Result(table_->GetDataFiles().ReadExtent(
        *response.extent, response.range.offset + offset, {buffer.get(), size})));
    SleepUntil(call.first_byte_time +
               call.profile->GetTransferTime(StoreOperation::kGet, offset + size));
    return std::string_view(buffer.get(), size);
  };

  ASSIGN_OR_RETURN(std::string_view block, read_block(0));
  if (block.size() == body_size) {
    exchange.SendResponse(response.status, headers, block);
    return {};
  }
  // From here on, returning with an incomplete body closes the connection.
  if (!exchange.BeginResponse(response.status, headers, body_size)) block = {};
  uint64_t offset = 0;
  while (!block.empty() && exchange.WriteResponseChunk(block)) {
    offset += block.size();
    if (offset == send_size) break;
    YieldFiber();
    block = read_block(offset).value_or("");
  }
  if (response.extent && offset < send_size)
    statistics_.RecordUnsentBytes(call.request.key, send_size - offset);
  std::ignore = exchange.FinishResponse();
  return {};
}

}  // namespace wakedb
