#include "cli/client/script_reader.h"

#include <poll.h>
#include <unistd.h>

#include "cli/client/local_file.h"

namespace wakedb {

Result<bool> ScriptReader::PollLine() { return WaitForLine(/*timeout_ms=*/0); }

Result<std::optional<std::string>> ScriptReader::ReadLine() {
  RETURN_IF_ERROR(WaitForLine(/*timeout_ms=*/-1));
  if (offset_ == buffer_.size()) return std::nullopt;
  std::string line = buffer_.substr(offset_, scan_offset_ - offset_) + '\n';
  offset_ = scan_offset_ = std::min(scan_offset_ + 1, buffer_.size());
  return line;
}

Result<bool> ScriptReader::WaitForLine(int timeout_ms) {
  while (true) {
    scan_offset_ = std::min(buffer_.find('\n', scan_offset_), buffer_.size());
    if (scan_offset_ < buffer_.size() || is_at_end_) return true;
    buffer_.erase(0, offset_);
    scan_offset_ -= std::exchange(offset_, 0);
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    const int ready_count = poll(&input, 1, timeout_ms);
    if (ready_count == 0) return false;
    std::array<char, 16 * kKiB> chunk{};
    const ssize_t size = ready_count < 0 ? -1 : read(STDIN_FILENO, chunk.data(), chunk.size());
    if (size < 0 && errno != EINTR && errno != EAGAIN) return MakeFileError("read", "stdin");
    if (size > 0) buffer_.append(chunk.data(), size);
    is_at_end_ = size == 0;
  }
}

}  // namespace wakedb
