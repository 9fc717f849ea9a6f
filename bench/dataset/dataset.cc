#include "bench/dataset/dataset.h"

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

// Increment it when any generated row changes, so that an old file is refused instead of being
// reported as wrong answers.
constexpr int64_t kDatasetVersion = 1;

constexpr std::pair<const char*, decltype(&CreateShopDataset)> kSchemas[] = {
    {"shop", CreateShopDataset},         {"uuid", CreateUuidDataset},
    {"wide", CreateWideDataset},         {"documents", CreateDocumentsDataset},
    {"chat", CreateChatDataset},         {"helpdesk", CreateHelpdeskDataset},
    {"metering", CreateMeteringDataset},
};

}  // namespace

Operation Dataset::BuildOperation(OperationKind kind, uint64_t key, uint64_t nonce) const {
  Operation read;
  switch (kind) {
    case OperationKind::kIndexLookup:
      read.queries.push_back(BuildIndexLookup(key));
      break;
    case OperationKind::kPrimaryKeyLookup:
      read.queries.push_back(BuildPrimaryKeyLookup(key));
      break;
    case OperationKind::kList:
      read.queries.push_back(BuildList(key));
      break;
    case OperationKind::kJoin:
      read.queries.push_back(BuildJoin(key));
      break;
    case OperationKind::kRange:
      read.queries.push_back(BuildRange(key));
      break;
    case OperationKind::kPageLoad:
      read.queries = BuildPageLoad(key);
      break;
    case OperationKind::kInsert:
      return BuildInsert(key, HashNumber(~key, nonce));
    case OperationKind::kPointUpdate:
      return BuildPointUpdate(key, HashNumber(~key, nonce));
  }
  return read;
}

std::vector<std::string> ListSchemaNames() {
  std::vector<std::string> names;
  for (const auto& [name, create] : kSchemas) names.emplace_back(name);
  return names;
}

Result<std::unique_ptr<Dataset>> CreateDataset(const DatasetSpec& spec) {
  if (spec.scale < 1) {
    return MakeError(ErrorCode::kInvalidArgument, "dataset scale {} is below 1", spec.scale);
  }
  for (const auto& [name, create] : kSchemas) {
    if (spec.schema == name) return create(spec.seed, spec.scale);
  }
  return MakeError(ErrorCode::kInvalidArgument, "unknown dataset schema '{}'", spec.schema);
}

std::string FormatSpecSql(const DatasetSpec& spec) {
  return fmt::format(
      "CREATE TABLE bench_dataset AS SELECT {} AS version, '{}' AS schema, {} AS seed, {} AS scale",
      kDatasetVersion, spec.schema, static_cast<int64_t>(spec.seed), spec.scale);
}

Result<DatasetSpec> ParseSpecRows(const std::vector<Row>& rows) {
  if (rows.size() == 1 && rows[0].size() == 4 && rows[0][0] == Value(kDatasetVersion)) {
    const auto* schema = std::get_if<std::string>(&rows[0][1]);
    const auto* seed = std::get_if<int64_t>(&rows[0][2]);
    const auto* scale = std::get_if<int64_t>(&rows[0][3]);
    if (schema && seed && scale) return DatasetSpec{*schema, static_cast<uint64_t>(*seed), *scale};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "table bench_dataset does not describe a version {} dataset: generate it again",
                   kDatasetVersion);
}

}  // namespace wakedb::bench
