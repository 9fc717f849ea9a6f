#include "bench/core/fleet.h"

#include <spdlog/spdlog.h>

#include "bench/core/arrivals.h"
#include "runtime/runtime.h"

namespace wakedb::bench {

Result<std::unique_ptr<Dataset>> ReadDataset(Cluster& cluster, const std::string& source) {
  ASSIGN_OR_RETURN(const std::vector<Row> rows, cluster.FetchRows(source, kSelectSpecSql));
  ASSIGN_OR_RETURN(const DatasetSpec spec, ParseSpecRows(rows));
  return CreateDataset(spec);
}

Result<std::unique_ptr<Dataset>> PrepareSource(Cluster& cluster, const std::string& source,
                                               const std::string& dataset_file) {
  if (!dataset_file.empty() &&
      cluster.FetchStatusField(source, "size_bytes").HasError(ErrorCode::kNotFound)) {
    spdlog::info("importing file={:?} database={:?}", dataset_file, source);
    RETURN_IF_ERROR(cluster.ImportDatabase(source, dataset_file));
  }
  ASSIGN_OR_RETURN(auto dataset, ReadDataset(cluster, source));
  RETURN_IF_ERROR(cluster.SleepDatabase(source));
  return dataset;
}

Result<Fleet> Fleet::CreateForks(Cluster& cluster, std::span<const std::string> sources,
                                 size_t count) {
  const std::string prefix = fmt::format("bench-{:012x}-", GenerateRandom() >> 16);
  spdlog::info("forking source={:?} count={} prefix={}", sources.front(), count, prefix);
  Fleet fleet;
  fleet.cluster_ = &cluster;
  for (size_t index = 0; index < count; ++index) {
    fleet.names_.push_back(prefix + std::to_string(index));
  }
  RETURN_IF_ERROR(RunOnAllWorkers(count, [&](size_t index) {
    return cluster.ForkDatabase(fleet.GetName(index), sources[index % sources.size()]);
  }));
  return fleet;
}

Status Fleet::SleepDatabases() const {
  return RunOnAllWorkers(GetSize(),
                         [&](size_t index) { return cluster_->SleepDatabase(names_[index]); });
}

Status Fleet::DeleteDatabases() const {
  return RunOnAllWorkers(GetSize(),
                         [&](size_t index) { return cluster_->DeleteDatabase(names_[index]); });
}

}  // namespace wakedb::bench
