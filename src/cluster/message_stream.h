#pragma once

#include <list>

#include "cluster/peer_connection.h"

namespace wakedb {

// The ordered messages of one call or channel, with credit-based flow control: a sender stops while
// `window_size` bytes are unconsumed, so the connection's reader never waits for a slow consumer.
// Thread-safe. `connection` must outlive it.
class MessageStream {
 public:
  // Both ends of a stream must use the same size.
  static constexpr size_t kCallWindowSize = 2 * kMiB;
  static constexpr size_t kChannelWindowSize = 16 * kMiB;

  MessageStream(PeerConnection& connection, uint64_t stream_number, size_t window_size)
      : connection_(connection), stream_number_(stream_number), window_size_(window_size) {}

  // Fails with kUnavailable once the stream has ended.
  Status SendMessage(std::string_view message);
  // Returns no message once the stream has ended and its queue is empty, or at `deadline`.
  std::optional<std::string> ReceiveMessage(TimePoint deadline);
  // Takes a kMessage or kCredit frame. Any other is a protocol error.
  Status HandleFrame(const Frame& frame);
  void EndStream();

 private:
  PeerConnection& connection_;
  const uint64_t stream_number_;
  const size_t window_size_;

  std::mutex mutex_;
  ConditionVariable changed_;
  std::list<std::string> messages_;
  // Sent, received and consumed bytes for which no credit was returned yet.
  size_t sent_size_ = 0;
  size_t received_size_ = 0;
  size_t consumed_size_ = 0;
  bool ended_ = false;
  // Keeps concurrent senders in arrival order.
  FiberMutex send_mutex_;
};

}  // namespace wakedb
