// 100 tables with 200 indexes, so the schema spans many pages and few B-trees are used twice.
// `link_id` refers to a row of the next table.

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

constexpr int64_t kTableCount = 100;

class WideDataset final : public Dataset {
 public:
  WideDataset(uint64_t seed, int64_t scale)
      : seed_(seed),
        group_count_(scale),
        row_count_(scale * ScatteredRelation::kChildrenPerParent) {
    for (int64_t table = 0; table < kTableCount; ++table) {
      tables_.push_back({fmt::format("entity_{:02}", table),
                         {"id", "code", "group_id", "link_id", "amount", "created_at", "details"},
                         row_count_,
                         [this, table](int64_t id) { return GenerateRow(table, id); }});
    }
  }

  std::string GetSchemaSql() const override {
    std::string sql;
    for (const Table& table : tables_) {
      sql += fmt::format(R"(
        CREATE TABLE {0} (id INTEGER PRIMARY KEY, code TEXT NOT NULL, group_id INTEGER NOT NULL,
          link_id INTEGER NOT NULL, amount INTEGER NOT NULL CHECK (amount >= 0),
          created_at INTEGER NOT NULL, details TEXT, state TEXT NOT NULL DEFAULT 'active',
          updated_at INTEGER, deleted_at INTEGER, version INTEGER NOT NULL DEFAULT 0);
        CREATE UNIQUE INDEX {0}_by_code ON {0} (code);
        CREATE INDEX {0}_by_group ON {0} (group_id);)",
                         table.name);
    }
    return sql;
  }

  std::vector<Table> ListTables() const override { return tables_; }

 private:
  // Table numbers are taken modulo kTableCount.
  static int64_t SelectTable(uint64_t key) { return DrawInteger(key, 1, kTableCount); }
  const Table& GetTable(int64_t table) const { return tables_[table % kTableCount]; }
  uint64_t GetTableSeed(int64_t table) const { return HashNumber(seed_, table % kTableCount); }
  ScatteredRelation GetGroups(int64_t table) const { return {~GetTableSeed(table), group_count_}; }

  int64_t GetLink(int64_t table, int64_t id) const {
    return DrawInteger(GetTableSeed(table), id, row_count_);
  }
  int64_t GetAmount(int64_t table, int64_t id) const {
    return DrawInteger(GetTableSeed(table) + 1, id, 10000);
  }

  Row GenerateRow(int64_t table, int64_t id) const {
    const uint64_t row_seed = HashNumber(GetTableSeed(table) + 2, id);
    return {id,
            GenerateUniqueText(row_seed, id),
            GetGroups(table).GetParent(id),
            GetLink(table, id),
            GetAmount(table, id),
            GetCreationTime(id),
            GenerateText(row_seed, 4 + table % 24 + DrawInteger(row_seed, 0, 8))};
  }

  Query BuildGroupList(int64_t table, int64_t member_id) const {
    const int64_t group = GetGroups(table).GetParent(member_id);
    return GetTable(table).BuildList("group_id = ? ORDER BY id", group,
                                     GetGroups(table).ListChildren(group));
  }

  Query BuildIndexLookup(uint64_t key) const override {
    const Table& table = GetTable(SelectTable(key));
    return table.BuildLookup(1, table.SelectRowNumber(key), 2);
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    const Table& table = GetTable(SelectTable(key));
    return table.BuildLookup(0, table.SelectRowNumber(key), 1);
  }

  Query BuildList(uint64_t key) const override {
    return BuildGroupList(SelectTable(key), DrawInteger(key, 0, row_count_));
  }

  Query BuildJoin(uint64_t key) const override {
    const int64_t table = SelectTable(key);
    const int64_t group = DrawInteger(key, 0, group_count_);
    Query query{.sql = fmt::format("SELECT a.amount, b.amount, c.amount FROM {} a "
                                   "JOIN {} b ON b.id = a.link_id JOIN {} c ON c.id = b.link_id "
                                   "WHERE a.group_id = ? ORDER BY a.id LIMIT 20",
                                   GetTable(table).name, GetTable(table + 1).name,
                                   GetTable(table + 2).name),
                .arguments = {group},
                .leaf_rounds = 4};
    for (const int64_t id : GetGroups(table).ListChildren(group)) {
      const int64_t link = GetLink(table, id);
      query.expected_rows.push_back({GetAmount(table, id), GetAmount(table + 1, link),
                                     GetAmount(table + 2, GetLink(table + 1, link))});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    const int64_t table = SelectTable(key);
    return GetTable(table).BuildRange(key, "amount",
                                      [&](int64_t id) { return GetAmount(table, id); });
  }

  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    int64_t table = SelectTable(key);
    int64_t id = GetTable(table).SelectRowNumber(key);
    std::vector<Query> queries = {BuildIndexLookup(key)};
    while (queries.size() < 4) {
      id = GetLink(table++, id);
      queries.push_back(GetTable(table).BuildLookup(0, id, 1));
    }
    queries.push_back(BuildGroupList(table, id));
    return queries;
  }

  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const Table& table = GetTable(SelectTable(key) + 1);
    const std::string code = GenerateUniqueText(write_id, GetInsertionTime(write_id));
    const std::string details = GenerateText(write_id, 20);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        table.BuildInsert({code, DrawInteger(key, 2, group_count_), DrawInteger(key, 3, row_count_),
                           100, GetInsertionTime(write_id), details}));
    write.read_back = {.sql = fmt::format("SELECT details FROM {} WHERE code = ?", table.name),
                       .arguments = {code},
                       .expected_rows = {{details}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return GetTable(SelectTable(key)).BuildPointUpdate(key, write_id, 1);
  }

  uint64_t seed_;
  int64_t group_count_;
  int64_t row_count_;
  std::vector<Table> tables_;
};

}  // namespace

std::unique_ptr<Dataset> CreateWideDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<WideDataset>(seed, scale);
}

}  // namespace wakedb::bench
