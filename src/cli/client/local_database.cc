#include "cli/client/local_database.h"

#include <unistd.h>

#include <chrono>
#include <random>

namespace wakedb {
namespace {

constexpr uint32_t kPageSize = 4096;
constexpr uint32_t kMaxPageCount = 0xfffffffe;

Error MakeAccessError(std::string_view operation) {
  return MakeFileError(operation, "a temporary file in TMPDIR").error();
}

}  // namespace

LocalDatabase::LocalDatabase(LinearMemory memory, FILE* file)
    : instance_(*this, std::move(memory)), main_file_(file) {
  SharedState& state = instance_.GetSharedState();
  state.permits_blob_like = state.permits_revised_extensions = true;
  state.may_extend_caches = state.may_grow_page_cache = true;
  WAKEDB_CHECK(instance_.CallGuest(kGuestConfigure, kPageSize, kMaxPageCount) == SQLITE_OK);
  SetHandleOption(instance_, SQLITE_DBCONFIG_DEFENSIVE, false);
  SetHandleOption(instance_, SQLITE_DBCONFIG_ENABLE_FKEY, false);
  // All transactions then share one journal file.
  WAKEDB_CHECK(ExecuteSql("PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = PERSIST"));
}

SqlStatus LocalDatabase::ExecuteSql(std::string_view sql, RowVisitor visit_row) {
  SqlStatus status = RunStatements(sql, visit_row);
  if (fatal_error_) return MakeSqlError("SQLITE_IOERR", "{}", fatal_error_->message);
  return status;
}

SqlStatus LocalDatabase::RunStatements(std::string_view sql, RowVisitor visit_row) {
  GuestScript script(instance_, sql);
  for (size_t offset = 0; offset < sql.size();) {
    ASSIGN_OR_RETURN(const CompiledStatement statement, script.CompileStatement(offset));
    if (!statement) break;
    uint32_t code = 0;
    while ((code = statement.CallGuest(kGuestStep, /*second=*/true)) == SQLITE_ROW)
      RETURN_IF_ERROR(VisitCurrentRow(instance_, [](size_t) { return SqlStatus(); }, visit_row));
    if (code != SQLITE_DONE) return GetLastSqlError(instance_);
  }
  return {};
}

uint64_t LocalDatabase::HandleRequest(const HostRequest& request) {
  switch (request.call) {
    case kHostGetUnixMilliseconds:
      return std::chrono::system_clock::now().time_since_epoch() / 1ms;
    case kHostGenerateRandom: {
      std::random_device device;
      return std::uniform_int_distribution<uint64_t>()(device);
    }
    case kHostAuthorize:
      if (!authorize_action_) return SQLITE_OK;
      return authorize_action_(static_cast<int>(request.first & ~kTriggerActionFlag),
                               instance_.ViewText(request.second),
                               instance_.ViewText(request.third));
    case kHostOpenScratchFile:
      return OpenScratchFile();
    case kHostCheckProgress:
    case kHostHasExceededLimit:
    case kHostLockFile:
    case kHostCommitFile:
    case kHostRecordRootPageChange:
      return 0;
    default:
      if (request.first == kMainFile) return AccessFile(fileno(main_file_), request);
      if (request.first > scratch_files_.size() || !scratch_files_[request.first - 1]) {
        instance_.RejectGuest("invalid file number");
        return 0;
      }
      return AccessFile(fileno(scratch_files_[request.first - 1].get()), request);
  }
}

uint64_t LocalDatabase::OpenScratchFile() {
  Result<StdioFile> file = CreateTemporaryFile();
  if (!file) return StopGuest(file.error());
  const size_t index =
      std::ranges::find(scratch_files_, nullptr, &StdioFile::get) - scratch_files_.begin();
  if (index == scratch_files_.size()) scratch_files_.emplace_back();
  scratch_files_[index] = *std::move(file);
  return index + 1;
}

uint64_t LocalDatabase::AccessFile(int descriptor, const HostRequest& request) {
  const auto offset = static_cast<off_t>(request.fourth);
  switch (request.call) {
    case kHostReadFile: {
      const std::span buffer = instance_.ViewBytes(request.second, request.third);
      const ssize_t size_bytes = pread(descriptor, buffer.data(), buffer.size(), offset);
      if (size_bytes < 0) return StopGuest(MakeAccessError("read"));
      std::ranges::fill(buffer.subspan(size_bytes), 0);
      return std::cmp_equal(size_bytes, buffer.size()) ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
    }
    case kHostWriteFile: {
      const std::span bytes = instance_.ViewBytes(request.second, request.third);
      // After a short write, the next one reports the cause.
      for (off_t written_bytes = 0; written_bytes < std::ssize(bytes);) {
        const ssize_t size_bytes = pwrite(descriptor, bytes.data() + written_bytes,
                                          bytes.size() - written_bytes, offset + written_bytes);
        if (size_bytes < 0) return StopGuest(MakeAccessError("write"));
        written_bytes += size_bytes;
      }
      return SQLITE_OK;
    }
    case kHostTruncateFile:
      return ftruncate(descriptor, offset) == 0 ? SQLITE_OK
                                                : StopGuest(MakeAccessError("truncate"));
    case kHostGetFileSize:
      return lseek(descriptor, 0, SEEK_END);
    case kHostCloseFile:
      if (request.first != kMainFile) scratch_files_[request.first - 1].reset();
      return SQLITE_OK;
    default:
      instance_.RejectGuest("invalid call of the host");
      return 0;
  }
}

uint64_t LocalDatabase::StopGuest(Error error) {
  fatal_error_ = std::move(error);
  instance_.StopGuest();
  return 0;
}

}  // namespace wakedb
