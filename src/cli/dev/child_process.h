#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"

namespace wakedb {

// A child that is killed when this object is destroyed or the spawning thread dies. It has its own
// process group, so a terminal's Ctrl-C reaches only the parent.
class ChildProcess {
 public:
  // `argv[0]` is a path. Appends the child's stdout and stderr to `log_path`.
  static Result<std::unique_ptr<ChildProcess>> Spawn(const std::vector<std::string>& argv,
                                                     const std::filesystem::path& log_path);

  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t GetPid() const { return pid_; }
  // Absent while the child runs. As in a shell, death by a signal is 128 plus its number.
  std::optional<int> PollExitCode();
  void SendSignal(int signal_number);

 private:
  const pid_t pid_;
  std::optional<int> exit_code_;
};

}  // namespace wakedb
