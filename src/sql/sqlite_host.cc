#include "sql/sqlite_host.h"

#include <algorithm>

#include "runtime/runtime.h"
#include "sql/input_source.h"
#include "sql/scratch_file.h"

namespace wakedb {
namespace {

constexpr size_t kMaxScratchFileCount = 256;
constexpr uint64_t kMaxFileOffset = uint64_t{1} << 48;
// Outside a program, the guest cannot yield and needs microseconds.
constexpr uint32_t kMaxIdleTickCount = 8;
constexpr uint32_t kRequestsPerDeadlineCheck = 32;
constexpr size_t kMinYieldingTextBytes = 64 * kKiB;

}  // namespace

uint64_t SqliteHost::HandleRequest(const HostRequest& request) {
  stalled_tick_count_ = 0;
  // A timer tick has no effect while the host runs, and slow requests leave the guest almost none.
  if (++request_count_ % kRequestsPerDeadlineCheck == 0 && governor_.IsRunningProgram())
    HandleTimerTick();
  const uint64_t result = governor_.GetFatalStatus() ? DispatchRequest(request) : 0;
  if (!governor_.GetFatalStatus()) instance_.StopGuest();
  return result;
}

uint64_t SqliteHost::DispatchRequest(const HostRequest& request) {
  InputSource* const inputs = governor_.GetInputs();
  switch (request.call) {
    case kHostGetUnixMilliseconds:
      return inputs ? inputs->GetUnixMilliseconds() : GetWallTime().time_since_epoch() / 1ms;
    case kHostGenerateRandom:
      return inputs ? inputs->GenerateSeedWord() : GenerateRandom();
    case kHostChooseRowid:
      if (inputs == nullptr) return request.fourth;
      return inputs->ChooseRowid({request.first, static_cast<int64_t>(request.fourth),
                                  (request.second & 1) != 0, request.third != 0,
                                  request.second >> 1});
    case kHostRecordExplicitRowid:
      if (inputs) inputs->RecordExplicitRowid(request.first, static_cast<int64_t>(request.fourth));
      return 0;
    case kHostRecordRootPageChange:
      if (inputs) inputs->RecordRootPageChange();
      return 0;
    case kHostAuthorize:
      return AuthorizeAction(request);
    case kHostCheckProgress:
      governor_.YieldIfDue();
      return request.first != 0 && !governor_.CheckDeadline();
    case kHostHasExceededLimit:
      return governor_.HasLimitError();
    case kHostOpenScratchFile:
      return OpenScratchFile();
    default:
      if (request.first == kMainFile) return AccessFile(main_file_, request);
      if (request.first > scratch_files_.size() || !scratch_files_[request.first - 1])
        return RejectRequest();
      return AccessFile(*scratch_files_[request.first - 1], request);
  }
}

uint64_t SqliteHost::AuthorizeAction(const HostRequest& request) {
  const auto view_text = [&](uint32_t address) {
    const std::optional<std::string_view> text = instance_.ViewText(address);
    if (text && text->size() > kMinYieldingTextBytes) {
      governor_.YieldIfDue();
      // The next request checks the deadline.
      request_count_ = kRequestsPerDeadlineCheck - 1;
    }
    return text;
  };
  return authorizer_.AuthorizeAction(request.first & ~kTriggerActionFlag, view_text(request.second),
                                     view_text(request.third), view_text(request.fourth),
                                     (request.first & kTriggerActionFlag) != 0);
}

uint64_t SqliteHost::OpenScratchFile() {
  const size_t index = std::ranges::find(scratch_files_, nullptr, &std::unique_ptr<VfsFile>::get) -
                       scratch_files_.begin();
  if (index == kMaxScratchFileCount) return kMainFile;
  if (index == scratch_files_.size()) scratch_files_.emplace_back();
  scratch_files_[index] = std::make_unique<ScratchFile>(governor_);
  return index + 1;
}

uint64_t SqliteHost::AccessFile(VfsFile& file, const HostRequest& request) {
  if (!governor_.IsRunningProgram() || request.fourth > kMaxFileOffset) return RejectRequest();
  switch (request.call) {
    case kHostReadFile:
    case kHostWriteFile: {
      const std::span bytes = instance_.ViewBytes(request.second, request.third);
      // Covers the loops in which SQLite does not check progress, such as count(*).
      governor_.YieldIfDue();
      if (!governor_.GetFatalStatus()) return SQLITE_IOERR;
      return request.call == kHostReadFile
                 ? file.ReadAt(request.fourth, bytes)
                 : file.WriteAt(request.fourth, {bytes.data(), bytes.size()});
    }
    case kHostTruncateFile:
      return file.TruncateTo(request.fourth);
    case kHostGetFileSize:
      return file.GetSizeBytes();
    case kHostLockFile:
      return file.AcquireLock(request.second);
    case kHostCommitFile:
      file.MarkCommitted();
      return SQLITE_OK;
    case kHostCloseFile:
      if (request.first == kMainFile) return RejectRequest();
      scratch_files_[request.first - 1].reset();
      return SQLITE_OK;
    default:
      return RejectRequest();
  }
}

uint64_t SqliteHost::RejectRequest() {
  instance_.RejectGuest("invalid call of the host");
  return 0;
}

bool SqliteHost::AdmitMemory(size_t size_bytes) {
  instance_.GetSharedState().may_extend_caches =
      size_bytes < governor_.GetOptions().max_connection_memory_bytes / 4 &&
      !GetRuntime().GetMemoryBudget().IsAbove(MemoryBudget::kReclaim);
  return governor_.AdmitHeapSize(size_bytes);
}

void SqliteHost::HandleTimerTick() {
  if (!CanPreemptFibers()) return;
  if (!governor_.IsRunningProgram()) {
    if (++idle_tick_count_ > kMaxIdleTickCount) instance_.RejectGuest("endless call");
    return;
  }
  governor_.YieldIfDue();
  governor_.EnforceDeadline(/*is_stalled=*/++stalled_tick_count_ > 2);
  if (!governor_.GetFatalStatus()) instance_.StopGuest();
}

}  // namespace wakedb
