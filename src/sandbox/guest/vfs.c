// The only VFS. It forwards to the host, and has no access to paths.

#include "guest.h"

enum { kSectorBytes = 512 };
static const int64_t kUnixEpochAsJulianMilliseconds = 210866760000000;

typedef struct {
  sqlite3_file base;
  uint32_t number;
} HostFile;

static int64_t CallFile(enum HostCall call, sqlite3_file* file, const void* address, int size_bytes,
                        int64_t offset) {
  return CallHost(call, ((HostFile*)file)->number, (uintptr_t)address, size_bytes, offset);
}

static int CloseFile(sqlite3_file* file) { return (int)CallFile(kHostCloseFile, file, NULL, 0, 0); }

static int ReadFile(sqlite3_file* file, void* buffer, int size_bytes, sqlite3_int64 offset) {
  const Btree* const tree = database == NULL ? NULL : database->aDb[0].pBt;
  if (tree != NULL) shared_state.usable_page_bytes = tree->pBt->usableSize;
  shared_state.is_compiling = tree == NULL || database->pParse != NULL || database->init.busy;
  const int code = (int)CallFile(kHostReadFile, file, buffer, size_bytes, offset);
  if (IsSpeculating() && ((HostFile*)file)->number == kMainFile)
    RecordSpeculativeRead(offset, code);
  return code;
}

static int WriteFile(sqlite3_file* file, const void* bytes, int size_bytes, sqlite3_int64 offset) {
  return (int)CallFile(kHostWriteFile, file, bytes, size_bytes, offset);
}

static int TruncateFile(sqlite3_file* file, sqlite3_int64 size_bytes) {
  return (int)CallFile(kHostTruncateFile, file, NULL, 0, size_bytes);
}

static bool IsPinnedSnapshot(const sqlite3_file* file) {
  return ((const HostFile*)file)->number == kMainFile && shared_state.snapshot_bytes != 0;
}

static int GetFileSize(sqlite3_file* file, sqlite3_int64* size_bytes) {
  *size_bytes = IsPinnedSnapshot(file) ? (int64_t)shared_state.snapshot_bytes
                                       : CallFile(kHostGetFileSize, file, NULL, 0, 0);
  return SQLITE_OK;
}

static int LockFile(sqlite3_file* file, int level) {
  if (level == SQLITE_LOCK_SHARED && IsPinnedSnapshot(file)) return SQLITE_OK;
  return (int)CallHost(kHostLockFile, ((HostFile*)file)->number, level, 0, 0);
}

static int IgnoreOperation(sqlite3_file*, int) { return SQLITE_OK; }

static int CheckReservedLock(sqlite3_file*, int* is_reserved) {
  *is_reserved = 0;
  return SQLITE_OK;
}

static int ControlFile(sqlite3_file* file, int operation, void*) {
  if (operation != SQLITE_FCNTL_COMMIT_PHASETWO) return SQLITE_NOTFOUND;
  return (int)CallFile(kHostCommitFile, file, NULL, 0, 0);
}

static int GetSectorSize(sqlite3_file*) { return kSectorBytes; }

static int GetDeviceCharacteristics(sqlite3_file*) {
  return SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_SEQUENTIAL | SQLITE_IOCAP_POWERSAFE_OVERWRITE;
}

static const sqlite3_io_methods kFileMethods = {
    .iVersion = 1,
    .xClose = CloseFile,
    .xRead = ReadFile,
    .xWrite = WriteFile,
    .xTruncate = TruncateFile,
    .xSync = IgnoreOperation,
    .xFileSize = GetFileSize,
    .xLock = LockFile,
    .xUnlock = IgnoreOperation,
    .xCheckReservedLock = CheckReservedLock,
    .xFileControl = ControlFile,
    .xSectorSize = GetSectorSize,
    .xDeviceCharacteristics = GetDeviceCharacteristics,
};

static int OpenFile(sqlite3_vfs*, const char*, sqlite3_file* file, int flags, int* output_flags) {
  const bool is_main = (flags & SQLITE_OPEN_MAIN_DB) != 0;
  const uint32_t number = is_main ? kMainFile : CallHost(kHostOpenScratchFile, 0, 0, 0, 0);
  if (!is_main && number == kMainFile) return SQLITE_CANTOPEN;
  *(HostFile*)file = (HostFile){{&kFileMethods}, number};
  if (output_flags != NULL) *output_flags = flags;
  return SQLITE_OK;
}

static int DeleteFile(sqlite3_vfs*, const char*, int) { return SQLITE_OK; }

// A journal disappears when it is closed, so there is never a hot journal or a WAL file.
static int CheckAccess(sqlite3_vfs*, const char*, int, int* exists) {
  *exists = 0;
  return SQLITE_OK;
}

static int GetFullPath(sqlite3_vfs*, const char* name, int size_bytes, char* output) {
  sqlite3_snprintf(size_bytes, output, "%s", name);
  return SQLITE_OK;
}

// Seeds SQLite's generator. A clone inherits its state, so speculation predicts random keys.
static int GenerateSeed(sqlite3_vfs*, int size_bytes, char* output) {
  for (int offset = 0; offset < size_bytes; offset += sizeof(int64_t)) {
    const int64_t value = CallHost(kHostGenerateRandom, 0, 0, 0, 0);
    memcpy(output + offset, &value, MIN((int)sizeof(value), size_bytes - offset));
  }
  return size_bytes;
}

static int GetJulianTime(sqlite3_vfs*, sqlite3_int64* milliseconds) {
  *milliseconds = CallHost(kHostGetUnixMilliseconds, 0, 0, 0, 0) + kUnixEpochAsJulianMilliseconds;
  return SQLITE_OK;
}

int sqlite3_os_init(void) {
  static sqlite3_vfs vfs = {
      .iVersion = 2,
      .szOsFile = sizeof(HostFile),
      .mxPathname = 64,
      .zName = "wakedb",
      .xOpen = OpenFile,
      .xDelete = DeleteFile,
      .xAccess = CheckAccess,
      .xFullPathname = GetFullPath,
      .xRandomness = GenerateSeed,
      .xCurrentTimeInt64 = GetJulianTime,
  };
  // The linker places constants before variables, and this file after the others.
  shared_state.constant_end_address = (uintptr_t)&kFileMethods;
  if (shared_state.constant_end_address > (uintptr_t)&sqlite3Config) __builtin_trap();
  return sqlite3_vfs_register(&vfs, /*makeDflt=*/1);
}

int sqlite3_os_end(void) { return SQLITE_OK; }
