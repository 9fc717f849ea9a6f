#include "cli/commands.h"

#include <sysexits.h>

namespace wakedb {

void SetCommandAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    Status status;
    try {
      status = action();
    } catch (const std::filesystem::filesystem_error& error) {  // Such as a missing TMPDIR.
      status = MakeError(ErrorCode::kInvalidArgument, "{}", error.what());
    }
    if (status) return;
    fmt::print(stderr, "wakedb: {}\n", status.error().message);
    throw CLI::RuntimeError(IsRetryable(status.error().code) ? EX_TEMPFAIL : EXIT_FAILURE);
  });
}

}  // namespace wakedb
