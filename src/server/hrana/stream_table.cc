#include "server/hrana/stream_table.h"

#include <bit>

#include "base/metrics.h"
#include "base/sha256.h"
#include "server/hrana/keep_alive.h"

namespace wakedb {
namespace {

prometheus::Gauge& GetStreamGauge() {
  static auto& gauge = RegisterGauge("wakedb_hrana_streams", "Open Hrana streams over HTTP.");
  return gauge;
}

// No stream of this process has a number with the highest bit.
uint64_t ComputeForeignStreamNumber(std::string_view baton_text) {
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(ComputeSha256(baton_text).bytes);
  return words[0] | uint64_t{1} << 63;
}

}  // namespace

Result<HttpStream*> StreamTable::OpenStream(std::string_view database_name) {
  const std::lock_guard lock(mutex_);
  return AddEntry(next_stream_number_++, database_name);
}

Result<HttpStream*> StreamTable::AddEntry(uint64_t stream_number, std::string_view database_name) {
  ASSIGN_OR_RETURN(auto charge, ResourceCharge::AcquireAmount(Resource::kStreams, database_name));
  const auto entry = acquired_entries_.emplace(acquired_entries_.end());
  entry->charge = std::move(charge);
  entry->stream.stream_number = stream_number;
  entries_by_number_.emplace(entry->stream.stream_number, entry);
  GetStreamGauge().Increment();
  return &entry->stream;
}

Result<HttpStream*> StreamTable::AcquireStream(const Baton& baton, std::string_view database_name) {
  const TimePoint deadline = GetTime() + kCursorWaitTimeout;
  std::unique_lock lock(mutex_);
  while (true) {
    const auto found = entries_by_number_.find(baton.stream_number);
    if (found == entries_by_number_.end()) {
      if (baton.checkpoint.state.IsResumable() &&
          !HasUsedBaton(baton.stream_number, baton.sequence_number)) {
        ASSIGN_OR_RETURN(HttpStream* const stream, AddEntry(baton.stream_number, database_name));
        stream->sequence_number = baton.sequence_number;
        return stream;
      }
      return MakeError(ErrorCode::kStreamExpired,
                       "the stream was closed, or expired after {} s without a request",
                       ToSeconds(options_.stream_idle_timeout));
    }
    const EntryList::iterator entry = found->second;
    const bool is_executing = entry->is_acquired && !entry->is_keeping_alive;
    if (baton.sequence_number != entry->stream.sequence_number + (is_executing ? 1 : 0)) {
      return MakeError(ErrorCode::kStreamExpired, "the baton was already used");
    }
    if (!entry->is_acquired) {
      entry->is_acquired = true;
      if (entry->rollback_source.stop_requested()) entry->rollback_source = {};
      entry->stream.rollback_token = entry->rollback_source.get_token();
      acquired_entries_.splice(acquired_entries_.end(), idle_entries_, entry);
      return &entry->stream;
    }
    if (is_executing && baton.checkpoint.state.IsMovable()) {
      ASSIGN_OR_RETURN(HttpStream* const stream, AddEntry(next_stream_number_++, database_name));
      std::swap(entries_by_number_.at(stream->stream_number),
                entries_by_number_.at(baton.stream_number));
      std::swap(stream->stream_number, entry->stream.stream_number);
      stream->sequence_number = baton.sequence_number;
      entry->is_superseded = true;
      return stream;
    }
    if (!released_.WaitForNotification(lock, deadline)) {
      return MakeError(ErrorCode::kUnavailable, "{}",
                       is_executing ? "the stream's cursor has not been read to its end"
                                    : "the primary of the stream's transaction does not respond");
    }
  }
}

uint64_t StreamTable::ReserveStreamNumber() {
  const std::lock_guard lock(mutex_);
  return next_stream_number_++;
}

void StreamTable::RollBackCursor(const Baton& baton) {
  std::unique_lock lock(mutex_);
  const auto found = entries_by_number_.find(baton.stream_number);
  if (found == entries_by_number_.end()) return;
  const Entry& entry = *found->second;
  if (!entry.is_acquired || entry.stream.sequence_number + 1 != baton.sequence_number) return;
  const std::stop_source rollback_source = entry.rollback_source;
  lock.unlock();
  rollback_source.request_stop();
}

void StreamTable::ReleaseStream(const HttpStream& stream, bool consumes_baton) {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  const EntryList::iterator entry = entries_by_number_.at(stream.stream_number);
  if (entry->is_superseded) return RemoveEntry(entry, removed);
  if (consumes_baton) ++entry->stream.sequence_number;
  entry->is_acquired = entry->is_keeping_alive = false;
  entry->expiry_time = GetTime() + options_.stream_idle_timeout;
  idle_entries_.splice(idle_entries_.end(), acquired_entries_, entry);
  released_.NotifyAll();
}

void StreamTable::CloseStream(const HttpStream& stream) {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  RemoveEntry(entries_by_number_.at(stream.stream_number), removed);
  AddTombstone(stream.stream_number, stream.sequence_number + 1, GetTime());
  released_.NotifyAll();
}

Status StreamTable::ClaimForeignBaton(std::string_view baton_text) {
  const uint64_t stream_number = ComputeForeignStreamNumber(baton_text);
  const std::lock_guard lock(mutex_);
  if (HasUsedBaton(stream_number, /*sequence_number=*/0))
    return MakeError(ErrorCode::kStreamExpired, "the baton was already used");
  AddTombstone(stream_number, /*next_sequence_number=*/1, GetTime());
  return {};
}

void StreamTable::ReleaseForeignBaton(std::string_view baton_text) {
  const uint64_t stream_number = ComputeForeignStreamNumber(baton_text);
  const std::lock_guard lock(mutex_);
  tombstones_.erase(stream_number);
}

bool StreamTable::HasUsedBaton(uint64_t stream_number, uint64_t sequence_number) const {
  const auto found = tombstones_.find(stream_number);
  return found != tombstones_.end() && sequence_number < found->second.next_sequence_number &&
         GetTime() < found->second.expiry_time;
}

void StreamTable::AddTombstone(uint64_t stream_number, uint64_t next_sequence_number,
                               TimePoint last_use_time) {
  const TimePoint expiry_time = last_use_time + GetUsedBatonRetentionTime(options_);
  tombstones_[stream_number] = {next_sequence_number, expiry_time};
  tombstone_queue_.emplace_back(expiry_time, stream_number);
  if (tombstone_queue_.size() > options_.max_streams) RemoveOldestTombstone();
}

Status StreamTable::ReinstateBaton(const Baton& baton) {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_number_.find(baton.stream_number);
  if (found == entries_by_number_.end()) {
    const auto tombstone = tombstones_.find(baton.stream_number);
    if (tombstone != tombstones_.end() &&
        tombstone->second.next_sequence_number == baton.sequence_number + 1)
      tombstone->second.next_sequence_number = baton.sequence_number;
    return {};
  }
  const EntryList::iterator entry = found->second;
  if (entry->is_keeping_alive ||
      (entry->is_acquired && entry->stream.sequence_number == baton.sequence_number))
    return MakeError(ErrorCode::kUnavailable, "the baton's request is still running");
  if (!entry->is_acquired && entry->stream.sequence_number == baton.sequence_number + 1) {
    RemoveEntry(entry, removed);
    AddTombstone(baton.stream_number, baton.sequence_number, GetTime());
  }
  return {};
}

void StreamTable::KeepStreamAlive(const Baton& baton) {
  std::unique_lock lock(mutex_);
  const auto found = entries_by_number_.find(baton.stream_number);
  if (found == entries_by_number_.end()) return;
  const EntryList::iterator entry = found->second;
  if (entry->stream.sequence_number + 1 == baton.sequence_number)
    entry->stream.cursor_progress_time = GetTime();
  if (entry->is_acquired || entry->stream.sequence_number != baton.sequence_number) return;
  entry->is_acquired = entry->is_keeping_alive = true;
  acquired_entries_.splice(acquired_entries_.end(), idle_entries_, entry);
  lock.unlock();
  KeepTransactionAlive(*entry->stream.session);
  ReleaseStream(entry->stream, /*consumes_baton=*/false);
}

void StreamTable::RemoveOldestTombstone() {
  const auto [expiry_time, stream_number] = tombstone_queue_.front();
  tombstone_queue_.pop_front();
  const auto found = tombstones_.find(stream_number);
  if (found != tombstones_.end() && found->second.expiry_time == expiry_time)
    tombstones_.erase(found);
}

void StreamTable::CloseExpiredStreams() {
  EntryList removed;
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  while (!idle_entries_.empty() && idle_entries_.front().expiry_time <= now) {
    const Entry& entry = idle_entries_.front();
    // The first baton of a stream has the sequence number 1.
    if (entry.stream.sequence_number > 1) {
      AddTombstone(entry.stream.stream_number, entry.stream.sequence_number,
                   entry.expiry_time - options_.stream_idle_timeout);
    }
    RemoveEntry(idle_entries_.begin(), removed);
  }
  while (!tombstone_queue_.empty() && tombstone_queue_.front().first <= now)
    RemoveOldestTombstone();
}

void StreamTable::RemoveEntry(EntryList::iterator entry, EntryList& removed) {
  entries_by_number_.erase(entry->stream.stream_number);
  removed.splice(removed.end(), entry->is_acquired ? acquired_entries_ : idle_entries_, entry);
  GetStreamGauge().Decrement();
}

}  // namespace wakedb
