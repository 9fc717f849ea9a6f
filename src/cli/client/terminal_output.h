#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace wakedb {

using TableRow = std::vector<std::string>;

// Keeps UTF-8 `text` from controlling the terminal.
std::string EscapeControlCharacters(std::string_view text, std::string_view preserved = "");

// Aligns UTF-8 cells in columns, with control characters escaped.
std::string FormatTable(std::vector<TableRow> rows);

// Returns text such as "1.5 GiB".
std::string FormatByteCount(uint64_t byte_count);

// Shows a transfer on stderr if that is a terminal, and erases itself when destroyed.
class ProgressBar {
 public:
  // `total_bytes` is 0 if unknown.
  ProgressBar(std::string label, uint64_t total_bytes);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void AddBytes(uint64_t byte_count);
  // For work that is not measured in bytes.
  void ShowCounts(uint64_t completed_count, uint64_t total_count);

 private:
  using Clock = std::chrono::steady_clock;

  std::string label_;
  uint64_t total_bytes_;
  uint64_t completed_bytes_ = 0;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point next_draw_time_ = start_time_;
};

}  // namespace wakedb
