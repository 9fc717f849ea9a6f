// T1 and T2: interactive transactions of four statements on one database.

#include <simdjson.h>
#include <spdlog/spdlog.h>

#include "bench/core/arrivals.h"
#include "bench/core/distribution.h"
#include "bench/core/hrana.h"
#include "bench/dataset/random.h"
#include "bench/scenarios/scenarios.h"
#include "runtime/sync.h"

namespace wakedb::bench {
namespace {

constexpr int64_t kPrice = 5;
constexpr Duration kLocalWriteInterval = 100ms;

struct TransactionOptions {
  std::vector<size_t> client_counts = {1, 10, 100, 500};
  std::string begin = "IMMEDIATE";
  double seconds = 10;
  double warmup_seconds = 2;
  size_t product_count = 1000;
  double key_skew = 0;
  double client_rtt_ms = 0;
  int64_t max_staleness_ms = 0;
  bool is_remote = false;
  bool is_cold = false;
  bool reads_stock = false;
};

// One attempt of a transaction, as @libsql/client sends it.
class TransactionStream {
 public:
  TransactionStream(const TransactionOptions& options, const Endpoint& node,
                    const std::string& database, Outcome& outcome)
      : options_(options), node_(node), database_(database), outcome_(outcome) {}

  // Returns the first value of the last query, or 0.
  Result<int64_t> SendQueries(const std::vector<Query>& queries, bool closes_stream = false) {
    if (options_.client_rtt_ms > 0) SleepFor(ToDuration(options_.client_rtt_ms / 1000));
    const std::string body =
        EncodePipeline(queries, QueryGrouping::kIndependent, {baton_, closes_stream});
    const Freshness freshness{options_.max_staleness_ms * 1ms};
    ASSIGN_OR_RETURN(
        const HttpResponse response,
        node_.SendRequest(BuildPipelineRequest(database_, body, freshness), outcome_.retry_count));
    ReadPipelineHeaders(response.headers, outcome_);
    thread_local simdjson::dom::parser parser;
    if (std::string_view baton; !parser.parse(response.body)["baton"].get(baton)) baton_ = baton;
    ASSIGN_OR_RETURN(const auto answers, DecodePipelineResponse(response.body, queries.size(),
                                                                QueryGrouping::kIndependent));
    return answers.back().empty() ? 0 : std::get<int64_t>(answers.back().at(0).at(0));
  }

 private:
  const TransactionOptions& options_;
  const Endpoint& node_;
  const std::string& database_;
  Outcome& outcome_;
  std::string baton_;
};

class TransactionScenario {
 public:
  TransactionScenario(const TransactionOptions& options, ScenarioContext& context)
      : options_(options), context_(context), cluster_(context.cluster) {}

  Status RunSeries() {
    if (options_.is_remote && cluster_.GetProcesses().size() <= cluster_.GetNodeCount())
      return MakeError(ErrorCode::kInvalidArgument, "--remote needs --cluster with 2 regions");
    ASSIGN_OR_RETURN(const Fleet* const fleet,
                     context_.CreateFleet(context_.source, options_.client_counts.size()));
    for (size_t index = 0; index < fleet->GetSize(); ++index)
      RETURN_IF_ERROR(MeasureClients(fleet->GetName(index), options_.client_counts[index]));
    context_.report.sections["headline"] = std::move(headline_);
    return {};
  }

 private:
  Status CreateTables(const std::string& database) {
    for (const std::string& sql : std::vector<std::string>{
             "CREATE TABLE checkout_products(id INTEGER PRIMARY KEY, stock, price, description)",
             "CREATE TABLE checkout_orders(id INTEGER PRIMARY KEY, user_id, total)",
             "CREATE TABLE checkout_items(order_id, product_id)",
             fmt::format(
                 "WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n LIMIT {}) "
                 "INSERT INTO checkout_products SELECT i, 0, {}, hex(randomblob({})) FROM n",
                 options_.product_count, kPrice, options_.is_cold ? 200 : 1)}) {
      RETURN_IF_ERROR(cluster_.FetchRows(database, sql));
    }
    return options_.is_cold ? cluster_.SleepDatabase(database) : Status();
  }

