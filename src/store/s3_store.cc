#include "store/s3_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <limits>

#include "http/client.h"
#include "runtime/runtime.h"
#include "store/s3_location.h"
#include "store/s3_response.h"
#include "store/s3_session.h"
#include "store/s3_signer.h"

namespace wakedb {
namespace {

constexpr size_t kMaxKeysPerPage = 1000;
constexpr size_t kMaxGetHeaderCount = 6;
constexpr size_t kMaxIdleConnectionsPerWorker = 1024;
// S3 can close a connection after 5 idle seconds.
constexpr Duration kIdleTimeout = 4s;
// Both outlast a pause of the store, which would otherwise compute handshakes for nothing.
constexpr Duration kConnectTimeout = 15s;
constexpr Duration kDrainTimeout = 15s;
// A burst then takes at most 64 ms of a worker's time (journal/store-connections.md).
constexpr Duration kMinConnectInterval = 1ms;
constexpr size_t kMaxConnectBurst = 128;

// `range` is not empty.
std::string FormatRange(ByteRange range) {
  // Servers parse positions as signed 64-bit integers, so the sum must fit in one.
  constexpr uint64_t kMaxValue = std::numeric_limits<int64_t>::max() / 2;
  const uint64_t offset = std::min(range.offset, kMaxValue);
  return fmt::format("bytes={}-{}", offset, offset + std::min(range.size, kMaxValue) - 1);
}

class S3Store final : public ObjectStore, public std::enable_shared_from_this<S3Store> {
 public:
  S3Store(const S3StoreOptions& options, S3Location location, std::unique_ptr<HttpClient> client,
          std::unique_ptr<HttpClient> commit_client, std::unique_ptr<HttpClient> liveness_client)
      : options_(options),
        location_(std::move(location)),
        client_(std::move(client)),
        commit_client_(std::move(commit_client)),
        liveness_client_(std::move(liveness_client)),
        signer_(options.renewable_credentials
                    ? options.renewable_credentials
                    : std::make_shared<RenewableCredentials>(options.credentials),
                location_.region,
                location_.is_directory_bucket ? kDirectoryAccountScheme : S3SigningScheme()) {}

  // For a directory bucket, before its first request.
  void EnableSessions() {
    session_ = std::make_shared<S3Session>(
        [weak_store = weak_from_this()](const StoreContext& context) -> Result<S3Credentials> {
          if (const auto store = weak_store.lock()) return store->CreateSession(context);
          return MakeError(ErrorCode::kUnavailable, "the store is closed");
        });
    session_signer_.emplace(session_->GetCredentials(), location_.region, kDirectorySessionScheme);
  }

  Result<StoredObject> GetObject(const std::string& key, std::optional<ByteRange> range,
                                 const StoreContext& context) override {
    if (range && range->size == 0) {
      // HTTP cannot express an empty range.
      ASSIGN_OR_RETURN(StoredObject object, GetObject(key, ByteRange{range->offset, 1}, context));
      return StoredObject{.etag = std::move(object.etag)};
    }
    HttpRequest request{.target = location_.bucket_path + EncodeKey(key)};
    request.headers.reserve(kMaxGetHeaderCount);
    if (range) request.headers.emplace_back("range", FormatRange(*range));
    ASSIGN_OR_RETURN(HttpResponse response,
                     SendRequest(StoreOperation::kGet, key, request, context));
    return ParseGetResponse(std::move(response), key, range);
  }

  Result<std::string> PutObject(const std::string& key, SharedBytes bytes,
                                const PutCondition& condition,
                                const StoreContext& context) override {
    HttpRequest request{
        .method = "PUT", .target = location_.bucket_path + EncodeKey(key), .body = *bytes};
    if (condition.kind == PutCondition::Kind::kAbsent) {
      request.headers.emplace_back("if-none-match", "*");
    } else if (condition.kind == PutCondition::Kind::kEtagMatches) {
      // A server may treat an empty If-Match as no condition.
      if (condition.etag.empty()) {
        return MakeStoreError(ErrorCode::kPreconditionFailed, StoreOperation::kPut, key,
                              "an empty ETag matches no object");
      }
      request.headers.emplace_back("if-match", condition.etag);
    }
    ASSIGN_OR_RETURN(const HttpResponse response,
                     SendRequest(StoreOperation::kPut, key, request, context));
    return ParsePutResponse(response, key, condition);
  }

  Status CopyObject(const std::string& source_key, const std::string& destination_key,
                    const StoreContext& context) override {
    HttpRequest request{.method = "PUT",
                        .target = location_.bucket_path + EncodeKey(destination_key)};
    request.headers.emplace_back("x-amz-copy-source",
                                 "/" + options_.bucket + EncodeKey(source_key));
    const std::string keys = fmt::format("{} to {}", source_key, destination_key);
    ASSIGN_OR_RETURN(const HttpResponse response, SendRequest(StoreOperation::kCopy, keys, request,
                                                              context, /*uses_session=*/false));
    return ParseCopyResponse(response, keys);
  }

