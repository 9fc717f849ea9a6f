#include "sql/script/dot_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace wakedb {

Result<DotCommand> ParseDotCommand(const std::string& line) {
  using enum DotCommand::Kind;
  if (line.contains('\r'))
    return MakeError(ErrorCode::kInvalidArgument, "a dot command must end with LF or CRLF");
  std::pair<std::string, std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 1));
  auto& [name, argument] = words;
  absl::StripAsciiWhitespace(&argument);
  if (line == ".help") return DotCommand{kHelp};
  if (line == ".status") return DotCommand{kStatus};
  if (line == ".quit" || line == ".exit") return DotCommand{kQuit};
  if (name == ".tables") return DotCommand{kTables, argument};
  if (name == ".schema") return DotCommand{kSchema, argument};
  if (name == ".mode" && (argument == "table" || argument == "json"))
    return DotCommand{kMode, argument};
  if (uint64_t bound = 0;
      name == ".freshness" && (argument == "linearizable" || absl::SimpleAtoi(argument, &bound))) {
    return DotCommand{kFreshness, argument, bound};
  }
  return MakeError(ErrorCode::kInvalidArgument, "unknown command or argument {:?}: see .help",
                   line);
}

}  // namespace wakedb
