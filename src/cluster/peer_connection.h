#pragma once

#include "cluster/frame_assembler.h"
#include "cluster/peer_handshake.h"
#include "runtime/sync.h"

namespace wakedb {

// Sends and receives frames, and detects a silent peer. Frames queued in one scheduler pass leave
// in one write. Thread-safe, except for ServeFrames().
class PeerConnection {
 public:
  using FrameHandler = std::function<Status(const Frame&)>;

  PeerConnection(AuthenticatedSocket socket, Duration liveness_timeout);

  // Runs the connection on the socket's worker until it ends, and returns the cause: kTimeout if
  // the peer was silent. An error from `handle_frame` ends it too. The peer is pinged often while
  // `is_in_use` returns true, and rarely otherwise. Neither function may suspend.
  Error ServeFrames(const FrameHandler& handle_frame, const std::function<bool()>& is_in_use);

  // Suspends while the send queue is full, and then fails if `stop_token` is stopped. After an
  // error the frame is never handled. A large one is sent in parts, which other frames pass.
  Status SendFrame(const Frame& frame, TimePoint deadline, const std::stop_token& stop_token = {});
  // Never suspends. For small frames whose number is bounded by other traffic.
  void SendControlFrame(const Frame& frame);
  // Suspends until the answers to all received pings have been passed to the socket.
  void FlushPongs();
  // Suspends until the frames that the peer had queued by the end of this process's last pause have
  // been handled. Fails with kUnavailable. Only for the socket's worker.
  Status WaitForPauseBacklog();
  // Ends the connection once the queued frames are written.
  void Close();

  const NodeInfo& GetPeer() const { return peer_; }
  // Only for the socket's worker.
  uint64_t GetReceivedByteCount() const { return received_byte_count_; }

 private:
  Status SendFrameInParts(Frame frame, TimePoint deadline, const std::stop_token& stop_token);
  Status SendWholeFrame(const Frame& frame, TimePoint deadline, const std::stop_token& stop_token);
  Status DispatchFrame(Frame frame, const FrameHandler& handle_frame);
  Status ReadFrames(const FrameHandler& handle_frame);
  Status WriteFrames();
  Status MonitorLiveness(const std::function<bool()>& is_in_use);
  void HandlePong();
  void EnqueueFrame(const Frame& frame);
  void AbortConnection(Status cause);

  std::unique_ptr<Socket> socket_;
  const NodeInfo peer_;
  const Duration ping_interval_;
  const Duration silence_timeout_;
  // Only the socket's worker uses these five.
  FrameAssembler assembler_;
  uint64_t received_byte_count_ = 0;
  int unanswered_ping_count_ = 0;
  bool has_partial_frame_ = false;
  TimePoint pause_end_time_ = GetRuntime().DetectLastPauseEnd();

  // Held while a frame is sent in parts.
  Semaphore part_sender_{1};

  std::mutex mutex_;
  ConditionVariable output_queued_;
  ConditionVariable output_taken_;
  ConditionVariable monitor_wakeup_;
  ConditionVariable pause_backlog_read_;
  std::string output_;
  uint64_t ping_count_ = 0;
  uint64_t pong_count_ = 0;
  // Pongs that did not fit in `output_`. They are sent with the next one.
  uint64_t deferred_pong_count_ = 0;
  // One more than `ping_count_` after the last pause, so one of that many pongs was queued later.
  uint64_t required_pong_count_ = 0;
  bool has_queued_pong_ = false;
  bool has_queued_part_ = false;
  bool is_monitor_idle_ = false;
  bool closing_ = false;
  std::optional<Error> end_cause_;
};

}  // namespace wakedb
