#pragma once

#include <cstdio>
#include <filesystem>

#include "base/bytes.h"

namespace wakedb {

struct StdioFileCloser {
  void operator()(FILE* file) const { std::ignore = fclose(file); }
};
using StdioFile = std::unique_ptr<FILE, StdioFileCloser>;

// Returns "cannot OPERATION PATH: " and the description of errno.
std::unexpected<Error> MakeFileError(std::string_view operation, const std::string& path);

// An unnamed file in TMPDIR, for reading and writing.
Result<StdioFile> CreateTemporaryFile();

bool HasFile(const std::string& path);

// Also flushes, so that a full disk or closed pipe is an error.
Status WriteStandardOutput(std::string_view text);

// Creates `path` from the bytes that `produce` gives its sink. The file appears only once it is
// complete and synced. After an error, SIGINT, SIGTERM or SIGHUP, the directory is as before.
Status WriteFileAtomically(const std::filesystem::path& path, bool overwrites,
                           const std::function<Status(const ByteSink&)>& produce);

}  // namespace wakedb
