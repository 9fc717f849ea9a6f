#include "tests/fuzz/node_targets.h"

#include "http/client.h"
#include "runtime/simulation/simulated_cache_directory.h"
#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "server/node.h"
#include "store/memory_store.h"
#include "store/scheduled_store.h"
#include "tests/fuzz/hrana_samples.h"
#include "tests/fuzz/payloads.h"
#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

constexpr std::string_view kRead =
    "SELECT sum(length(body)) FROM items WHERE name > ''; SELECT * FROM tags";
constexpr std::string_view kWrite = "UPDATE items SET body = body || 'x' WHERE id IN (1, 50)";
constexpr std::string_view kBulkWrite = "INSERT INTO items(body) VALUES (zeroblob(12000))";

// Has interior pages, an index, a WITHOUT ROWID table, an overflow chain and free pages.
const std::string& GetSampleFile() {
  static const std::string file = [] {
    ReferenceDatabase database;
    database.ExecuteProgram({{{Step::Kind::kSequence, R"(
      PRAGMA page_size = 512;
      CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT UNIQUE, body);
      CREATE TABLE tags(tag TEXT PRIMARY KEY) WITHOUT ROWID;
      WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 60)
        INSERT INTO items SELECT n, 'item ' || n, zeroblob(iif(n < 59, 20, 1200)) FROM s;
      INSERT INTO tags VALUES ('a'), ('b');
      DELETE FROM items WHERE id = 60)"}}});
    return database.SerializeFile();
  }();
  return file;
}

// Returns an empty string if `json` has no such field.
std::string FindStringField(const std::string& json, std::string_view name) {
  const std::string prefix = fmt::format(R"("{}":")", name);
  const size_t offset = json.find(prefix);
  if (offset == std::string::npos) return "";
  const size_t start = offset + prefix.size();
  return json.substr(start, json.find('"', start) - start);
}

// A node with a client. Its region is its id up to the first '-'.
class TargetNode {
 public:
  TargetNode(Simulation& simulation, const std::shared_ptr<ObjectStore>& store,
             const std::string& node_id, const CollectionOptions& collection = {},
             const StorageOptions& storage = {},
             const std::shared_ptr<ObjectStore>& backup_store = nullptr)
      : address_{node_id, 8080} {
    NodeOptions options{.node_id = node_id, .region = node_id.substr(0, node_id.find('-'))};
    options.database.storage = storage;
    options.http.address = address_;
    options.peers = {.listen_address = {node_id, 9080}, .cluster_secret = "secret of the targets"};
    options.authentication.is_insecure_dev = true;
    options.database.collection = collection;
    options.database.stream.window = 4;
    options.database.replica_probe_interval = 250ms;
    options.database.storage.block_bytes = 2 * kKiB;
    options.database.storage.max_write_set_memory_bytes = 8 * kKiB;
    Future<bool> started;
    process_ = &simulation.StartProcess(node_id, [&] {
      if (backup_store) options.database.backup.store = CreateScheduledStore(backup_store);
      started.SetValue(
          StartNode(options, {.default_store = CreateScheduledStore(store)}).has_value());
    });
    CheckStep(*started.WaitForValue(), "StartNode");
    client_ = CreateHttpClient({.address = address_}).value();
  }

  void KillProcess() { process_->Kill(); }

  std::string SendRequest(std::string_view method, const std::string& path,
                          std::string_view body = "", std::string_view staleness_ms = "0") {
    const std::string sent_body = body.empty() ? "" : InterceptPayload("request body", body);
    const HttpHeaders headers = {{"Host", "localhost"},
                                 {"Wakedb-Max-Staleness-Ms", std::string(staleness_ms)}};
    const HttpResponse response =
        client_->SendRequest({method, path, headers, sent_body}, GetTime() + 8s)
            .value_or(HttpResponse());
    CheckStep(response.status / 100 == 2, path, response.body);
    return response.body;
  }

  std::string SendAdminRequest(std::string_view method, const std::string& path,
                               std::string_view body = "") {
    return SendRequest(method, "/admin/v1/databases" + path, body);
  }

  void ExecuteSql(std::string_view database, std::string_view sql,
                  std::string_view staleness_ms = "0") {
    const std::string response = SendRequest(
        "POST", fmt::format("/db/{}/v3/pipeline", database),
        fmt::format(R"({{"requests":[{{"type":"sequence","sql":"{}"}},{{"type":"close"}}]}})", sql),
        staleness_ms);
    CheckStep(!response.contains(R"("error")"), sql, response);
  }

  // Opens a stream here and closes it through `other_node`.
  void SendHranaRequests(TargetNode& other_node) {
    const std::string baton =
        FindStringField(SendRequest("POST", "/db/a/v3/pipeline", kSamplePipeline), "baton");
    other_node.SendRequest("POST", "/db/a/v3/pipeline",
                           R"({"requests":[{"type":"close"}],"baton":")" + baton + R"("})");
    SendRequest("POST", "/db/a/v3/cursor", kSampleCursor);
  }

  // Runs a concurrent transaction on this node's replica, which transfers its log at COMMIT.
  void SendReplicaTransaction() {
    const std::string opened = SendRequest(
        "POST", "/db/a/v3/cursor",
        R"json({"batch":{"steps":[{"stmt":{"sql":"BEGIN CONCURRENT"}},)json"
        R"json({"stmt":{"sql":"INSERT INTO items(body) VALUES (random() + unixepoch())"}}]}})json");
    CheckStep(opened.contains("role=replica"), "BEGIN CONCURRENT", opened);
    const std::string committed = SendRequest(
        "POST", "/db/a/v3/pipeline",
        R"({"requests":[{"type":"sequence","sql":"COMMIT"},{"type":"close"}],"baton":")" +
            FindStringField(opened, "baton") + R"("})");
    CheckStep(!committed.contains(R"("error")"), "COMMIT", committed);
  }

  void SendSocketBytes(std::string_view bytes, std::string_view expected_substring) {
    const TimePoint deadline = GetTime() + 500ms;
    const auto socket = GetRuntime().GetNetwork().Connect(address_, deadline).value();
    std::ignore = socket->WriteBytes(InterceptPayload("socket bytes", bytes), deadline);
    std::string response;
    char buffer[4096];
    while (const size_t size = socket->ReadSome(buffer, deadline).value_or(0)) {
      response.append(buffer, size);
    }
    CheckStep(response.contains(expected_substring), expected_substring, response);
  }

 private:
  const Address address_;
  SimulatedProcess* process_ = nullptr;
  std::unique_ptr<HttpClient> client_;
};

}  // namespace

void RunClientTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    TargetNode node(simulation, CreateMemoryStore("express"), "us");
    node.SendAdminRequest("PUT", "/a", R"({"primary_region":"us","max_size_bytes":1000000})");
    node.SendHranaRequests(node);

    std::string websocket_bytes =
        "GET /db/a/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: hrana3\r\n"
        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    for (const std::string& sample : MakeSampleMessages()) {
      // Padded to need a 16-bit length. The mask is zero.
      std::string message = InterceptPayload("message", sample);
      message.resize(std::max<size_t>(message.size(), 126), ' ');
      websocket_bytes += {'\x81',
                          '\xfe',
                          static_cast<char>(message.size() >> 8),
                          static_cast<char>(message.size()),
                          0,
                          0,
                          0,
                          0};
      websocket_bytes += message;
    }
    node.SendSocketBytes(websocket_bytes, "close_stream");
    node.SendSocketBytes(
        "POST /v2/pipeline HTTP/1.1\r\nHost: localhost\r\nx-namespace: a\r\n"
        "Wakedb-Max-Staleness-Ms: 10\r\nTransfer-Encoding: chunked\r\n\r\n"
        "f\r\n{\"requests\":[]}\r\n0\r\n\r\n"
        "GET /admin/v1/databases?limit=1&cursor=%30 HTTP/1.1\r\nHost: localhost\r\n\r\n",
        "next_cursor");

    const std::string token = FindStringField(
        node.SendAdminRequest("PATCH", "/a", R"({"max_size_bytes":2000000})"), "token");
    node.SendAdminRequest("PUT", "/b",
                          R"({"fork_from":{"database":"a","token":")" + token + R"("}})");
    node.SendRequest("POST", "/admin/v1/jobs",
                     R"({"kind":"migrate","selector":{"prefix":"b","region":"us"},"concurrency":1,)"
                     R"json("migration":{"name":"m","sql":"CREATE TABLE m (x); SELECT 1"}})json");
    SleepFor(300ms);
    node.SendRequest("GET", "/admin/v1/jobs?limit=1", "");
  });
}

void RunStorageTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    TargetNode node(
        simulation, CreateMemoryStore("express"), "us",
        {.retention_period = 2s, .grace_period = 0s, .step_interval = 0s, .pass_interval = 3s});
    const auto read_after_sleep = [&] {
      node.SendAdminRequest("POST", "/a/sleep", R"({"drop_cache":true})");
      node.ExecuteSql("a", kRead);
    };
    node.SendAdminRequest("POST", "/a/import", InterceptPayload("sqlite file", GetSampleFile()));
    node.ExecuteSql("a", kRead);
    node.ExecuteSql("a", kWrite);
    const std::string token = FindStringField(node.SendAdminRequest("GET", "/a"), "token");
    node.ExecuteSql("a", kWrite);
    read_after_sleep();
    node.ExecuteSql("a", kBulkWrite);
    node.SendAdminRequest("PUT", "/b",
                          R"({"fork_from":{"database":"a","token":")" + token + R"("}})");
    node.ExecuteSql("b", "PRAGMA integrity_check");
    node.ExecuteSql("a", "DELETE FROM items WHERE id > 20; VACUUM");
    SleepFor(5s);  // Compaction and collection run.
    read_after_sleep();
    node.SendAdminRequest("GET", "/a/export");
    node.SendAdminRequest("GET", "");
    node.SendAdminRequest("DELETE", "/a");
    const std::string job_id = FindStringField(node.SendAdminRequest("POST", "/a/purge"), "id");
    SleepFor(1500ms);  // The job makes its next pass.
    node.SendRequest("GET", "/admin/v1/jobs/" + job_id, "");
  });
}

void RunTiersTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    const auto store = CreateMemoryStore("express");
    const auto cache_store = CreateMemoryStore();
    const auto start_node = [&](const std::string& node_id) {
      return TargetNode(simulation, store, node_id, {},
                        {.cache_directory = std::make_shared<SimulatedCacheDirectory>(),
                         .cache_store = cache_store});
    };
    TargetNode first = start_node("us-1");
    for (const std::string name : {"a", "b", "c"})
      first.SendAdminRequest("POST", "/" + name + "/import?cache_policy=always", GetSampleFile());
    SleepFor(500ms);
    TargetNode second = start_node("us-2");
    for (const std::string name : {"a", "b", "c"}) {
      first.ExecuteSql(name, kRead);
      first.SendAdminRequest("PATCH", "/" + name, R"({"cache_policy":"auto"})");
      first.SendAdminRequest("GET", "/" + name);
    }
    SleepFor(3s);
  });
}

void RunBackupTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    TargetNode node(
        simulation, CreateMemoryStore("express"), "us",
        {.retention_period = 2s, .grace_period = 0s, .step_interval = 0s, .pass_interval = 3s}, {},
        CreateMemoryStore("express"));
    node.SendAdminRequest("POST", "/a/import", GetSampleFile());
    node.SendAdminRequest("PUT", "/b", R"({"fork_from":{"database":"a"}})");
    node.ExecuteSql("b", kWrite);
    SleepFor(3s);
    node.SendAdminRequest("PUT", "/c", R"({"from_backup":{"database":"b"}})");
    node.ExecuteSql("c", "PRAGMA integrity_check");
    node.ExecuteSql("b", kBulkWrite);
    node.SendAdminRequest("GET", "/b");
    node.SendRequest("GET", "/admin/v1/backups");
    SleepFor(3s);
    node.SendAdminRequest("DELETE", "/b?purge=true");
  });
}

void RunClusterTarget() {
  RunSimulation(1, [](Simulation& simulation) {
    const auto store = CreateMemoryStore("express");
    TargetNode owner(simulation, store, "us");
    TargetNode remote(simulation, store, "eu");
    const auto replicate_write = [&](std::string_view sql) {
      owner.ExecuteSql("a", sql);
      SleepFor(300ms);
      remote.ExecuteSql("a", "SELECT sum(length(body)) FROM items", "1000");
    };
    owner.SendAdminRequest("POST", "/a/import", GetSampleFile());
    for (const std::string_view sql : {kWrite, kWrite, kBulkWrite}) replicate_write(sql);
    remote.SendReplicaTransaction();
    remote.SendHranaRequests(owner);
    remote.SendAdminRequest("GET", "/a");

    simulation.SetLinkBlocked("us", "eu", true);
    SleepFor(2s);
    replicate_write(kWrite);

    remote.KillProcess();
    owner.KillProcess();
    TargetNode successor(simulation, store, "us");
    successor.ExecuteSql("a", kRead);
    successor.ExecuteSql("a", kWrite);
  });
}

}  // namespace wakedb
