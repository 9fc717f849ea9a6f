#pragma once

#include <string>

#include "base/result.h"

namespace wakedb {

// A line of a script for the shell itself. Apart from kQuit, it affects only the shell's reads and
// output.
struct DotCommand {
  enum class Kind : uint8_t { kHelp, kStatus, kTables, kSchema, kMode, kFreshness, kQuit };

  Kind kind = Kind::kHelp;
  std::string argument;
  // For kFreshness. 0 is linearizable.
  uint64_t max_staleness_ms = 0;
};

// `line` is a result of StatementSplitter::TryAppendDotCommand().
Result<DotCommand> ParseDotCommand(const std::string& line);

}  // namespace wakedb
