#include "cli/client/import_source.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <thread>

#include "cli/client/terminal_output.h"
#include "http/url.h"
#include "storage/database_header.h"

namespace wakedb {
namespace {

constexpr std::chrono::milliseconds kLockTimeout = 5s;

using SqliteHandle = std::unique_ptr<sqlite3, decltype(&sqlite3_close)>;

std::unexpected<Error> MakeSqliteError(sqlite3* database) {
  return MakeError(ErrorCode::kInvalidArgument, "{}", sqlite3_errmsg(database));
}

Result<SqliteHandle> OpenSqlite(const std::string& path, std::string_view parameters,
                                const char* initial_sql) {
  const std::string uri = fmt::format("file:{}?{}", EncodePercent(path), parameters);
  sqlite3* database = nullptr;
  const int code =
      sqlite3_open_v2(uri.c_str(), &database,
                      SQLITE_OPEN_URI | SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, nullptr);
  SqliteHandle handle(database, sqlite3_close);
  if (code != SQLITE_OK || sqlite3_busy_timeout(database, kLockTimeout.count()) != SQLITE_OK ||
      sqlite3_exec(database, initial_sql, nullptr, nullptr, nullptr) != SQLITE_OK) {
    return MakeSqliteError(database);
  }
  return handle;
}

// The database starts as a recovered copy of `original_path`, or empty if that is empty.
Result<ImportSource> BuildTemporaryDatabase(const std::string& original_path,
                                            const std::function<Status(sqlite3*)>& fill_database) {
  std::string directory = std::filesystem::temp_directory_path() / "wakedb-import-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeFileError("create", directory);
  std::error_code error;
  absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory, error); };
  const std::string path = directory + "/database";
  for (const char* suffix : {"", "-wal", "-journal"}) {
    if (original_path.empty() || !HasFile(original_path + suffix)) continue;
    if (!std::filesystem::copy_file(original_path + suffix, path + suffix, error)) {
      return MakeError(ErrorCode::kInvalidArgument, "cannot copy {}{} to {}: {}", original_path,
                       suffix, directory, error.message());
    }
    chmod((path + suffix).c_str(), 0600);  // The original can be read-only.
  }
  // The first read rolls back a hot journal, and leaving WAL mode checkpoints every commit.
  ASSIGN_OR_RETURN(SqliteHandle database,
                   OpenSqlite(path, "", "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY"));
  StdioFile file(fopen(path.c_str(), "re"));
  if (!file) return MakeFileError("open", path);
  // From here on, a killed process leaves no file.
  std::move(remove_directory).Invoke();
  if (fill_database) RETURN_IF_ERROR(fill_database(database.get()));
  database.reset();
  return ImportSource(std::move(file));
}

// Copies one snapshot of a WAL database that another process may be writing.
Result<ImportSource> BackUpWalDatabase(const std::string& path) {
  const ProgressBar progress("Copying", 0);
  ASSIGN_OR_RETURN(const SqliteHandle source,
                   OpenSqlite(path, "mode=ro&readonly_shm=1", "BEGIN; PRAGMA schema_version"));
  return BuildTemporaryDatabase("", [&](sqlite3* destination) -> Status {
    sqlite3_backup* const backup = sqlite3_backup_init(destination, "main", source.get(), "main");
    if (backup == nullptr) return MakeSqliteError(destination);
    const int code = sqlite3_backup_step(backup, -1);
    sqlite3_backup_finish(backup);
    if (code == SQLITE_DONE) return {};
    return MakeError(ErrorCode::kInvalidArgument, "cannot copy it: {}", sqlite3_errstr(code));
  });
}

