#include "runtime/real/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <fstream>

#include "base/bytes.h"
#include "base/result.h"

namespace wakedb {

size_t ReadProcessResidentBytes() {
  // It stays open, because an overloaded process may have no descriptor left.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  char text[128] = {};
  WAKEDB_CHECK(pread(descriptor, text, sizeof(text) - 1, 0) > 0 && "cannot read /proc/self/statm");
  return std::strtoull(std::strchr(text, ' '), nullptr, 10) * getpagesize();
}

size_t ReadUnusedMachineMemoryBytes() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word;) {
    if (size_t size_kib = 0; word == "MemAvailable:" && file >> size_kib) return size_kib * kKiB;
  }
  return 0;
}

size_t ReadAvailableMemoryBytes(const std::filesystem::path& root) {
  size_t available_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH.
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::/");
    if (!is_version_2 && !line.contains(":memory:/")) continue;
    const auto mount = root / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/memory");
    for (std::filesystem::path group = line.substr(line.find('/') + 1);;
         group = group.parent_path()) {
      std::ifstream file(mount / group / (is_version_2 ? "memory.max" : "memory.limit_in_bytes"));
      if (size_t limit_bytes = 0; file >> limit_bytes)
        available_bytes = std::min(available_bytes, limit_bytes);
      if (!group.has_relative_path()) break;
    }
  }
  return available_bytes;
}

}  // namespace wakedb
