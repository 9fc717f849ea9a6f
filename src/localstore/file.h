#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"

namespace wakedb {

// Returns kInternal with the text of errno.
std::unexpected<Error> MakeSystemError(std::string_view operation, std::string_view subject);

// Owns a file descriptor. Calls block the thread.
class File {
 public:
  // `flags` are those of open(2).
  static Result<File> Open(const std::string& path, int flags);
  // Creates `directory` if it is missing and locks it until the result is destroyed.
  static Result<File> LockDirectory(const std::filesystem::path& directory);

  // `name` is for error messages.
  File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {}
  File(File&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), name_(std::move(other.name_)) {}
  ~File();

  int GetDescriptor() const { return descriptor_; }
  Status ReadAt(uint64_t offset, std::span<char> buffer) const;
  // Does not block: returns false unless all the bytes are in the page cache.
  bool TryReadCached(uint64_t offset, std::span<char> buffer) const;
  Result<std::string> ReadAll() const;
  Status WriteAt(uint64_t offset, std::string_view bytes) const;
  // Aborts on failure, because the kernel may have dropped the dirty pages of any writer.
  void SyncData() const;

 private:
  int descriptor_;
  std::string name_;
};

Status CreateDirectories(const std::filesystem::path& directory);

// Makes a file's data, or a directory's entries, durable.
Status SyncPath(const std::string& path);

// Atomic and durable.
Status ReplaceFile(const std::filesystem::path& path, std::string_view content);

}  // namespace wakedb
