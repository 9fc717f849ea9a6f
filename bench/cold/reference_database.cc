#include "bench/cold/reference_database.h"

#include <algorithm>
#include <fstream>
#include <set>

#include "base/checksum.h"
#include "base/compression.h"
#include "bench/cold/data_generator.h"
#include "bench/cold/tracing_vfs.h"
#include "bench/core/thread_cpu_time.h"

namespace wakedb::bench {
namespace {

constexpr size_t kCompressionSampleCount = 512;
// FTS5 reads its structure record, the term index, the posting lists, then the rows and their
// sizes.
constexpr size_t kMaxVirtualTableRounds = 4;

std::vector<std::string> ListColumnNames(const SqliteFile& file, const std::string& sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(file.GetConnection(), sql.c_str(), -1, &statement, nullptr);
  std::vector<std::string> names(sqlite3_column_count(statement));
  for (int index = 0; std::string & name : names) name = sqlite3_column_name(statement, index++);
  sqlite3_finalize(statement);
  return names;
}

}  // namespace

Result<ReferenceDatabase> ReferenceDatabase::LoadFile(const std::string& path) {
  ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(path));
  ASSIGN_OR_RETURN(const auto sizes,
                   file.ExecuteStatement("SELECT * FROM pragma_page_size, pragma_page_count"));
  ReferenceDatabase database;
  database.path_ = path;
  database.page_size_ = std::get<int64_t>(sizes[0][0]);
  database.pages_.resize(std::get<int64_t>(sizes[0][1]) + 1);
  ASSIGN_OR_RETURN(const auto rows, file.ExecuteStatement(R"(
      SELECT pageno, rootpage, CASE pagetype WHEN 'internal' THEN 0 WHEN 'leaf' THEN 1 ELSE 2 END,
             tbl_name IN (SELECT name FROM pragma_table_list WHERE type = 'shadow')
      FROM sqlite_schema CROSS JOIN dbstat USING (name) WHERE rootpage > 0)"));
  for (const Row& row : rows) {
    const auto get_column = [&](size_t index) -> uint32_t { return std::get<int64_t>(row[index]); };
    database.pages_[get_column(0)] = {get_column(1), static_cast<uint8_t>(get_column(2)),
                                      get_column(3) != 0};
  }
  return database;
}

Result<SqlOperation> ReferenceDatabase::BuildOperation(const OperationTemplate& definition,
                                                       uint64_t seed) const {
  Result<SqlOperation> operation = TraceOperation(definition, seed);
  if (!operation) operation.error().message.insert(0, definition.name + ": ");
  return operation;
}

Result<Parameters> ReferenceDatabase::DrawParameters(const OperationTemplate& definition,
                                                     uint64_t seed) const {
  std::mt19937_64 random(ComputeChecksum(definition.name, seed));
  TracingVfs vfs(page_size_);
  ASSIGN_OR_RETURN(SqliteFile file, vfs.OpenFile(path_));
  RegisterDataFunctions(file, random);
  Parameters parameters;
  for (const std::string& sql : definition.parameter_statements) {
    const Query query = BindParameters(sql, parameters);
    ASSIGN_OR_RETURN(const auto rows, file.ExecuteStatement(query.sql, query.arguments));
    for (size_t column = 0; const std::string& name : ListColumnNames(file, query.sql)) {
      Row& values = parameters[name] = {};
      for (const Row& row : rows) {
        const Value& value = values.emplace_back(row[column]);
        if (!std::holds_alternative<int64_t>(value) && !std::holds_alternative<std::string>(value))
          return MakeError(ErrorCode::kInvalidArgument, ":{} is not an integer or text", name);
      }
      ++column;
    }
  }
  return parameters;
}

Result<SqlOperation> ReferenceDatabase::TraceOperation(const OperationTemplate& definition,
                                                       uint64_t seed) const {
  ASSIGN_OR_RETURN(const Parameters parameters, DrawParameters(definition, seed));
  TracingVfs vfs(page_size_);
  ASSIGN_OR_RETURN(SqliteFile file, vfs.OpenFile(path_));
  RETURN_IF_ERROR(file.ExecuteScript("PRAGMA foreign_keys = ON; PRAGMA cache_size = -65536"));

  SqlOperation operation{definition.name, definition.is_migration};
  if (const auto extra = parameters.find("extra_rounds"); extra != parameters.end()) {
    if (extra->second.size() != 1 || !std::holds_alternative<int64_t>(extra->second[0]))
      return MakeError(ErrorCode::kInvalidArgument, ":extra_rounds is not one integer");
    operation.dependent_round_count += static_cast<int>(std::get<int64_t>(extra->second[0]));
  }
  std::vector<uint8_t> is_needed(pages_.size());
  std::vector<uint32_t> needed_pages;
  bool has_commit = false;
  for (const std::vector<std::string>& statements : definition.requests) {
    SqlRequest& request = operation.requests.emplace_back();
    std::vector<std::vector<Row>> programs;
    for (const std::string& sql : statements) {
      Query& query = request.queries.emplace_back(BindParameters(sql, parameters));
      ASSIGN_OR_RETURN(programs.emplace_back(),
                       file.ExecuteStatement("EXPLAIN " + query.sql, query.arguments));
      const Duration start_time = ReadThreadCpuTime();
      ASSIGN_OR_RETURN(query.expected_rows, file.ExecuteStatement(query.sql, query.arguments));
      operation.local_time += ReadThreadCpuTime() - start_time;
    }
    request.closes_stream = sqlite3_get_autocommit(file.GetConnection());
    const bool is_commit = request.closes_stream && vfs.TakeWriteCount() > 0;
    has_commit |= is_commit;
    std::vector<uint32_t> new_pages = vfs.TakeReadPages();
    std::erase_if(new_pages, [&](uint32_t page) { return std::exchange(is_needed[page], 1); });
    operation.dependent_round_count += CountRequestRounds(programs, new_pages) + is_commit;
    std::ranges::copy(new_pages, std::back_inserter(needed_pages));
  }
  operation.needed_bytes = static_cast<double>(needed_pages.size() * page_size_);
  operation.compressed_bytes = EstimateCompressedBytes(needed_pages);

  if (!operation.requests.back().closes_stream)
    return MakeError(ErrorCode::kInvalidArgument, "the last request leaves a transaction open");
  if (has_commit && definition.verification_statements.empty())
    return MakeError(ErrorCode::kInvalidArgument, "a write needs a '-- verify' section");
  for (const std::string& sql : definition.verification_statements) {
    Query query = BindParameters(sql, parameters);
    ASSIGN_OR_RETURN(query.expected_rows, file.ExecuteStatement(query.sql, query.arguments));
    operation.verification_requests.push_back({.queries = {std::move(query)}});
  }
  return operation;
}

int ReferenceDatabase::CountRequestRounds(const std::vector<std::vector<Row>>& programs,
                                          const std::vector<uint32_t>& new_pages) const {
  AccessRounds access_rounds;
  std::set<uint32_t> shadow_trees;
  // Covers the pages that no cursor of the program reads, as in DROP TABLE.
  int round_count = 0;
  for (const uint32_t page_number : new_pages) {
    const PageInfo& page = pages_[page_number];
    int& tree_round_count = access_rounds.trees[page.root_page];
    tree_round_count = std::max<int>(tree_round_count, page.round_count);
    round_count = std::max(round_count, tree_round_count);
    if (page.is_in_shadow_table) shadow_trees.insert(page.root_page);
  }
  access_rounds.virtual_table =
      static_cast<int>(std::min(shadow_trees.size(), kMaxVirtualTableRounds));
  for (const std::vector<Row>& program : programs)
    round_count = std::max(round_count, CountDependentRounds(program, access_rounds));
  return round_count;
}

double ReferenceDatabase::EstimateCompressedBytes(const std::vector<uint32_t>& pages) const {
  const size_t sample_count = std::min(pages.size(), kCompressionSampleCount);
  std::ifstream file(path_, std::ios::binary);
  std::string page(page_size_, '\0');
  double sample_bytes = 0;
  for (size_t index = 0; index < sample_count; ++index) {
    file.seekg((pages[index * pages.size() / sample_count] - 1) * page_size_);
    file.read(page.data(), page_size_);
    sample_bytes += CompressBytes(page).size();
  }
  return sample_bytes * pages.size() / sample_count;
}

}  // namespace wakedb::bench
