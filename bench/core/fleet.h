#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "bench/core/cluster.h"
#include "bench/dataset/dataset.h"

namespace wakedb::bench {

Result<std::unique_ptr<Dataset>> ReadDataset(Cluster& cluster, const std::string& source);

// Returns the dataset in the database `source`, which is first imported from `dataset_file` if it
// does not exist. Leaves it asleep.
Result<std::unique_ptr<Dataset>> PrepareSource(Cluster& cluster, const std::string& source,
                                               const std::string& dataset_file);

// Forks with names that no other run uses.
class Fleet {
 public:
  // Database `index` is a fork of `sources[index % sources.size()]`.
  static Result<Fleet> CreateForks(Cluster& cluster, std::span<const std::string> sources,
                                   size_t count);
  static Result<Fleet> CreateForks(Cluster& cluster, const std::string& source, size_t count) {
    return CreateForks(cluster, std::span(&source, 1), count);
  }

  size_t GetSize() const { return names_.size(); }
  std::span<const std::string> GetNames() const { return names_; }
  const std::string& GetName(size_t index) const { return names_[index]; }

  Status SleepDatabases() const;
  Status DeleteDatabases() const;

 private:
  Cluster* cluster_ = nullptr;
  std::vector<std::string> names_;
};

}  // namespace wakedb::bench
