#include "cli/logging.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "runtime/time_slicer.h"
#include "server/json_writer.h"
#include "server/text.h"

namespace wakedb {
namespace {

class LineFormatter final : public spdlog::formatter {
 public:
  explicit LineFormatter(bool is_json) : is_json_(is_json) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const std::string time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(record.time),
                                              absl::UTCTimeZone());
    const spdlog::string_view_t level = spdlog::level::to_string_view(record.level);
    output.append((is_json_ ? FormatJsonLogLine : FormatTextLogLine)(
        time, {level.data(), level.size()}, {record.payload.data(), record.payload.size()}));
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<LineFormatter>(is_json_);
  }

 private:
  const bool is_json_;
};

// Removes and returns the text before the next ` key=` that is outside quotes.
std::string ConsumeValue(std::string_view& text) {
  size_t size = 0;
  for (bool is_quoted = false; size < text.size(); ++size) {
    if (text[size] == '\\' && size + 1 < text.size()) {
      ++size;
    } else if (text[size] == '"') {
      is_quoted = !is_quoted;
    } else if (text[size] == ' ' && !is_quoted) {
      const size_t key_end =
          text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_", size + 1);
      if (key_end != text.npos && key_end > size + 1 && text[key_end] == '=') break;
    }
  }
  const std::string_view value = text.substr(0, size);
  text.remove_prefix(std::min(size + 1, text.size()));
  std::string unquoted;
  if (size >= 2 && value.starts_with('"') && value.ends_with('"') &&
      absl::CUnescape(ToAbslView(value.substr(1, size - 2)), &unquoted)) {
    return unquoted;
  }
  return std::string(value);
}

}  // namespace

Status ConfigureLogging(const LoggingOptions& options) {
  const spdlog::level::level_enum level = spdlog::level::from_str(options.level);
  if (level == spdlog::level::off && options.level != "off") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "log_level must be debug, info, warning, error or off, got {}",
                     QuoteExcerpt(options.level));
  }
  if (options.format != "text" && options.format != "json") {
    return MakeError(ErrorCode::kInvalidArgument, "log_format must be text or json, got {}",
                     QuoteExcerpt(options.format));
  }
  auto logger =
      std::make_shared<spdlog::logger>("wakedb", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::make_unique<LineFormatter>(options.format == "json"));
  logger->set_level(level);
  spdlog::set_default_logger(std::move(logger));
  return {};
}

std::string FormatTextLogLine(std::string_view time, std::string_view level,
                              std::string_view message) {
  std::string line = fmt::format("{} {} ", time, level);
  for (const char byte : message) {
    line += absl::ascii_iscntrl(byte) ? absl::CEscape({&byte, 1}) : std::string(1, byte);
  }
  return line + '\n';
}

std::string FormatJsonLogLine(std::string_view time, std::string_view level,
                              std::string_view message) {
  std::string line = fmt::format(R"({{"time":"{}","level":"{}","event":)", time, level);
  // A longer value would suspend the fiber while it holds the logger's mutex.
  const auto append_value = [&] {
    AppendJsonString(line, ConsumeValue(message).substr(0, kTextSliceBytes));
  };
  append_value();
  while (!message.empty()) {
    const size_t key_size = message.find('=');
    line += fmt::format(R"(,"{}":)", message.substr(0, key_size));
    message.remove_prefix(key_size + 1);
    append_value();
  }
  return line + "}\n";
}

}  // namespace wakedb
