#include "bench/cold/tracing_vfs.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>

namespace wakedb::bench {
namespace {

struct Handle : sqlite3_file {
  TracingVfs* owner;
};

TracingVfs& GetOwner(sqlite3_file* file) { return *static_cast<Handle*>(file)->owner; }

}  // namespace

TracingVfs::TracingVfs(int64_t page_size)
    : page_size_(page_size),
      name_(fmt::format("tracing-{}", static_cast<void*>(this))),
      vfs_(*sqlite3_vfs_find("unix")) {
  vfs_.zName = name_.c_str();
  vfs_.pAppData = this;
  vfs_.xOpen = OpenHandle;
  sqlite3_vfs_register(&vfs_, /*makeDflt=*/0);
}

TracingVfs::~TracingVfs() { sqlite3_vfs_unregister(&vfs_); }

Result<SqliteFile> TracingVfs::OpenFile(const std::string& path) {
  ASSIGN_OR_RETURN(SqliteFile file, SqliteFile::OpenFile(path, name_.c_str()));
  RETURN_IF_ERROR(file.ExecuteScript("PRAGMA journal_mode = MEMORY"));
  return file;
}

int TracingVfs::OpenHandle(sqlite3_vfs* vfs, const char* path, sqlite3_file* file, int flags,
                           int* output_flags) {
  static constexpr sqlite3_io_methods kMethods = {
      .iVersion = 1,
      .xClose =
          [](sqlite3_file* file) {
            close(GetOwner(file).descriptor_);
            return SQLITE_OK;
          },
      .xRead = [](sqlite3_file* file, void* buffer, int size,
                  sqlite3_int64 offset) { return GetOwner(file).ReadBytes(buffer, size, offset); },
      .xWrite = [](sqlite3_file* file, const void* buffer, int size,
                   sqlite3_int64 offset) { return GetOwner(file).WritePage(buffer, size, offset); },
      .xTruncate =
          [](sqlite3_file* file, sqlite3_int64 size) {
            GetOwner(file).file_size_ = size;
            return SQLITE_OK;
          },
      .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
      .xFileSize =
          [](sqlite3_file* file, sqlite3_int64* size) {
            *size = GetOwner(file).file_size_;
            return SQLITE_OK;
          },
      .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
      .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
      .xCheckReservedLock =
          [](sqlite3_file*, int* is_locked) {
            *is_locked = 0;
            return SQLITE_OK;
          },
      .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
      .xSectorSize = [](sqlite3_file*) { return 512; },
      .xDeviceCharacteristics = [](sqlite3_file*) { return 0; },
  };
  if (!(flags & SQLITE_OPEN_MAIN_DB)) {
    sqlite3_vfs* system_vfs = sqlite3_vfs_find("unix");
    return system_vfs->xOpen(system_vfs, path, file, flags, output_flags);
  }
  auto& owner = *static_cast<TracingVfs*>(vfs->pAppData);
  file->pMethods = nullptr;
  owner.descriptor_ = open(path, O_RDONLY | O_CLOEXEC);
  if (owner.descriptor_ < 0) return SQLITE_CANTOPEN;
  owner.file_size_ = lseek(owner.descriptor_, 0, SEEK_END);
  *static_cast<Handle*>(file) = {{&kMethods}, &owner};
  if (output_flags) *output_flags = flags;
  return SQLITE_OK;
}

int TracingVfs::ReadBytes(void* buffer, int size, int64_t offset) {
  if (const auto page = written_pages_.find(offset / page_size_); page != written_pages_.end()) {
    page->second.copy(static_cast<char*>(buffer), size, offset % page_size_);
    return SQLITE_OK;
  }
  const ssize_t read_size = pread(descriptor_, buffer, size, offset);
  if (read_size < 0) return SQLITE_IOERR_READ;
  if (read_size < size) {
    std::memset(static_cast<char*>(buffer) + read_size, 0, size - read_size);
    return SQLITE_IOERR_SHORT_READ;
  }
  read_pages_.push_back(offset / page_size_ + 1);
  return SQLITE_OK;
}

int TracingVfs::WritePage(const void* buffer, int size, int64_t offset) {
  if (size != page_size_) return SQLITE_IOERR_WRITE;
  written_pages_[offset / page_size_].assign(static_cast<const char*>(buffer), size);
  file_size_ = std::max(file_size_, offset + size);
  ++write_count_;
  return SQLITE_OK;
}

}  // namespace wakedb::bench
