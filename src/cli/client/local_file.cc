#include "cli/client/local_file.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>

namespace wakedb {
namespace {

std::atomic<const char*> path_to_remove_on_signal = "";

void RemovePartialFile(int signal_number) {
  unlink(path_to_remove_on_signal);
  std::ignore = signal(signal_number, SIG_DFL);
  std::ignore = raise(signal_number);
}

Status CheckDestination(const std::filesystem::path& path, bool overwrites) {
  std::error_code error;  // Creating the file reports an unusable directory.
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
  if (path == "-" || (exists(status) && !is_regular_file(status))) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a regular file", path.string());
  }
  if (!exists(status)) return {};
  if (!overwrites) {
    return MakeError(ErrorCode::kAlreadyExists, "{} exists: give --force to replace it",
                     path.string());
  }
  return {};
}

}  // namespace

std::unexpected<Error> MakeFileError(std::string_view operation, const std::string& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot {} {}: {}", operation, path,
                   std::strerror(errno));
}

Result<StdioFile> CreateTemporaryFile() {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "wakedb-import-XXXXXX";
  if (error) return MakeError(ErrorCode::kInvalidArgument, "TMPDIR: {}", error.message());
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) return MakeFileError("create", path);
  unlink(path.c_str());
  return StdioFile(fdopen(descriptor, "w+"));
}

bool HasFile(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

Status WriteStandardOutput(std::string_view text) {
  if (fwrite(text.data(), 1, text.size(), stdout) == text.size() && fflush(stdout) == 0) return {};
  return MakeFileError("write", "stdout");
}

Status WriteFileAtomically(const std::filesystem::path& path, bool overwrites,
                           const std::function<Status(const ByteSink&)>& produce) {
  RETURN_IF_ERROR(CheckDestination(path, overwrites));
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    // An ignored signal, as under nohup, stays ignored.
    if (signal(signal_number, RemovePartialFile) == SIG_IGN)
      std::ignore = signal(signal_number, SIG_IGN);
  }
  std::string partial_path = path.string() + ".partial-XXXXXX";
  const int descriptor = mkstemp(partial_path.data());
  if (descriptor < 0) return MakeFileError("create", path);
  path_to_remove_on_signal = partial_path.c_str();
  const absl::Cleanup remove_partial_file = [&] {
    unlink(partial_path.c_str());
    path_to_remove_on_signal = "";
  };
  const StdioFile file(fdopen(descriptor, "w"));
  RETURN_IF_ERROR(produce([&](std::string_view bytes) -> Status {
    if (fwrite(bytes.data(), 1, bytes.size(), file.get()) == bytes.size()) return {};
    return MakeFileError("write", path);
  }));
  if (fflush(file.get()) != 0 || fsync(descriptor) != 0) return MakeFileError("write", path);
  RETURN_IF_ERROR(CheckDestination(path, overwrites));
  if (rename(partial_path.c_str(), path.c_str()) != 0) return MakeFileError("create", path);
  return {};
}

}  // namespace wakedb
