#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <span>

#include "base/result.h"

namespace wakedb {

// Runs `action` after parsing if `command` was selected. An error is printed to stderr as
// "wakedb: MESSAGE", and the exit code is 75 (EX_TEMPFAIL) if it is retryable and otherwise 1.
// `action` outlives the caller, so it holds the command's options in a shared_ptr.
void SetCommandAction(CLI::App& command, std::function<Status()> action);

// CLI11's own binding would turn an empty value into an absent one.
inline CLI::Option* AddOptionalText(CLI::App& command, const char* flag,
                                    std::optional<std::string>& value, const char* description) {
  return command.add_option_function<std::string>(
      flag, [&value](const std::string& text) { value = text; }, description);
}

// Each is defined in <name>_command.cc and called from main.cc.
// Controls of the executable's allocator.
struct AllocatorHooks {
  // RealRuntimeOptions::trim_heap.
  void (*trim_heap)() = [] {};
  // Called periodically, so that the allocator trades memory for speed only far from the limit.
  void (*tune_heap)(size_t resident_bytes, size_t limit_bytes,
                    bool allows_huge_pages) = [](size_t, size_t, bool) {};
  std::span<char> (*reserve_pinned_heap)(size_t size_bytes) = [](size_t) {
    return std::span<char>();
  };
};

void AddServeCommand(CLI::App& app, AllocatorHooks allocator);
void AddTokenCommand(CLI::App& app);
void AddDevCommand(CLI::App& app);
void AddStoreCommand(CLI::App& app);
void AddDbCommand(CLI::App& app);
void AddTopCommand(CLI::App& db);
void AddBackupCommand(CLI::App& app);
void AddJobCommand(CLI::App& app);
void AddShellCommand(CLI::App& app);

}  // namespace wakedb