// Takes SQLite's SHARED lock until `descriptor` is closed. SQLite itself would also create -wal
// and -shm files, or roll back a hot journal in place.
Status AcquireSharedLock(int descriptor) {
  constexpr auto kPollInterval = 10ms;
  const struct flock lock{
      .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = 0x40000002, .l_len = 510};
  for (auto waited = 0ms; fcntl(descriptor, F_OFD_SETLK, &lock) != 0; waited += kPollInterval) {
    if (errno != EAGAIN) return MakeFileError("lock", "the file");
    if (waited >= kLockTimeout) {
      return MakeError(ErrorCode::kUnavailable,
                       "another process holds an exclusive lock: stop it or retry");
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Result<ImportSource> OpenDatabaseFile(const std::string& given_path, StdioFile file) {
  // SQLite keeps its journals beside the target of a symbolic link.
  std::error_code error;
  const std::string path = std::filesystem::canonical(given_path, error);
  if (error) return MakeError(ErrorCode::kInvalidArgument, "{}", error.message());
  RETURN_IF_ERROR(AcquireSharedLock(fileno(file.get())));
  // The lock does not stop the checkpoints of a process that opens the file later. Those are
  // detected by the modification time, which must be recorded before looking for a -wal file.
  ImportSource original(std::move(file));
  const bool has_wal = HasFile(path + "-wal");
  if (has_wal && HasFile(path + "-shm")) return BackUpWalDatabase(path);
  if (!has_wal && !HasFile(path + "-journal")) return original;
  const ProgressBar progress("Recovering a copy", 0);
  Result<ImportSource> copy = BuildTemporaryDatabase(path, nullptr);
  RETURN_IF_ERROR(original.CheckIsUnchanged());
  return copy;
}

Result<ImportSource> BuildFromDump(FILE* file, const DumpOptions& options) {
  struct stat status{};
  fstat(fileno(file), &status);
  ProgressBar progress("Loading", status.st_size);
  const auto read_dump = [&](std::span<char> buffer) -> Result<size_t> {
    const size_t size = fread(buffer.data(), 1, buffer.size(), file);
    if (ferror(file) != 0) return MakeFileError("read", "the dump");
    progress.AddBytes(size);
    return size;
  };
  ASSIGN_OR_RETURN(StdioFile database_file, CreateTemporaryFile());
  RETURN_IF_ERROR(LoadSqlDump(read_dump, database_file.get(), options));
  return ImportSource(std::move(database_file));
}

bool HasSqliteHeader(FILE* file) {
  std::string header(kSqliteMagic.size(), ' ');
  return pread(fileno(file), header.data(), header.size(), 0) > 0 && header == kSqliteMagic;
}

}  // namespace

Result<ImportSource> ImportSource::OpenPath(const std::string& path, const DumpOptions& options) {
  if (path == "-") return BuildFromDump(stdin, options);
  StdioFile file(fopen(path.c_str(), "re"));
  if (!file) return MakeFileError("open", path);
  Result<ImportSource> source = HasSqliteHeader(file.get())
                                    ? OpenDatabaseFile(path, std::move(file))
                                    : BuildFromDump(file.get(), options);
  if (!source) source.error().message.insert(0, path + ": ");
  return source;
}

ImportSource::ImportSource(StdioFile file) : file_(std::move(file)) {
  fstat(fileno(file_.get()), &initial_status_);
}

Result<size_t> ImportSource::ReadBytes(std::span<char> buffer) {
  // The node may already have accepted the upload, so a later change must not be an error.
  if (offset_ == initial_status_.st_size) return 0;
  const ssize_t size = pread(fileno(file_.get()), buffer.data(), buffer.size(), offset_);
  if (size < 0) return MakeFileError("read", "the database file");
  RETURN_IF_ERROR(CheckIsUnchanged());
  offset_ += size;
  return size;
}

Status ImportSource::CheckIsUnchanged() const {
  const auto get_version = [](const struct stat& status) {
    return std::tuple(status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  struct stat status{};
  fstat(fileno(file_.get()), &status);
  if (get_version(status) == get_version(initial_status_)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the database file changed while it was read: retry the import");
}

}  // namespace wakedb
