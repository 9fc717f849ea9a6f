#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/result.h"

namespace wakedb {

// A new directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { WAKEDB_CHECK(mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::filesystem::path GetPath() const { return path_; }

 private:
  std::string path_ = std::filesystem::temp_directory_path() / "wakedb-test-XXXXXX";
};

}  // namespace wakedb
