// A task tracker with random UUID keys. Its largest table is WITHOUT ROWID.

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

// Returns a version 4 UUID that sorts by the high 48 of `bits`.
std::string FormatUuid(uint64_t bits) {
  const uint64_t low = HashNumber(bits, 0);
  return fmt::format("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}", bits >> 32, (bits >> 16) & 0xffff,
                     bits & 0xfff, 0x8000 | (low & 0x3fff), low >> 16);
}

class UuidDataset final : public Dataset {
 public:
  UuidDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        users_{"users",
               {"id", "email", "name", "biography"},
               scale * 4,
               [this](int64_t user) { return GenerateUser(user); }},
        projects_{"projects",
                  {"id", "name", "owner_id", "description"},
                  scale,
                  [this](int64_t project) { return GenerateProject(project); }},
        tasks_{"tasks",
               {"id", "user_id", "project_id", "created_at", "estimate", "description"},
               users_.row_count * ScatteredRelation::kChildrenPerParent,
               [this](int64_t task) { return GenerateTask(task); }},
        user_tasks_(seed, users_.row_count),
        task_positions_(HashNumber(seed, 1), tasks_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"(
      CREATE TABLE users (id TEXT PRIMARY KEY, email TEXT NOT NULL UNIQUE, name TEXT,
        biography TEXT, version INTEGER DEFAULT 0);
      CREATE TABLE projects (id TEXT PRIMARY KEY, name TEXT, owner_id TEXT, description TEXT);
      CREATE TABLE tasks (id TEXT PRIMARY KEY, user_id TEXT NOT NULL, project_id TEXT,
        created_at INTEGER, estimate INTEGER, description TEXT) WITHOUT ROWID;
      CREATE INDEX tasks_by_user ON tasks (user_id, created_at);)";
  }

  std::vector<Table> ListTables() const override { return {users_, projects_, tasks_}; }

 private:
  std::string GetUserId(int64_t user) const { return FormatUuid(HashNumber(seed_, user)); }
  std::string GetProjectId(int64_t project) const {
    return FormatUuid(HashNumber(seed_ + 1, project));
  }
  // Each position has its own interval of the key space, so that the key order is computable.
  std::string GetTaskId(int64_t position) const {
    const uint64_t interval = UINT64_MAX / tasks_.row_count;
    return FormatUuid(position * interval + HashNumber(seed_ + 2, position) % interval);
  }
  int64_t GetTaskProject(int64_t task) const {
    return DrawInteger(seed_ + 3, task, projects_.row_count);
  }
  int64_t GetTaskEstimate(int64_t position) const { return DrawInteger(seed_ + 4, position, 40); }
  int64_t GetProjectOwner(int64_t project) const {
    return DrawInteger(seed_ + 5, project, users_.row_count);
  }

  Row GenerateUser(int64_t user) const {
    const uint64_t row_seed = HashNumber(seed_ + 6, user);
    return {GetUserId(user), GenerateUniqueText(row_seed, user) + "@example.org",
            GenerateText(row_seed, 2), GenerateText(row_seed + 1, 20)};
  }

  Row GenerateProject(int64_t project) const {
    const uint64_t row_seed = HashNumber(seed_ + 7, project);
    return {GetProjectId(project), GenerateText(row_seed, 3), GetUserId(GetProjectOwner(project)),
            GenerateText(row_seed + 1, 30)};
  }

  Row GenerateTask(int64_t task) const {
    const uint64_t row_seed = HashNumber(seed_ + 8, task);
    const int64_t position = task_positions_.MapForward(task);
    return {GetTaskId(position),
            GetUserId(user_tasks_.GetParent(task)),
            GetProjectId(GetTaskProject(task)),
            GetCreationTime(task),
            GetTaskEstimate(position),
            GenerateText(row_seed, 16 + DrawInteger(row_seed, 0, 40))};
  }

  Query BuildTaskList(int64_t user) const {
    return tasks_.BuildList("user_id = ? ORDER BY created_at", GetUserId(user),
                            user_tasks_.ListChildren(user));
  }

  Query BuildIndexLookup(uint64_t key) const override {
    return users_.BuildLookup(1, users_.SelectRowNumber(key), 2);
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    return tasks_.BuildLookup(0, tasks_.SelectRowNumber(key), 1);
  }

  Query BuildList(uint64_t key) const override {
    return BuildTaskList(users_.SelectRowNumber(key));
  }

  Query BuildJoin(uint64_t key) const override {
    const int64_t user = users_.SelectRowNumber(key);
    Query query{.sql =
                    "SELECT t.created_at, p.name, u.email FROM tasks t "
                    "JOIN projects p ON p.id = t.project_id JOIN users u ON u.id = p.owner_id "
                    "WHERE t.user_id = ? ORDER BY t.created_at LIMIT 20",
                .arguments = {GetUserId(user)},
                .leaf_rounds = 6};
    for (const int64_t task : user_tasks_.ListChildren(user)) {
      const int64_t project = GetTaskProject(task);
      query.expected_rows.push_back({GetCreationTime(task), GenerateProject(project)[1],
                                     GenerateUser(GetProjectOwner(project))[1]});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    Query query = tasks_.BuildRange(key, "estimate",
                                    [this](int64_t position) { return GetTaskEstimate(position); });
    for (Value& bound : query.arguments) bound = GetTaskId(std::get<int64_t>(bound));
    // Inserted rows have random keys, so they fall inside ranges.
    query.sql += " AND created_at < ?";
    query.arguments.emplace_back(GetCreationTime(tasks_.row_count));
    return query;
  }

  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t project =
        GetTaskProject(user_tasks_.ListChildren(users_.SelectRowNumber(key)).back());
    const int64_t owner = GetProjectOwner(project);
    return {BuildIndexLookup(key), BuildList(key), projects_.BuildLookup(0, project, 2),
            users_.BuildLookup(0, owner, 2), BuildTaskList(owner)};
  }

  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const std::string id = FormatUuid(write_id);
    const std::string user_id = GetUserId(users_.SelectRowNumber(key));
    const std::string description = GenerateText(write_id, 20);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        tasks_.BuildInsert({id, user_id, GetProjectId(projects_.SelectRowNumber(key)),
                            GetInsertionTime(write_id), 8, description}));
    write.read_back = {
        .sql = "SELECT id, description FROM tasks WHERE user_id = ? AND created_at = ?",
        .arguments = {user_id, GetInsertionTime(write_id)},
        .expected_rows = {{id, description}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return users_.BuildPointUpdate(key, write_id, 2);
  }

  uint64_t seed_;
  Table users_;
  Table projects_;
  Table tasks_;
  ScatteredRelation user_tasks_;
  // From a task's row number to its position in primary key order.
  Permutation task_positions_;
};

}  // namespace

std::unique_ptr<Dataset> CreateUuidDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<UuidDataset>(seed, scale);
}

}  // namespace wakedb::bench
