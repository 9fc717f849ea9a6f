#include "database/primary/stream_manager.h"

#include <spdlog/spdlog.h>

#include "database/common/retry.h"

namespace wakedb {

StreamOptions StreamManager::MakeStreamOptions() const {
  StreamOptions options = node_.options.stream;
  options.writer_region = node_.GetLocalNode().region;
  options.writer_node_id = node_.GetLocalNode().id;
  options.get_last_heartbeat_gap_time = [&membership = node_.membership] {
    return membership.GetLastHeartbeatGapTime();
  };
  return options;
}

Result<std::shared_ptr<StreamWriter>> StreamManager::AcquirePrimaryStream(TimePoint deadline) {
  ASSIGN_OR_RETURN(auto live_stream, WaitForStream(deadline));
  if (!node_.options.stream_per_database) return live_stream;
  StreamId stream_id = GenerateUniqueId();
  stream_id.high = live_stream->GetId().high;  // Joins the group that the heartbeat names.
  return CreateStream(node_.GetLocalStore(), MakeStreamOptions(), deadline, stream_id);
}

Status StreamManager::OpenStreamBeside(std::vector<StreamId> running_ids, TimePoint deadline) {
  const StreamId stream_id = GenerateUniqueId();
  running_ids.push_back(stream_id);
  // First, because any node may close a stream that has a trim mark and that no heartbeat names.
  RETURN_IF_ERROR(node_.membership.PublishStreams(running_ids, deadline));
  ASSIGN_OR_RETURN(auto stream,
                   CreateStream(node_.GetLocalStore(), MakeStreamOptions(), deadline, stream_id));
  SpawnFiber([this, stream] { ReplaceWhenStopped(*stream); });
  const std::lock_guard lock(mutex_);
  stream_ = std::move(stream);
  replaced_.NotifyAll();
  return {};
}

Status StreamManager::RotateStream(const std::function<void()>& release_primaries) {
  const auto make_deadline = [&] { return GetTime() + node_.options.request_timeout; };
  std::unique_lock replacement_lock(replacement_mutex_);
  ASSIGN_OR_RETURN(const auto previous, WaitForStream(GetTime()));
  {
    const std::lock_guard lock(mutex_);
    previous_stream_ = previous;
  }
  RETURN_IF_ERROR(OpenStreamBeside({previous->GetId()}, make_deadline()));
  replacement_lock.unlock();
  release_primaries();
  previous->CloseStream(make_deadline());
  replacement_lock.lock();
  ASSIGN_OR_RETURN(const auto current, WaitForStream(GetTime()));
  return node_.membership.PublishStreams({current->GetId()}, make_deadline());
}

void StreamManager::ReplaceWhenStopped(StreamWriter& stream) {
  stream.WaitUntilStopped();
  for (Backoff backoff(2s); !is_closing_; backoff.WaitBeforeRetry()) {
    const std::lock_guard replacement_lock(replacement_mutex_);
    if (GetLiveStreamId()) return;
    const Status opened = OpenStream(GetTime() + node_.options.request_timeout);
    if (opened) return;
    spdlog::warn("stream_open_failed error={:?}", opened.error().message);
  }
}

Result<std::shared_ptr<StreamWriter>> StreamManager::WaitForStream(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (replaced_.WaitUntil(lock, deadline, [&] { return !stream_->IsStopped(); })) return stream_;
  return MakeError(ErrorCode::kUnavailable, "node {} has no live log stream",
                   node_.GetLocalNode().id);
}

std::optional<StreamId> StreamManager::GetLiveStreamId() {
  const std::lock_guard lock(mutex_);
  return stream_->IsStopped() ? std::nullopt : std::optional(stream_->GetId());
}

SlotNumber StreamManager::GetNextSlot() {
  const std::lock_guard lock(mutex_);
  return stream_->GetNextUnattemptedSlot();
}

bool StreamManager::IsRunning(StreamId stream_id) {
  return std::ranges::any_of(ListRunningStreams(),
                             [&](const auto& stream) { return stream->GetId() == stream_id; });
}

bool StreamManager::IsInRunningGroup(StreamId stream_id) {
  return std::ranges::any_of(ListRunningStreams(), [&](const auto& stream) {
    return AreInSameStreamGroup(stream->GetId(), stream_id);
  });
}

std::vector<std::shared_ptr<StreamWriter>> StreamManager::ListRunningStreams() {
  const std::lock_guard lock(mutex_);
  std::vector streams = {stream_, previous_stream_.lock()};
  std::erase_if(streams, [](const auto& stream) { return !stream || stream->IsStopped(); });
  return streams;
}

void StreamManager::CloseStream(TimePoint deadline) {
  is_closing_ = true;
  if (const auto stream = WaitForStream(GetTime())) (*stream)->CloseStream(deadline);
}

}  // namespace wakedb
