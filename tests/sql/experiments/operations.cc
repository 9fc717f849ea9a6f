#include "tests/sql/experiments/operations.h"

#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>

namespace wakedb {

std::unique_ptr<TestDatabase> ImportFile(const std::string& path) {
  namespace interprocess = boost::interprocess;
  const interprocess::mapped_region file(
      interprocess::file_mapping(path.c_str(), interprocess::read_only), interprocess::read_only);
  return std::make_unique<TestDatabase>(
      std::string_view(static_cast<const char*>(file.get_address()), file.get_size()));
}

Step MakeStep(const bench::Query& query) {
  Step step{.sql = query.sql};
  for (const bench::Value& argument : query.arguments)
    std::visit([&](const auto& value) { step.positional_arguments.emplace_back(value); }, argument);
  return step;
}

std::unique_ptr<bench::Dataset> LoadDataset(TestDatabase& database) {
  const Row spec = TestSession(database).RunSql(bench::kSelectSpecSql).rows.at(0);
  return bench::CreateDataset({std::get<std::string>(spec[1]),
                               static_cast<uint64_t>(std::get<int64_t>(spec[2])),
                               std::get<int64_t>(spec[3])})
      .value();
}

void RunOperation(TestSession& session, const bench::Operation& operation, const char* end_sql) {
  Program transaction = MakeProgram({"BEGIN"});
  for (const bench::Query& query : operation.queries) {
    const Step& step = transaction.steps.emplace_back(MakeStep(query));
    WAKEDB_CHECK(operation.IsWrite() ||
                 session.RunStep(step).rows.size() == query.expected_rows.size());
  }
  transaction.steps.push_back({.sql = end_sql});
  if (operation.IsWrite()) session.RunProgram(transaction);
}

}  // namespace wakedb
