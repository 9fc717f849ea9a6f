#include "server/node.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "server/api_router.h"
#include "server/json_writer.h"
#include "server/responses.h"

namespace wakedb {
namespace {

// Lets the final heartbeat be written even if the drain used up its timeout.
constexpr Duration kPublishDownTimeout = 2s;

bool IsWildcardHost(std::string_view host) { return host == "0.0.0.0" || host == "::"; }

// A request waits for admission before it is decoded. A wrong guess affects only its scheduling.
WorkClass GuessWorkClass(std::string_view body) {
  constexpr std::string_view kKey = "ql\"";  // Ends "sql", and starts with a rare character.
  for (size_t offset = body.find(kKey); offset != body.npos; offset = body.find(kKey, offset)) {
    offset = std::min(body.size(), body.find_first_not_of(": \"\\nt", offset + kKey.size()));
    const absl::string_view text(body.data() + offset, body.size() - offset);
    for (const char* prefix : {"insert", "update", "delete", "replace", "begin immediate"}) {
      if (absl::StartsWithIgnoreCase(text, prefix)) return WorkClass::kCommit;
    }
  }
  return WorkClass::kRead;
}

constexpr size_t kMaxDeferredSqlBytes = 16 * kMiB;

class NodeImpl final : public Node {
 public:
  NodeImpl(NodeOptions options, RegionalStores stores)
      : options_(std::move(options)), stores_(std::move(stores)) {}

  Status StartServices() {
    const TimePoint deadline = GetTime() + options_.start_timeout;
    GetRuntime().GetLedger()->SetCapacity(Resource::kStoredSql,
                                          options_.hrana.max_stored_sql_bytes);
    GetRuntime().GetLedger()->SetCapacity(Resource::kDeferredSql, kMaxDeferredSqlBytes);
    GetRuntime().GetLedger()->SetCapacity(Resource::kClientConnections,
                                          options_.http.max_connection_count);
    HttpServerOptions http_options = options_.http;
    http_options.monitoring_paths.assign(kMonitoringPaths.begin(), kMonitoringPaths.end());
    http_options.sends_request_id = true;
    // A refused ROLLBACK would leave its transaction open.
    http_options.is_exempt_body = MayHaveBaton;
    http_options.request_admission = std::bind_front(&NodeImpl::RequestAdmission, this);
    // Listening comes first, so that a node whose port is taken never joins the cluster.
    ASSIGN_OR_RETURN(http_server_, StartHttpServer(http_options, [this](HttpExchange& exchange) {
                       HandleRequest(exchange);
                     }));
    ASSIGN_OR_RETURN(NodeInfo local_node, BuildNodeInfo());
    ASSIGN_OR_RETURN(peers_, StartPeerNetwork(std::move(local_node), options_.peers));
    ASSIGN_OR_RETURN(membership_, JoinCluster(stores_, *peers_, options_.membership, deadline));
    ASSIGN_OR_RETURN(databases_, StartDatabaseService(stores_, *peers_, *membership_,
                                                      options_.database, deadline));
    HranaOptions hrana_options = options_.hrana;
    hrana_options.idle_transaction_timeout = options_.database.idle_transaction_timeout;
    hrana_options.serves_tls = options_.http.tls != nullptr;
    if (hrana_options.lacks_public_url)
      spdlog::warn(R"(public_url_missing effect="Hrana 3 over HTTP is refused")");
    AuthenticationOptions authentication = options_.authentication;
    authentication.cors_allowed_origins = options_.http.cors_allowed_origins;
    router_.emplace(*databases_, *peers_, *membership_, hrana_options, std::move(authentication),
                    options_.peers.cluster_secret);
    is_started_ = true;
    const NodeInfo& node = *peers_->GetLocalNode();
    spdlog::info("node_started node={} region={} url={} peer_address={}", node.id, node.region,
                 node.url, node.peer_address.ToString());
    return {};
  }

  Address GetHttpAddress() const override { return http_server_->GetAddress(); }