  // Returns the order's id.
  Result<int64_t> TryCheckout(TransactionStream& stream, int64_t user_id, int64_t product_id) {
    const char* const column = options_.reads_stock ? "stock" : "price";
    ASSIGN_OR_RETURN(
        const int64_t value,
        stream.SendQueries({{"BEGIN " + options_.begin},
                            {fmt::format("SELECT {} FROM checkout_products WHERE id = ?", column),
                             {product_id}}}));
    ASSIGN_OR_RETURN(const int64_t order_id,
                     stream.SendQueries(
                         {{"INSERT INTO checkout_orders(user_id, total) VALUES (?, ?) RETURNING id",
                           {user_id, options_.reads_stock ? kPrice : value}}}));
    RETURN_IF_ERROR(
        stream.SendQueries({{"INSERT INTO checkout_items VALUES (?, ?)", {order_id, product_id}}}));
    RETURN_IF_ERROR(stream.SendQueries(
        {options_.reads_stock
             ? Query{"UPDATE checkout_products SET stock = ? WHERE id = ?", {value - 1, product_id}}
             : Query{"UPDATE checkout_products SET stock = stock - 1 WHERE id = ?",
                     {product_id}}}));
    RETURN_IF_ERROR(stream.SendQueries({{"COMMIT"}}, /*closes_stream=*/true));
    return order_id;
  }

  // Repeats the transaction after each conflict.
  Outcome RunCheckout(const std::string& database, const Arrival& arrival) {
    const uint64_t random_bits = HashNumber(context_.seed, transaction_count_++);
    const size_t node_index = arrival.index % cluster_.GetNodeCount();
    const Endpoint& node =
        options_.is_remote
            ? cluster_.GetProcesses().last(cluster_.GetNodeCount())[node_index].endpoint
            : cluster_.GetNode(node_index);
    Outcome outcome;
    Result<int64_t> order_id;
    for (;; ++conflict_count_) {
      TransactionStream stream(options_, node, database, outcome);
      order_id = TryCheckout(stream, static_cast<int64_t>(arrival.index),
                             static_cast<int64_t>(products_.SelectIndex(random_bits)));
      if (order_id || !order_id.error().message.contains("SQLITE_BUSY_SNAPSHOT")) break;
      // This fails if COMMIT has closed the stream.
      if (!order_id.error().message.contains("cannot commit"))
        std::ignore = stream.SendQueries({{"ROLLBACK"}}, /*closes_stream=*/true);
    }
    if (order_id) {
      ++order_count_;
      order_id_sum_ += *order_id;
    } else {
      outcome.status = std::unexpected(order_id.error());
      if (!has_failed_.exchange(true))
        spdlog::error("transaction_failed error={:?}", order_id.error().message);
    }
    outcome.latency = GetTime() - arrival.scheduled_time;
    return outcome;
  }

  // Shows the effect on the database's other users.
  void RunLocalWrites(const std::string& database, Recorder& recorder, Future<bool>& stop) {
    for (int64_t index = 1; !stop.WaitForValue(GetTime() + kLocalWriteInterval); ++index) {
      const Query query{"UPDATE checkout_products SET description = ? WHERE id = 0", {index}};
      recorder.RecordOutcome(cluster_.ExecuteOperation(0, database, {{query}}, GetTime()));
    }
  }

