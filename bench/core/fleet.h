#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/core/cluster.h"
#include "bench/dataset/dataset.h"

namespace wakedb::bench {

// Returns the dataset in the database `source`, which is first imported from `dataset_file` if it
// does not exist. Leaves it asleep.
Result<std::unique_ptr<Dataset>> PrepareSource(Cluster& cluster, const std::string& source,
                                               const std::string& dataset_file);

// Forks of one database, with names that no other run uses.
class Fleet {
 public:
  static Result<Fleet> CreateForks(Cluster& cluster, const std::string& source, size_t count);

  size_t GetSize() const { return names_.size(); }
  const std::string& GetName(size_t index) const { return names_[index]; }

  Status SleepDatabases() const;
  Status DeleteDatabases() const;

 private:
  Cluster* cluster_ = nullptr;
  std::vector<std::string> names_;
};

}  // namespace wakedb::bench