  Status DeleteObject(const std::string& key, const StoreContext& context) override {
    HttpRequest request{.method = "DELETE", .target = location_.bucket_path + EncodeKey(key)};
    ASSIGN_OR_RETURN(const HttpResponse response,
                     SendRequest(StoreOperation::kDelete, key, request, context));
    return ParseDeleteResponse(response, key);
  }

  Result<ObjectListing> ListObjects(const std::string& prefix, const std::string& start_after,
                                    size_t max_count, const StoreContext& context) override {
    if (session_) return ListDirectory(prefix, start_after, max_count, context);
    ObjectListing listing;
    S3ListPage page;
    // A page may be short, or even empty, without being the last.
    do {
      const size_t page_size =
          std::clamp<size_t>(max_count - listing.objects.size(), 1, kMaxKeysPerPage);
      ASSIGN_OR_RETURN(
          page, FetchListPage(prefix, start_after, page.continuation_token, page_size, context));
      for (ObjectInfo& object : page.objects) {
        object.key.erase(0, options_.prefix.size());
        if (object.key > start_after) listing.objects.push_back(std::move(object));
      }
    } while (!page.continuation_token.empty() && listing.objects.size() < max_count);
    listing.is_truncated = !page.continuation_token.empty();
    listing.TruncateObjects(max_count);
    return listing;
  }

  bool ProbeForIdleConnection(StorePriority priority) override {
    return SelectClient(priority).ProbeForIdleConnection();
  }

 private:
  HttpClient& SelectClient(StorePriority priority) const {
    return priority == StorePriority::kCommit ? *commit_client_ : *client_;
  }

  std::string EncodeKey(const std::string& key) const {
    return EncodePercent("/" + options_.prefix + key, "/");
  }

  std::string MakeBucketTarget() const {
    return location_.bucket_path.empty() ? "/?" : location_.bucket_path + "?";
  }

  Result<S3Credentials> CreateSession(const StoreContext& context) {
    HttpRequest request{.target = MakeBucketTarget() + "session="};
    ASSIGN_OR_RETURN(
        const HttpResponse response,
        SendRequest(StoreOperation::kGet, "?session", request, context, /*uses_session=*/false));
    return ParseSessionResponse(response);
  }

  // A directory bucket lists only whole directories, in no order.
  Result<ObjectListing> ListDirectory(const std::string& prefix, const std::string& start_after,
                                      size_t max_count, const StoreContext& context) {
    const std::string directory = prefix.substr(0, prefix.rfind('/') + 1);
    ObjectListing listing;
    S3ListPage page;
    do {
      ASSIGN_OR_RETURN(
          page, FetchListPage(directory, "", page.continuation_token, kMaxKeysPerPage, context));
      for (ObjectInfo& object : page.objects) {
        object.key.erase(0, options_.prefix.size());
        if (object.key.starts_with(prefix) && object.key > start_after)
          listing.objects.push_back(std::move(object));
      }
      if (page.continuation_token.empty() || listing.objects.size() / 2 > max_count) {
        std::ranges::sort(listing.objects, {}, &ObjectInfo::key);
        listing.TruncateObjects(max_count);
      }
    } while (!page.continuation_token.empty());
    return listing;
  }

  Result<S3ListPage> FetchListPage(const std::string& prefix, const std::string& start_after,
                                   const std::string& continuation_token, size_t page_size,
                                   const StoreContext& context) {
    const std::string full_prefix = options_.prefix + prefix;
    // The signature needs the parameters in sorted order.
    HttpRequest request{.target = MakeBucketTarget()};
    if (!continuation_token.empty()) {
      request.target += fmt::format("continuation-token={}&", EncodePercent(continuation_token));
    }
    request.target += fmt::format("encoding-type=url&list-type=2&max-keys={}&prefix={}", page_size,
                                  EncodePercent(full_prefix));
    // SeaweedFS mishandles a start-after that precedes the prefix.
    if (continuation_token.empty() && start_after > prefix) {
      request.target += "&start-after=" + EncodePercent(options_.prefix + start_after);
    }
    ASSIGN_OR_RETURN(const HttpResponse response,
                     SendRequest(StoreOperation::kList, prefix, request, context));
    return ParseListResponse(response, full_prefix);
  }

