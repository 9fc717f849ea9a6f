#include "cli/commands.h"

#include <sysexits.h>

namespace wakedb {

void SetCommandAction(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    const Status status = action();
    if (status) return;
    fmt::print(stderr, "wakedb: {}\n", status.error().message);
    throw CLI::RuntimeError(IsRetryable(status.error().code) ? EX_TEMPFAIL : EXIT_FAILURE);
  });
}

}  // namespace wakedb