  Status MeasureClients(const std::string& database, size_t client_count) {
    RETURN_IF_ERROR(CreateTables(database));
    RETURN_IF_ERROR(cluster_.SetStoreProfile(context_.profile));
    order_count_ = order_id_sum_ = 0;
    Recorder warmup;
    RunArrivals(
        {.concurrency = client_count, .seconds = options_.warmup_seconds},
        [&](const Arrival& arrival) { warmup.RecordOutcome(RunCheckout(database, arrival)); });

    Recorder checkouts;
    Recorder local_writes;
    Future<bool> stop;
    TaskGroup tasks;
    tasks.SpawnTask([&] { RunLocalWrites(database, local_writes, stop); });
    conflict_count_ = 0;
    const double start_cpu_seconds = cluster_.ReadNodeCpuSeconds();
    const Duration duration = RunArrivals(
        {.concurrency = client_count, .seconds = options_.seconds},
        [&](const Arrival& arrival) { checkouts.RecordOutcome(RunCheckout(database, arrival)); });
    const double cpu_seconds = cluster_.ReadNodeCpuSeconds() - start_cpu_seconds;
    stop.SetValue(true);
    tasks.JoinAll();
    RETURN_IF_ERROR(cluster_.SetStoreProfile("local"));

    const std::string name = fmt::format("clients_{}", client_count);
    const Measurements measurements = checkouts.MergeWorkers();
    const Measurements local_measurements = local_writes.MergeWorkers();
    Report& report = context_.report;
    report.AddMeasurements(name + "_warmup", warmup.MergeWorkers());
    report.AddMeasurements(name, measurements);
    report.AddMeasurements(name + "_local_writes", local_measurements);
    report.AddReadBack(name, VerifyOrders(database));
    const double count = static_cast<double>(measurements.GetSuccessCount());
    headline_[name] = {{"per_second", count / ToSeconds(duration)},
                       {"p50_ms", GetQuantileMs(measurements.latency, 0.5)},
                       {"p99_ms", GetQuantileMs(measurements.latency, 0.99)},
                       {"conflicts_per_commit", static_cast<double>(conflict_count_) / count},
                       {"node_cpu_ms", 1000 * cpu_seconds / count},
                       {"local_write_p50_ms", GetQuantileMs(local_measurements.latency, 0.5)}};
    return {};
  }

  // Each acknowledged transaction has committed once, with the id that it saw, and no other has.
  Result<size_t> VerifyOrders(const std::string& database) {
    RETURN_IF_ERROR(cluster_.SleepDatabase(database));
    const int64_t count = order_count_;
    RETURN_IF_ERROR(cluster_.CheckQuery(
        0, database,
        {"SELECT count(*), sum(id), sum(total), (SELECT sum(order_id) FROM checkout_items), "
         "(SELECT -sum(stock) FROM checkout_products) FROM checkout_orders",
         {},
         {{count, order_id_sum_.load(), count * kPrice, order_id_sum_.load(), count}}}));
    return count;
  }

  const TransactionOptions& options_;
  ScenarioContext& context_;
  Cluster& cluster_;
  const Distribution products_ =
      Distribution::CreateZipfian(options_.product_count, options_.key_skew);
  Json headline_;
  std::atomic<bool> has_failed_ = false;
  std::atomic<uint64_t> transaction_count_ = 0;
  std::atomic<uint64_t> conflict_count_ = 0;
  std::atomic<int64_t> order_count_ = 0;
  std::atomic<int64_t> order_id_sum_ = 0;
};

}  // namespace

Scenario ConfigureTransactions(CLI::App& command) {
  auto options = std::make_shared<TransactionOptions>();
  command.description("Interactive transactions of four statements on one database");
  command.add_option("--clients", options->client_counts, "Clients in each series")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::Range(1, 10000));
  command.add_option("--begin", options->begin, "The kind of BEGIN")
      ->check(CLI::IsMember({"DEFERRED", "IMMEDIATE", "CONCURRENT"}));
  AddNumberOption(command, "--seconds", options->seconds, 0.1, "Duration of each series");
  AddNumberOption(command, "--warmup-seconds", options->warmup_seconds, 0,
                  "Duration of the load before each series");
  AddNumberOption(command, "--products", options->product_count, 1, "Number of keys");
  AddNumberOption(command, "--key-skew", options->key_skew, 0, "Zipfian exponent; 0 is uniform");
  AddNumberOption(command, "--client-rtt-ms", options->client_rtt_ms, 0, "Added to each request");
  AddNumberOption(command, "--max-staleness-ms", options->max_staleness_ms, 0,
                  "The bound of each request");
  command.add_flag("--remote", options->is_remote, "Send the transactions to the last region");
  command.add_flag("--cold", options->is_cold, "Use rows of 400 bytes, and start with no cache");
  command.add_flag("--read-stock", options->reads_stock,
                   "Read the stock that it then writes, so transactions on one key contend");
  return [options](ScenarioContext& context) {
    return TransactionScenario(*options, context).RunSeries();
  };
}

}  // namespace wakedb::bench
