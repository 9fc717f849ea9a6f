#pragma once

// Internal to runtime/real.

#include <functional>
#include <memory>
#include <span>

#include "runtime/real/poller.h"

struct io_uring;  // NOLINT(readability-identifier-naming): liburing declares it.

namespace wakedb {

// One worker's io_uring for file reads. Only that worker uses it.
class ReadRing {
 public:
  // Gets the number of bytes read, or a negative error number. It must not suspend.
  using CompletionHandler = std::move_only_function<void(int result)>;

  // Returns null if the kernel or a container refuses io_uring.
  static std::shared_ptr<ReadRing> CreateRing();
  ReadRing();
  ~ReadRing();

  // `descriptor` and `buffer` must stay valid until `handle_completion` runs.
  void StartRead(int descriptor, uint64_t offset, std::span<char> buffer,
                 CompletionHandler handle_completion);
  // Submits the started reads, and runs the handlers of the finished ones. A fiber of the ring also
  // does.
  void HandleCompletions();

 private:
  const std::unique_ptr<io_uring> ring_;
  PolledDescriptor descriptor_;
};

}  // namespace wakedb
