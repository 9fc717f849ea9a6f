#include "localstore/server.h"

#include "localstore/certificate_chain.h"
#include "localstore/s3_service.h"

namespace wakedb {
namespace {

// Every node of a benchmark fleet keeps a pool of connections to one store.
constexpr size_t kMaxConnectionCount = 30000;

struct RunningLocalStore final : LocalStore {
  Address GetAddress() const override { return server->GetAddress(); }
  Address GetTlsAddress() const override { return tls_server->GetAddress(); }

  std::shared_ptr<S3Service> service;
  std::unique_ptr<HttpServer> server;
  std::unique_ptr<HttpServer> tls_server;
};

Result<HttpServerOptions> BuildTlsServerOptions(const LocalStoreOptions& options,
                                                const ConnectionBehavior& behavior,
                                                std::weak_ptr<S3Service> weak_service) {
  ASSIGN_OR_RETURN(TlsOptions tls_options,
                   IssueCertificateChain(options.directory, options.tls_host_names));
  tls_options.allows_resumption = behavior.allows_resumption;
  HttpServerOptions server_options{.address = *options.tls_address,
                                   .max_connection_count = kMaxConnectionCount,
                                   .idle_timeout = behavior.idle_timeout};
  server_options.should_close_connection = [weak_service, behavior](size_t request_number,
                                                                    int status) {
    if (status != 503 && request_number % behavior.max_request_count != 0) return false;
    const auto service = weak_service.lock();
    return service && service->GetProfile()->GetConnectionBehavior();
  };
  ASSIGN_OR_RETURN(server_options.tls, CreateTlsContext(tls_options));
  server_options.before_handshake = [weak_service = std::move(weak_service), behavior] {
    if (const auto service = weak_service.lock()) service->RecordHandshake();
    SleepFor(behavior.handshake_delay);
  };
  return server_options;
}

}  // namespace

Result<std::unique_ptr<LocalStore>> StartLocalStore(const LocalStoreOptions& options) {
  ASSIGN_OR_RETURN(const auto profile, StoreProfile::CreateFromName(options.profile));
  ASSIGN_OR_RETURN(auto table, ObjectTable::Open(options.directory));
  for (const std::string& bucket : options.buckets) {
    if (const auto result = ValidateBucketName(bucket); !result) {
      return MakeError(ErrorCode::kInvalidArgument, "{}", result.error().message);
    }
    RETURN_IF_ERROR(table->CommitMutation({MutationKind::kCreateBucket, bucket}));
  }
  const auto behavior = profile->GetConnectionBehavior().value_or(ConnectionBehavior{});
  auto store = std::make_unique<RunningLocalStore>();
  const TimestampRounding rounding = options.timestamp_rounding.value_or(
      profile->GetConnectionBehavior() ? TimestampRounding::kUp : TimestampRounding::kNone);
  store->service =
      std::make_shared<S3Service>(std::move(table), options.tls_address.has_value(), rounding);
  RETURN_IF_ERROR(store->service->SetProfile(options.profile));

  // Weak, so that idle connections do not keep the directory locked after destruction.
  const auto handle_request = [weak_service = std::weak_ptr(store->service),
                               authorize = options.authorize_request](HttpExchange& exchange) {
    const Status status = authorize ? authorize(exchange.GetRequest().headers) : Status();
    if (!status) return SendS3Error(exchange, {403, "AccessDenied", status.error().message});
    if (const auto service = weak_service.lock()) service->HandleRequest(exchange);
  };
  ASSIGN_OR_RETURN(store->server, StartHttpServer({.address = options.address,
                                                   .max_connection_count = kMaxConnectionCount},
                                                  handle_request));
  if (options.tls_address) {
    ASSIGN_OR_RETURN(auto tls_options, BuildTlsServerOptions(options, behavior, store->service));
    ASSIGN_OR_RETURN(store->tls_server, StartHttpServer(std::move(tls_options), handle_request));
  }
  return store;
}

}  // namespace wakedb
