#pragma once

#include <sys/resource.h>

namespace wakedb {

// Lowers the process's open file limit until its destruction.
class ScopedDescriptorLimit {
 public:
  explicit ScopedDescriptorLimit(rlim_t descriptor_count) {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit reduced_limit{descriptor_count, original_limit_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &reduced_limit);
  }
  ScopedDescriptorLimit(const ScopedDescriptorLimit&) = delete;
  ~ScopedDescriptorLimit() { setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

}  // namespace wakedb