  void DrainNode() override {
    spdlog::info("node_draining node={}", options_.node_id);
    const TimePoint close_time = GetTime() + options_.drain_delay;
    const TimePoint deadline = close_time + options_.drain_timeout;
    router_->MarkDraining();
    databases_->DrainDatabases(deadline);
    SleepUntil(close_time);
    TaskGroup tasks;
    tasks.SpawnTask([&] { router_->DrainWebSockets(deadline); });
    http_server_->DrainConnections(deadline);
    tasks.JoinAll();
    peers_->DrainCalls(deadline);
    const Status status =
        membership_->PublishState(NodeState::kDown, GetTime() + kPublishDownTimeout);
    if (!status) spdlog::warn("publish_down_failed error={}", QuoteExcerpt(status.error().message));
    spdlog::info("node_drained node={}", options_.node_id);
  }

 private:
  Result<NodeInfo> BuildNodeInfo() const {
    NodeInfo node{
        options_.node_id, options_.region,
        MakeIncarnation(GenerateUniqueId(), static_cast<FormatLevel>(options_.max_format_level)),
        options_.advertised_peer_address, options_.advertised_url};
    if (node.peer_address.host.empty()) node.peer_address = options_.peers.listen_address;
    if (IsWildcardHost(node.peer_address.host)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "other nodes cannot connect to {}: set advertise_peer_address",
                       node.peer_address.ToString());
    }
    if (node.url.empty()) {
      const std::string& host = options_.http.address.host;
      const Address address{IsWildcardHost(host) ? node.peer_address.host : host,
                            GetHttpAddress().port};
      node.url = fmt::format("{}://{}", options_.http.tls ? "https" : "http", address.ToString());
    }
    return node;
  }

  std::optional<AdmissionRequest> RequestAdmission(const HttpRequestHead& head,
                                                   std::string_view body) {
    const Duration timeout = options_.database.admission_timeout;
    if (!is_started_ || timeout == Duration::zero()) return std::nullopt;
    const auto database_name = router_->FindDatabaseOfNewStream(head, body);
    if (!database_name) return std::nullopt;
    return AdmissionRequest{{GuessWorkClass(body), MakeTenantId(*database_name)},
                            head.arrival_time + timeout};
  }

  void HandleRequest(HttpExchange& exchange) {
    // A refused ROLLBACK would leave its transaction open on the node of its stream.
    const HttpRequestHead& head = exchange.GetRequest();
    const bool may_have_baton = head.path.ends_with("/pipeline") || head.path.ends_with("/cursor");
    const TimePoint deadline = head.arrival_time + options_.start_timeout;
    while (may_have_baton && !is_started_ && GetTime() < deadline) SleepFor(10ms);
    if (is_started_) return router_->HandleRequest(exchange);
    SendErrorResponse(exchange, {ErrorCode::kUnavailable, "the node is starting"});
  }

  const NodeOptions options_;
  const RegionalStores stores_;
  std::unique_ptr<PeerNetwork> peers_;
  std::unique_ptr<Membership> membership_;
  std::unique_ptr<DatabaseService> databases_;
  std::optional<ApiRouter> router_;
  std::unique_ptr<HttpServer> http_server_;
  std::atomic<bool> is_started_ = false;
};

}  // namespace

Result<std::shared_ptr<Node>> StartNode(const NodeOptions& options, RegionalStores stores) {
  RETURN_IF_ERROR(ValidateName("node", options.node_id));
  RETURN_IF_ERROR(ValidateName("region", options.region));
  auto node = std::make_shared<NodeImpl>(options, std::move(stores));
  // The services that did start have fibers that use the node, even if a later one fails.
  SpawnFiber([node]() mutable {
    const std::shared_ptr<Node> owner = std::move(node);
    SleepUntil(kNoDeadline);
  });
  RETURN_IF_ERROR(node->StartServices());
  return node;
}

}  // namespace wakedb
