#include "localstore/server.h"

#include "localstore/s3_service.h"

namespace wakedb {
namespace {

// Every node of a benchmark fleet keeps a pool of connections to one store.
constexpr size_t kMaxConnectionCount = 30000;

class RunningLocalStore final : public LocalStore {
 public:
  RunningLocalStore(std::shared_ptr<S3Service> service, std::unique_ptr<HttpServer> server)
      : service_(std::move(service)), server_(std::move(server)) {}

  Address GetAddress() const override { return server_->GetAddress(); }

 private:
  const std::shared_ptr<S3Service> service_;
  const std::unique_ptr<HttpServer> server_;
};

}  // namespace

Result<std::unique_ptr<LocalStore>> StartLocalStore(const LocalStoreOptions& options) {
  ASSIGN_OR_RETURN(auto profile, StoreProfile::CreateFromName(options.profile));
  ASSIGN_OR_RETURN(auto table, ObjectTable::Open(options.directory));
  for (const std::string& bucket : options.buckets) {
    if (const auto result = ValidateBucketName(bucket); !result) {
      return MakeError(ErrorCode::kInvalidArgument, "{}", result.error().message);
    }
    RETURN_IF_ERROR(table->CommitMutation({MutationKind::kCreateBucket, bucket}));
  }
  auto service = std::make_shared<S3Service>(std::move(table), std::move(profile));

  // Weak, so that idle connections do not keep the directory locked after destruction.
  const auto handle_request = [weak_service = std::weak_ptr(service),
                               authorize = options.authorize_request](HttpExchange& exchange) {
    const Status status = authorize ? authorize(exchange.GetRequest().headers) : Status();
    if (!status) return SendS3Error(exchange, {403, "AccessDenied", status.error().message});
    if (const auto service = weak_service.lock()) service->HandleRequest(exchange);
  };
  ASSIGN_OR_RETURN(auto server, StartHttpServer({.address = options.address,
                                                 .max_connection_count = kMaxConnectionCount},
                                                handle_request));
  return std::make_unique<RunningLocalStore>(std::move(service), std::move(server));
}

}  // namespace wakedb
