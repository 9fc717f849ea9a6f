#include "sql/vfs.h"

#include "runtime/runtime.h"
#include "sql/scratch_file.h"
#include "sql/sqlite_hooks.h"

namespace wakedb {
namespace {

constexpr int kSectorBytes = 512;
constexpr std::chrono::milliseconds kUnixEpochAsJulianTime(210'866'760'000'000);

// SQLite allocates this structure.
struct FileHandle : sqlite3_file {
  VfsFile* file;
};

VfsFile& GetFile(sqlite3_file* handle) { return *static_cast<FileHandle*>(handle)->file; }

FileHandle& GetMainFileHandle(sqlite3* handle) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  return *static_cast<FileHandle*>(file);
}

// After a fatal error no I/O runs, so closing a connection never suspends. Yielding here covers the
// loops in which SQLite does not call the progress handler, such as count(*) and VACUUM's copy.
template <typename Function>
int RunFileOperation(Function operation) {
  ResourceGovernor& governor = *ResourceGovernor::GetCurrent();
  if (!governor.GetFatalStatus()) return SQLITE_IOERR;
  governor.YieldIfDue();
  return operation();
}

int CloseFile(sqlite3_file* handle) {
  ResourceGovernor::GetCurrent()->DestroyFile(&GetFile(handle));
  return SQLITE_OK;
}

int ReadFile(sqlite3_file* handle, void* buffer, int size, sqlite3_int64 offset) {
  return RunFileOperation(
      [&] { return GetFile(handle).ReadAt(offset, std::span(static_cast<char*>(buffer), size)); });
}

int WriteFile(sqlite3_file* handle, const void* bytes, int size, sqlite3_int64 offset) {
  return RunFileOperation([&] {
    return GetFile(handle).WriteAt(offset, std::string_view(static_cast<const char*>(bytes), size));
  });
}

int TruncateFile(sqlite3_file* handle, sqlite3_int64 size) {
  return RunFileOperation([&] { return GetFile(handle).TruncateTo(size); });
}

int GetFileSize(sqlite3_file* handle, sqlite3_int64* size) {
  *size = GetFile(handle).GetSizeBytes();
  return SQLITE_OK;
}

int CheckReservedLock(sqlite3_file*, int* is_reserved) {
  *is_reserved = 0;
  return SQLITE_OK;
}

int ControlFile(sqlite3_file* handle, int operation, void*) {
  if (operation != SQLITE_FCNTL_COMMIT_PHASETWO) return SQLITE_NOTFOUND;
  GetFile(handle).MarkCommitted();
  return SQLITE_OK;
}

int GetDeviceCharacteristics(sqlite3_file*) {
  return SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_SEQUENTIAL | SQLITE_IOCAP_POWERSAFE_OVERWRITE;
}

constexpr sqlite3_io_methods kFileMethods = {
    .iVersion = 1,
    .xClose = CloseFile,
    .xRead = ReadFile,
    .xWrite = WriteFile,
    .xTruncate = TruncateFile,
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize = GetFileSize,
    .xLock = [](sqlite3_file* handle, int level) { return GetFile(handle).AcquireLock(level); },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = CheckReservedLock,
    .xFileControl = ControlFile,
    .xSectorSize = [](sqlite3_file*) { return kSectorBytes; },
    .xDeviceCharacteristics = GetDeviceCharacteristics,
};

int OpenFile(sqlite3_vfs*, const char*, sqlite3_file* handle, int flags, int* output_flags) {
  ResourceGovernor& governor = *ResourceGovernor::GetCurrent();
  VfsFile*& file = static_cast<FileHandle*>(handle)->file;
  if ((flags & SQLITE_OPEN_MAIN_DB) != 0) {
    file = governor.AddFile(std::make_unique<SnapshotFile>(governor));
  } else {
    file = governor.AddFile(std::make_unique<ScratchFile>(governor));
  }
  handle->pMethods = &kFileMethods;
  if (output_flags != nullptr) *output_flags = flags;
  return SQLITE_OK;
}

// A journal disappears when it is closed, so there is never a hot journal or a WAL file.
int CheckAccess(sqlite3_vfs*, const char*, int, int* exists) {
  *exists = 0;
  return SQLITE_OK;
}

int GetFullPath(sqlite3_vfs*, const char* name, int size, char* output) {
  sqlite3_snprintf(size, output, "%s", name);
  return SQLITE_OK;
}

int GetJulianTime(sqlite3_vfs*, sqlite3_int64* milliseconds) {
  *milliseconds = (GetWallTime().time_since_epoch() + kUnixEpochAsJulianTime) / 1ms;
  return SQLITE_OK;
}

constinit sqlite3_vfs vfs = {
    .iVersion = 2,
    .szOsFile = sizeof(FileHandle),
    .mxPathname = 64,
    .zName = "wakedb",
    .xOpen = OpenFile,
    .xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_OK; },
    .xAccess = CheckAccess,
    .xFullPathname = GetFullPath,
    .xCurrentTimeInt64 = GetJulianTime,
};

// Runs before main(), because sqlite3_config() must precede every other use of SQLite.
const bool kIsSqliteConfigured =
    InstallSqliteHooks() && sqlite3_vfs_register(&vfs, /*makeDflt=*/0) == SQLITE_OK;

}  // namespace

SqlResult<SqliteHandle> OpenVfsHandle() {
  WAKEDB_CHECK(kIsSqliteConfigured);
  constexpr int kFlags =
      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_PRIVATECACHE;
  sqlite3* raw_handle = nullptr;
  const int code = sqlite3_open_v2("main", &raw_handle, kFlags, vfs.zName);
  SqliteHandle handle(raw_handle);
  if (code != SQLITE_OK) return GetLastSqlError(raw_handle);
  return handle;
}

SnapshotFile& GetSnapshotFile(sqlite3* handle) {
  return static_cast<SnapshotFile&>(*GetMainFileHandle(handle).file);
}

void ReplaceMainFile(sqlite3* handle, std::unique_ptr<VfsFile> file) {
  ResourceGovernor& governor = *ResourceGovernor::GetCurrent();
  governor.DestroyFile(
      std::exchange(GetMainFileHandle(handle).file, governor.AddFile(std::move(file))));
}

}  // namespace wakedb
