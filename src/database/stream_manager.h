#pragma once

#include <atomic>
#include <memory>

#include "database/node_context.h"
#include "runtime/sync.h"

namespace wakedb {

// Holds the node's one live log stream, and replaces it when it is sealed (A5). Thread-safe.
class StreamManager {
 public:
  explicit StreamManager(const NodeContext& node) : node_(node) {}

  // Must succeed once before any other call.
  Status OpenStream(TimePoint deadline);

  // Returns a stream that the node's heartbeat names, waiting for a replacement if necessary.
  Result<std::shared_ptr<StreamWriter>> WaitForStream(TimePoint deadline);

  // Returns the id of the live stream, or no id while it is being replaced. Never suspends.
  std::optional<StreamId> GetLiveStreamId();

  // For a graceful shutdown: closes the stream and opens no other.
  void CloseStream(TimePoint deadline);

 private:
  void ReplaceWhenStopped(StreamWriter& stream);

  const NodeContext& node_;
  std::atomic<bool> is_closing_ = false;

  std::mutex mutex_;
  ConditionVariable replaced_;
  std::shared_ptr<StreamWriter> stream_;
};

}  // namespace wakedb
