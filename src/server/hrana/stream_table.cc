#include "server/hrana/stream_table.h"

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr Duration kCursorWaitTimeout = 10s;

prometheus::Gauge& GetStreamGauge() {
  static auto& gauge = RegisterGauge("wakedb_hrana_streams", "Open Hrana streams over HTTP.");
  return gauge;
}

}  // namespace

Result<HttpStream*> StreamTable::OpenStream(std::string_view database_name) {
  const std::lock_guard lock(mutex_);
  if (entries_by_number_.size() >= options_.max_streams) {
    return MakeError(ErrorCode::kOverloaded, "this node has max_streams={} open streams",
                     options_.max_streams);
  }
  size_t& count = counts_by_database_[std::string(database_name)];
  if (count >= options_.max_streams_per_database) {
    return MakeError(ErrorCode::kOverloaded,
                     "database \"{}\" has max_streams_per_database={} open streams on this node: "
                     "end each stream with a \"close\" request",
                     database_name, count);
  }
  ++count;
  const auto entry = acquired_entries_.emplace(acquired_entries_.end());
  entry->database_name = database_name;
  entry->stream.stream_number = next_stream_number_++;
  entries_by_number_.emplace(entry->stream.stream_number, entry);
  GetStreamGauge().Increment();
  return &entry->stream;
}

Result<HttpStream*> StreamTable::AcquireStream(uint64_t stream_number, uint64_t sequence_number) {
  const TimePoint deadline = GetTime() + kCursorWaitTimeout;
  std::unique_lock lock(mutex_);
  while (true) {
    const auto found = entries_by_number_.find(stream_number);
    if (found == entries_by_number_.end()) {
      return MakeError(ErrorCode::kStreamExpired,
                       "the stream was closed, or expired after {} s without a request",
                       ToSeconds(options_.stream_idle_timeout));
    }
    const EntryList::iterator entry = found->second;
    if (sequence_number != entry->stream.sequence_number + (entry->is_acquired ? 1 : 0)) {
      return MakeError(ErrorCode::kStreamExpired, "the baton was already used");
    }
    if (!entry->is_acquired) {
      entry->is_acquired = true;
      acquired_entries_.splice(acquired_entries_.end(), idle_entries_, entry);
      return &entry->stream;
    }
    if (!released_.WaitForNotification(lock, deadline)) {
      return MakeError(ErrorCode::kUnavailable, "the stream's cursor has not been read to its end");
    }
  }
}

void StreamTable::ReleaseStream(const HttpStream& stream, bool consumes_baton) {
  const std::lock_guard lock(mutex_);
  const EntryList::iterator entry = entries_by_number_.at(stream.stream_number);
  if (consumes_baton) ++entry->stream.sequence_number;
  entry->is_acquired = false;
  entry->expiry_time = GetTime() + options_.stream_idle_timeout;
  idle_entries_.splice(idle_entries_.end(), acquired_entries_, entry);
  released_.NotifyAll();
}

void StreamTable::CloseStream(const HttpStream& stream) {
  EntryList removed;
  const std::lock_guard lock(mutex_);
  RemoveEntry(entries_by_number_.at(stream.stream_number), removed);
  released_.NotifyAll();
}

void StreamTable::CloseExpiredStreams() {
  EntryList removed;
  const TimePoint now = GetTime();
  const std::lock_guard lock(mutex_);
  while (!idle_entries_.empty() && idle_entries_.front().expiry_time <= now) {
    RemoveEntry(idle_entries_.begin(), removed);
  }
}

void StreamTable::RemoveEntry(EntryList::iterator entry, EntryList& removed) {
  const auto count = counts_by_database_.find(entry->database_name);
  if (--count->second == 0) counts_by_database_.erase(count);
  entries_by_number_.erase(entry->stream.stream_number);
  removed.splice(removed.end(), entry->is_acquired ? acquired_entries_ : idle_entries_, entry);
  GetStreamGauge().Decrement();
}

}  // namespace wakedb
