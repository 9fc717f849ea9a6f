#pragma once

#include <string>

#include "base/result.h"

namespace wakedb {

struct LoggingOptions {
  // "text" or "json".
  std::string format = "text";
  std::string level = "info";
};

// Sends spdlog's messages to stderr, one line each.
Status ConfigureLogging(const LoggingOptions& options);

// Both take a message of the form `event key=value key="quoted value"` and return one line. The
// JSON line has a string field for each key.
std::string FormatTextLogLine(std::string_view time, std::string_view level,
                              std::string_view message);
std::string FormatJsonLogLine(std::string_view time, std::string_view level,
                              std::string_view message);

}  // namespace wakedb
