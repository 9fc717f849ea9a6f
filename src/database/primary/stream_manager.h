#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "database/common/node_context.h"
#include "runtime/sync.h"

namespace wakedb {

// Holds the node's one live log stream, and replaces it when it is sealed (A5). Thread-safe.
class StreamManager {
 public:
  explicit StreamManager(const NodeContext& node) : node_(node) {}

  // Must succeed once before any other call.
  Status OpenStream(TimePoint deadline) { return OpenStreamBeside({}, deadline); }

  // Returns a stream that the node's heartbeat names, waiting for a replacement if necessary. With
  // stream_per_database it is a new one in the live stream's group, which its primary closes.
  Result<std::shared_ptr<StreamWriter>> AcquirePrimaryStream(TimePoint deadline);

  // Returns the live stream.
  Result<std::shared_ptr<StreamWriter>> WaitForStream(TimePoint deadline);
  // Returns the id of the live stream, or no id while it is being replaced. Never suspends.
  std::optional<StreamId> GetLiveStreamId();
  SlotNumber GetNextSlot();
  // The live stream and, during a rotation, the previous one, unless they have stopped.
  std::vector<std::shared_ptr<StreamWriter>> ListRunningStreams();
  bool IsRunning(StreamId stream_id);
  bool IsInRunningGroup(StreamId stream_id);

  // Opens a new live stream, calls `release_primaries` while the previous one still runs, and then
  // closes that. Its remaining databases are taken over like after a crash.
  Status RotateStream(const std::function<void()>& release_primaries);

  // For a graceful shutdown: closes the stream and opens no other.
  void CloseStream(TimePoint deadline);

 private:
  StreamOptions MakeStreamOptions() const;
  Status OpenStreamBeside(std::vector<StreamId> running_ids, TimePoint deadline);
  void ReplaceWhenStopped(StreamWriter& stream);

  const NodeContext& node_;
  std::atomic<bool> is_closing_ = false;

  // Serializes the changes of the live stream.
  FiberMutex replacement_mutex_;
  std::mutex mutex_;
  ConditionVariable replaced_;
  std::shared_ptr<StreamWriter> stream_;
  std::weak_ptr<StreamWriter> previous_stream_;
};

}  // namespace wakedb
