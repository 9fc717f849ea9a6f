#include "tests/simulation/overload/limited_store_server.h"

#include "runtime/sync.h"
#include "store/s3_store.h"
#include "tests/store/link_limited_store.h"

namespace wakedb {
namespace {

constexpr uint16_t kPort = 80;
constexpr std::string_view kBucketName = "bucket";
// As in LinkLimitedStore.
constexpr size_t kHeaderBytes = 300;
// Keeps an offset plus a size from overflowing.
constexpr uint64_t kMaxObjectBytes = uint64_t{1} << 62;

S3Error ConvertToS3Error(const Error& error) {
  if (error.code == ErrorCode::kNotFound) return {404, "NoSuchKey", error.message};
  if (error.code == ErrorCode::kPreconditionFailed)
    return {412, "PreconditionFailed", error.message};
  if (error.code == ErrorCode::kOverloaded) return {503, "SlowDown", error.message};
  return {500, "InternalError", error.message};
}

std::string FormatRequestKind(const ParsedS3Request& request) {
  std::string_view key = request.key;
  if (key.find('/') == 1) key.remove_prefix(2);  // The partition.
  return fmt::format("{} {}", GetOperationName(request.operation), key.substr(0, key.find('/')));
}

Status ServeGet(HttpExchange& exchange, ObjectStore& store, const std::string& key,
                const StoreContext& context) {
  const std::optional<ByteRange> range =
      ParseRangeHeader(FindHeader(exchange.GetRequest().headers, "Range").value_or(""),
                       kMaxObjectBytes)
          .value();
  ASSIGN_OR_RETURN(const StoredObject object, store.GetObject(key, range, context));
  if (range && object.bytes.empty()) {
    exchange.SendResponse(416, {}, FormatErrorXml({416, "InvalidRange", key}));
    return {};
  }
  std::vector<HttpHeaderView> headers = {{"ETag", object.etag}};
  std::string content_range;
  if (range) {
    const uint64_t end_offset = range->offset + object.bytes.size();
    content_range = fmt::format("bytes {}-{}/{}", range->offset, end_offset - 1, end_offset);
    headers.push_back({"Content-Range", content_range});
  }
  exchange.SendResponse(range ? 206 : 200, headers, object.bytes);
  return {};
}

}  // namespace

LimitedStoreServer::LimitedStoreServer(Simulation& simulation, std::string host,
                                       std::shared_ptr<MemoryStore> bucket)
    : host_(std::move(host)), bucket_(std::move(bucket)) {
  SetCapacity({});
  simulation.SetConnectDelay(host_, [this] {
    ++usage_.handshake_count;
    ++usage_by_kind_["handshake"].request_count;
    return capacity_.handshake_delay + ReserveCpuTime(capacity_.handshake_cpu_time);
  });
  Future<bool> started;
  simulation.StartProcess(host_, [&] {
    runtime_ = &GetRuntime();
    server_ = StartHttpServer({.address = {host_, kPort},
                               .max_connection_count = 1'000'000,
                               .idle_timeout = ConnectionBehavior().idle_timeout,
                               .cancellation_delay = 100ms},
                              std::bind_front(&LimitedStoreServer::HandleRequest, this))
                  .value();
    started.SetValue(true);
  });
  started.WaitForValue();
}

std::shared_ptr<ObjectStore> LimitedStoreServer::CreateClient(bool is_remote) const {
  return CreateS3Store({.bucket = std::string(kBucketName),
                        .endpoint = "http://" + host_,
                        .credentials = {"key", "secret"},
                        .is_remote = is_remote})
      .value();
}

void LimitedStoreServer::SetCapacity(const StoreCapacity& capacity) {
  capacity_ = capacity;
  link_ = CreateLinkLimitedStore(bucket_,
                                 {.bytes_per_second = capacity.uplink_bytes_per_second,
                                  .is_fair = true,
                                  .is_uplink = true,
                                  .obeys_stop_token = true},
                                 link_timeout_count_);
}

void LimitedStoreServer::PauseServer(Duration duration) { ReserveCpuTime(duration); }

Duration LimitedStoreServer::ReserveCpuTime(Duration cpu_time) {
  const TimePoint now = runtime_->GetTime();
  cpu_idle_time_ = std::max(cpu_idle_time_, now) + cpu_time;
  return cpu_idle_time_ - now;
}

void LimitedStoreServer::HandleRequest(HttpExchange& exchange) {
  const ParsedS3Request request = ParseS3Request(exchange.GetRequest()).value();
  const Result<std::string_view> body = exchange.ReadBody(request.body_size);
  if (!body) return;
  for (StoreUsage* usage : {&usage_, &usage_by_kind_[FormatRequestKind(request)]}) {
    ++usage->request_count;
    usage->uploaded_bytes += kHeaderBytes + body->size();
  }
  SleepFor(ReserveCpuTime(capacity_.request_cpu_time));
  const Status status = ServeRequest(exchange, request, ShareBytes(std::string(*body)));
  if (status) return;
  const S3Error error = ConvertToS3Error(status.error());
  exchange.SendResponse(error.status, {}, FormatErrorXml(error));
}

Status LimitedStoreServer::ServeRequest(HttpExchange& exchange, const ParsedS3Request& request,
                                        SharedBytes body) {
  const StoreContext context{.deadline = kNoDeadline, .stop_token = exchange.GetStopToken()};
  const std::shared_ptr<ObjectStore> link = link_;
  if (request.operation == StoreOperation::kGet)
    return ServeGet(exchange, *link, request.key, context);
  if (request.operation == StoreOperation::kPut) {
    ASSIGN_OR_RETURN(const std::string etag,
                     link->PutObject(request.key, std::move(body), request.condition, context));
    const HttpHeaderView headers[] = {{"ETag", etag}};
    exchange.SendResponse(200, headers, "");
  } else if (request.operation == StoreOperation::kCopy) {
    RETURN_IF_ERROR(link->CopyObject(request.copy_source_path.substr(kBucketName.size() + 1),
                                     request.key, context));
    exchange.SendResponse(200, {}, FormatCopyResultXml("\"copy\"", GetWallTime()));
  } else if (request.operation == StoreOperation::kDelete) {
    RETURN_IF_ERROR(link->DeleteObject(request.key, context));
    exchange.SendResponse(204, {}, "");
  } else {
    const S3ListParameters& list = request.list;
    ASSIGN_OR_RETURN(const ObjectListing listing,
                     link->ListObjects(list.prefix, list.start_after, list.max_count, context));
    exchange.SendResponse(200, {}, FormatListingXml(request, listing));
  }
  return {};
}

}  // namespace wakedb
