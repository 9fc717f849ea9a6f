#include "database/primary/primary_manager.h"

#include <spdlog/spdlog.h>

#include <span>

#include "base/metrics.h"
#include "runtime/time_slicer.h"

namespace wakedb {
namespace {

using Primaries = std::vector<std::shared_ptr<Primary>>;

// Each database pauses only for its own release, and the store sees a bounded burst.
constexpr size_t kReleaseConcurrency = 128;
// Until then the previous stream grows, and with it the time that its takeover would need.
constexpr Duration kMaxSessionWait = 5min;
constexpr Duration kReleaseRetryInterval = 10s;
constexpr Duration kReleaseStallTimeout = 1s;
// Closing a connection clears up to 2 MiB, so a batch takes up to 1 ms.
constexpr size_t kTrimBatchSize = 8;
constexpr Duration kTrimDuration = 1s;

// A wake storm closes about 800 connections per trim. On one worker and at once, that would halve
// the speed of its wakes for 250 ms (journal/wake-overload.md).
void TrimConnections(const std::vector<std::weak_ptr<Primary>>& primaries) {
  const TimePoint start_time = GetTime();
  for (size_t offset = 0; offset < primaries.size(); offset += kTrimBatchSize) {
    SleepUntil(start_time + kTrimDuration * offset / primaries.size());
    const auto batch =
        std::span(primaries).subspan(offset, std::min(kTrimBatchSize, primaries.size() - offset));
    SpawnFiberOnAnyWorker([batch = std::vector(batch.begin(), batch.end())] {
      for (const std::weak_ptr<Primary>& entry : batch) {
        if (const auto primary = entry.lock()) primary->GetConnections().TrimConnections();
      }
    });
  }
}

void ReleasePrimaries(const Primaries& primaries, TimePoint deadline,
                      Duration timeout_per_primary) {
  // Whatever is not released by the deadline is taken over like after a crash.
  std::ignore = RunConcurrently(primaries.size(), kReleaseConcurrency, [&](size_t index) {
    primaries[index]->StartRelease(Primary::ReleaseMode::kSleep);
    const TimePoint now = GetTime();
    const Status closed = primaries[index]->WaitForState(
        Primary::State::kClosed, now + std::min(deadline - now, timeout_per_primary));
    return GetTime() < deadline ? Status() : closed;
  });
}

// Releases each primary at a moment when it has no transaction or temporary object.
void ReleaseInactivePrimaries(Primaries primaries, Duration timeout_per_primary) {
  for (const TimePoint end_time = GetTime() + kMaxSessionWait;; SleepFor(kReleaseRetryInterval)) {
    std::ignore = RunConcurrently(primaries.size(), kReleaseConcurrency, [&](size_t index) {
      Primary& primary = *primaries[index];
      const TimePoint deadline = GetTime() + timeout_per_primary;
      if (primary.TryStartRelease(kReleaseStallTimeout, deadline))
        std::ignore = primary.WaitForState(Primary::State::kClosed, deadline);
      return Status();
    });
    std::erase_if(primaries, [](const auto& primary) {
      return primary->GetState() > Primary::State::kActive;
    });
    if (primaries.empty() || GetTime() >= end_time) return;
  }
}

}  // namespace

void PrimaryManager::AddPrimary(const std::shared_ptr<Primary>& primary) {
  GetOwnershipFlag(primary->GetId()) = true;
  // It removes a closed primary. C4 would take the epoch of an unlisted one for an abandoned claim.
  WAKEDB_CHECK(!FindPrimary(primary->GetName()));
  WAKEDB_CHECK(primaries_.InsertEntry(primary->GetName(), primary) == primary);
}

std::shared_ptr<Primary> PrimaryManager::FindPrimary(const std::string& name) {
  std::shared_ptr<Primary> primary = primaries_.FindEntry(name);
  if (!primary || primary->GetState() != Primary::State::kClosed) return primary;
  primaries_.EraseEntry(name, primary);
  return nullptr;
}

void PrimaryManager::RunMaintenance(bool trims_memory) {
  static auto& primary_count =
      RegisterGauge("wakedb_primaries", "Awake databases that this node owns.");
  static auto& total_tail =
      RegisterGauge("wakedb_log_tail_bytes", "Sum of the primaries' log tails.");
  static auto& largest_tail = RegisterGauge("wakedb_log_tail_max_bytes", "Largest log tail.");
  uint64_t total_tail_bytes = 0;
  uint64_t largest_tail_bytes = 0;
  TimeSlicer slicer;
  std::vector<std::shared_ptr<Primary>> primaries = primaries_.ListEntries();
  if (trims_memory) {
    SpawnFiber([entries = std::vector<std::weak_ptr<Primary>>(primaries.begin(), primaries.end())] {
      TrimConnections(entries);
    });
  }
  for (size_t index = 0; index < primaries.size(); ++index) {
    if (index + 1 < primaries.size()) PrefetchMemory(primaries[index + 1].get(), sizeof(Primary));
    const std::shared_ptr<Primary> primary = std::move(primaries[index]);
    primary->RunMaintenance();
    if (primary->GetState() == Primary::State::kClosed) {
      primaries_.EraseEntry(primary->GetName(), primary);
    } else if (!is_draining_ && primary->GetPipeline().IsBlockingTrim() &&
               !is_rotating_.exchange(true)) {
      SpawnFiber([this] { RotateStream(); });
    }
    const uint64_t tail_bytes =
        primary->GetPipeline().HasUnflushedCommits() ? primary->GetPages().GetTailBytes() : 0;
    total_tail_bytes += tail_bytes;
    largest_tail_bytes = std::max(largest_tail_bytes, tail_bytes);
    slicer.YieldIfDue();
  }
  retained_claims_.RunMaintenance();
  primary_count.Set(primaries_.GetSize());
  total_tail.Set(total_tail_bytes);
  largest_tail.Set(largest_tail_bytes);
}

Result<std::optional<StreamId>> PrimaryManager::PrepareLogErasure(DatabaseId database_id,
                                                                  TimePoint deadline) {
  if (!GetOwnershipFlag(database_id)) return streams_.GetLiveStreamId();
  // A stream that has stopped starts no further slot.
  for (const auto& stream : streams_.ListRunningStreams())
    RETURN_IF_ERROR(stream->FinishRecordCopies(deadline));
  return std::nullopt;
}

void PrimaryManager::DrainPrimaries(TimePoint deadline) {
  const auto primaries = primaries_.ListEntries();
  ReleasePrimaries(primaries, deadline, Duration::max());
  retained_claims_.ReleaseAllClaims(deadline);
  for (const auto& primary : primaries) primary->WaitForWakePacks(deadline);
}

void PrimaryManager::RotateStream() {
  const Duration timeout = node_.options.commit_timeout;
  const Status rotated = streams_.RotateStream([&] {
    const Primaries primaries = primaries_.ListEntries();
    ReleaseInactivePrimaries(primaries, timeout);
    ReleasePrimaries(primaries, kNoDeadline, timeout);
  });
  spdlog::warn("stream_rotated outcome={:?}", rotated ? "ok" : rotated.error().message);
  is_rotating_ = false;
}

}  // namespace wakedb
