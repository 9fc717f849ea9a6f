#include "tests/simulation/simulator/schema.h"

#include "tests/support/reference_database.h"

namespace wakedb {
namespace {

std::string MakePayloadSql(std::string_view row_name) {
  return fmt::format("printf('%d%.*c', {0}.write_id, {0}.size, char(65 + {0}.write_id % 26))",
                     row_name);
}

}  // namespace

std::string MakeInitialFile(uint32_t page_size, bool uses_auto_vacuum) {
  ReferenceDatabase database;
  const Program program = MakeProgram({
      fmt::format("PRAGMA page_size = {}", page_size),
      fmt::format("PRAGMA auto_vacuum = {:d}", uses_auto_vacuum),
      "CREATE TABLE history(position INTEGER PRIMARY KEY, write_id, size)",
      "CREATE TABLE payloads(id INTEGER PRIMARY KEY, payload)",
      fmt::format("CREATE TRIGGER store_payload AFTER INSERT ON history BEGIN "
                  "REPLACE INTO payloads VALUES (new.position % 4, {}); END",
                  MakePayloadSql("new")),
  });
  for (const StepResult& step : database.ExecuteProgram(program))
    WAKEDB_CHECK(step.error_code.empty());
  return database.SerializeFile();
}

std::string MakeInsertSql(WriteId write_id, size_t payload_bytes) {
  return fmt::format("INSERT INTO history(write_id, size) VALUES ({}, {}) RETURNING position",
                     write_id, payload_bytes);
}

std::array<std::string, 2> MakeTwoPartInsertSql(WriteId write_id, size_t payload_bytes) {
  return {MakeInsertSql(-write_id, 0),
          fmt::format("REPLACE INTO history SELECT max(position), iif(count(*), {0}, -{0}), {1} "
                      "FROM history WHERE write_id = -{0} RETURNING position",
                      write_id, payload_bytes)};
}

std::string MakeSelectSql(size_t padding_bytes) {
  return fmt::format(
      "SELECT write_id, CASE WHEN position + 4 <= (SELECT max(position) FROM history) THEN 1 "
      "ELSE (SELECT payload FROM payloads WHERE id = position % 4) IS {} END, zeroblob({}) "
      "FROM history ORDER BY position",
      MakePayloadSql("history"), padding_bytes);
}

Result<std::vector<WriteId>> ParseWriteIds(const StepResult& step) {
  std::vector<WriteId> write_ids;
  for (const Row& row : step.rows) {
    write_ids.push_back(std::get<int64_t>(row.at(0)));
    if (row.at(1) != Value(int64_t{1})) {
      return MakeError(ErrorCode::kCorrupt, "write {} has a wrong payload", write_ids.back());
    }
  }
  return write_ids;
}

Result<std::vector<WriteId>> ReadWriteIdsFromFile(std::string_view file) {
  const auto steps = ReferenceDatabase(file).ExecuteProgram(
      MakeProgram({"PRAGMA integrity_check", MakeSelectSql()}));
  if (steps.at(0).rows != std::vector<Row>{{std::string("ok")}}) {
    return MakeError(ErrorCode::kCorrupt, "the exported file fails PRAGMA integrity_check");
  }
  return ParseWriteIds(steps.at(1));
}

}  // namespace wakedb