  Result<HttpResponse> SendRequest(StoreOperation operation, std::string_view key,
                                   HttpRequest& request, const StoreContext& context,
                                   bool uses_session = true) {
    // Without a key, the request would read, create or delete the bucket itself.
    if (key.empty() && operation != StoreOperation::kList) {
      return MakeStoreError(ErrorCode::kInvalidArgument, operation, key, "the key is empty");
    }
    request.headers.emplace_back("host", location_.host_header);
    if (request.method == "PUT" && !options_.kms_key_id.empty()) {
      request.headers.emplace_back("x-amz-server-side-encryption", "aws:kms");
      request.headers.emplace_back("x-amz-server-side-encryption-aws-kms-key-id",
                                   options_.kms_key_id);
      // Otherwise each GET and PUT is also a request to KMS.
      request.headers.emplace_back("x-amz-server-side-encryption-bucket-key-enabled", "true");
    }
    request.is_bulk = context.is_bulk || context.priority >= StorePriority::kFlush;
    request.extends_deadline_by_wait = context.progress != nullptr;
    request.progress = context.progress;
    request.stop_token = context.stop_token;
    const auto send_request = [&] {
      return session_ && uses_session ? SendInSession(request, context)
                                      : SignAndSendRequest(signer_, request, context);
    };
    Result<HttpResponse> response = send_request();
    if (const auto server_time = response ? FindServerTimeAfterSkew(*response) : std::nullopt) {
      clock_offset_ = *server_time - GetWallTime();
      spdlog::warn("store_clock_skew bucket={} offset_seconds={:.0f}", options_.bucket,
                   ToSeconds(clock_offset_.load()));
      response = send_request();
    }
    if (response) return response;
    ErrorCode code = response.error().code;
    if (code == ErrorCode::kOutcomeUnknown && !IsWrite(operation)) {
      code = GetTime() >= context.deadline ? ErrorCode::kTimeout : ErrorCode::kUnavailable;
    }
    return MakeStoreError(code, operation, key, response.error().message);
  }

  Result<HttpResponse> SendInSession(HttpRequest& request, const StoreContext& context) {
    RETURN_IF_ERROR(session_->WaitUntilValid(context.deadline, context.stop_token));
    const TimePoint request_time = GetTime();
    Result<HttpResponse> response = SignAndSendRequest(*session_signer_, request, context);
    if (response && IsSessionRefusal(*response) && !FindServerTimeAfterSkew(*response))
      session_->InvalidateSession(request_time);
    return response;
  }

  Result<HttpResponse> SignAndSendRequest(S3Signer& signer, HttpRequest& request,
                                          const StoreContext& context) {
    signer.SignRequest(request, GetWallTime() + clock_offset_.load());
    // Probes keep the connections of an idle node's commits open, and heartbeats the reserved ones.
    const bool uses_reserve =
        context.proves_liveness && (!request.IsRead() || !ProbeForIdleConnection(context.priority));
    return (uses_reserve ? *liveness_client_ : SelectClient(context.priority))
        .SendRequest(request, context.deadline);
  }

  const S3StoreOptions options_;
  const S3Location location_;
  const std::unique_ptr<HttpClient> client_;
  // Commits have their own connections, so a burst of other requests never costs them a handshake.
  const std::unique_ptr<HttpClient> commit_client_;
  // Stalled log slots can hold all of those, and each of their timeouts occupies one.
  const std::unique_ptr<HttpClient> liveness_client_;
  S3Signer signer_;
  // Only for a directory bucket.
  std::shared_ptr<S3Session> session_;
  std::optional<S3Signer> session_signer_;
  // The store's clock minus ours. S3 refuses a signature whose time is over 15 minutes off.
  std::atomic<WallTime::duration> clock_offset_{};
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> CreateS3Store(const S3StoreOptions& options,
                                                   std::shared_ptr<ConnectionBudget> budget) {
  ASSIGN_OR_RETURN(S3Location location, ResolveS3Location(options));
  HttpClientOptions client_options{.max_idle_connections_per_worker = kMaxIdleConnectionsPerWorker,
                                   .idle_timeout = kIdleTimeout,
                                   .connect_timeout = kConnectTimeout,
                                   .drain_timeout = kDrainTimeout,
                                   .keeps_spare_connections = true,
                                   .limits_spare_connects = options.is_remote,
                                   .limits_slow_connects = true,
                                   .max_connect_burst = kMaxConnectBurst,
                                   .min_connect_interval = kMinConnectInterval};
  if (options.tls) {
    client_options.tls = options.tls;
  } else if (location.origin.uses_tls) {
    ASSIGN_OR_RETURN(client_options.tls, CreateTlsContext({.ca_file = options.ca_file}));
  }
  ASSIGN_OR_RETURN(auto commit_client, CreateHttpClient(location.origin, client_options));
  ASSIGN_OR_RETURN(auto liveness_client, CreateHttpClient(location.origin, client_options));
  client_options.connection_budget = std::move(budget);
  ASSIGN_OR_RETURN(auto client, CreateHttpClient(location.origin, std::move(client_options)));
  auto store = std::make_shared<S3Store>(options, location, std::move(client),
                                         std::move(commit_client), std::move(liveness_client));
  if (location.is_directory_bucket) store->EnableSessions();
  return store;
}

}  // namespace wakedb
