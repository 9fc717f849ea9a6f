#include "cli/client/terminal_output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace wakedb {
namespace {

// A longer cell is printed in full, but does not widen its column further.
constexpr size_t kMaxColumnWidth = 80;

// fmt pads by display width, so the length of its padding gives that width.
size_t GetDisplayWidth(std::string_view text) {
  return kMaxColumnWidth - (fmt::formatted_size("{:{}}", text, kMaxColumnWidth) - text.size());
}

void ReplaceStatusLine(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r{}\x1b[K", text);
}

// Returns nothing if `total` is 0.
std::string FormatBar(uint64_t completed, uint64_t total) {
  if (total == 0) return {};
  const uint64_t percent = std::min<uint64_t>(100, 100 * completed / total);
  return fmt::format(" [{:25}] {:3}%", std::string(percent / 4, '#'), percent);
}

}  // namespace

std::string EscapeControlCharacters(std::string_view text, std::string_view preserved) {
  std::string escaped;
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<uint8_t>(text[index]);
    if (preserved.contains(text[index])) {
      escaped += text[index];
      continue;
    }
    if (byte == '\n') {
      escaped += "\\n";
    } else if (byte < 0x20 || byte == 0x7f) {
      escaped += fmt::format("\\x{:02x}", byte);
    } else if (byte == 0xc2 && index + 1 < text.size() &&
               static_cast<uint8_t>(text[index + 1]) < 0xa0) {  // U+0080 to U+009F.
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[++index]));
    } else {
      escaped += text[index];
    }
  }
  return escaped;
}

std::string FormatTable(std::vector<TableRow> rows) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      row[index] = EscapeControlCharacters(row[index]);
      widths[index] = std::max(widths[index], GetDisplayWidth(row[index]));
    }
  }
  std::string table;
  for (const TableRow& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      table += fmt::format("{:{}}", row[index], index + 1 < row.size() ? widths[index] + 2 : 0);
    }
    table += '\n';
  }
  return table;
}

std::string FormatByteCount(uint64_t byte_count) {
  if (byte_count < 1024) return fmt::format("{} B", byte_count);
  double value = static_cast<double>(byte_count) / 1024;
  const char* prefix = "KMGTPE";
  for (; value >= 1024; ++prefix) value /= 1024;
  return fmt::format("{:.1f} {}iB", value, *prefix);
}

ProgressBar::ProgressBar(std::string label, uint64_t total_bytes)
    : label_(std::move(label)), total_bytes_(total_bytes) {
  ReplaceStatusLine(label_ + "...");
}

ProgressBar::~ProgressBar() { ReplaceStatusLine(""); }

void ProgressBar::ShowCounts(uint64_t completed_count, uint64_t total_count) {
  ReplaceStatusLine(fmt::format("{}{}  {} of {}", label_, FormatBar(completed_count, total_count),
                                completed_count, total_count));
}

void ProgressBar::AddBytes(uint64_t byte_count) {
  completed_bytes_ += byte_count;
  const Clock::time_point now = Clock::now();
  if (now <= next_draw_time_) return;
  next_draw_time_ = now + 100ms;
  const std::string bar = FormatBar(completed_bytes_, total_bytes_);
  const double rate = static_cast<double>(completed_bytes_) / ToSeconds(now - start_time_);
  ReplaceStatusLine(fmt::format("{}{}  {}  {}/s", label_, bar, FormatByteCount(completed_bytes_),
                                FormatByteCount(static_cast<uint64_t>(rate))));
}

}  // namespace wakedb
