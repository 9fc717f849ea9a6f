#include "localstore/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/uio.h>
#include <unistd.h>

namespace wakedb {

std::unexpected<Error> MakeSystemError(std::string_view operation, std::string_view subject) {
  return MakeError(ErrorCode::kInternal, "cannot {} {}: {}", operation, subject,
                   std::generic_category().message(errno));
}

Result<File> File::Open(const std::string& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
  if (descriptor < 0) return MakeSystemError("open", path);
  return File(descriptor, path);
}

Result<File> File::LockDirectory(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(CreateDirectories(directory));
  ASSIGN_OR_RETURN(File file, Open(directory, O_RDONLY));
  if (flock(file.descriptor_, LOCK_EX | LOCK_NB) != 0) {
    return MakeError(ErrorCode::kAlreadyExists, "directory {} is in use by another process",
                     directory.string());
  }
  return file;
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

Status File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t size = pread(descriptor_, buffer.data(), buffer.size(), offset);
    if (size < 0) return MakeSystemError("read", name_);
    if (size == 0) return MakeError(ErrorCode::kCorrupt, "{} ends before offset {}", name_, offset);
    buffer = buffer.subspan(size);
    offset += size;
  }
  return {};
}

bool File::TryReadCached(uint64_t offset, std::span<char> buffer) const {
  const iovec vector = {buffer.data(), buffer.size()};
  const ssize_t size = preadv2(descriptor_, &vector, 1, offset, RWF_NOWAIT);
  // tmpfs refuses RWF_NOWAIT, although all its data is in the page cache.
  if (size < 0 && errno == EOPNOTSUPP) return ReadAt(offset, buffer).has_value();
  return size == std::ssize(buffer);
}

Result<std::string> File::ReadAll() const {
  const off_t size = lseek(descriptor_, 0, SEEK_END);
  if (size < 0) return MakeSystemError("seek in", name_);
  std::string content(size, '\0');
  RETURN_IF_ERROR(ReadAt(0, content));
  return content;
}

Status File::WriteAt(uint64_t offset, std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(descriptor_, bytes.data(), bytes.size(), offset);
    if (size < 0) return MakeSystemError("write", name_);
    bytes.remove_prefix(size);
    offset += size;
  }
  return {};
}

void File::SyncData() const {
  if (fdatasync(descriptor_) == 0) return;
  AbortOnFailedCheck(MakeSystemError("sync", name_).error().message.c_str(), __FILE__, __LINE__);
}

Status CreateDirectories(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::create_directories(directory, error)) return SyncPath(directory / "..");
  if (!error) return {};
  return MakeError(ErrorCode::kInternal, "cannot create directory {}: {}", directory.string(),
                   error.message());
}

Status SyncPath(const std::string& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  file.SyncData();
  return {};
}

Status ReplaceFile(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".tmp";
  ASSIGN_OR_RETURN(const File file, File::Open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(file.WriteAt(0, content));
  file.SyncData();
  if (rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("rename", temporary_path);
  }
  return SyncPath(path.parent_path());
}

}  // namespace wakedb
