#include "cluster/peer_connection.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"

namespace wakedb {
namespace {

constexpr size_t kMaxQueuedSize = 4 * kMiB;
constexpr size_t kMaxWholePayloadSize = 1 * kMiB;
constexpr size_t kPartSize = 128 * kKiB;
constexpr size_t kMaxRetainedBufferSize = 256 * kKiB;
constexpr size_t kReadSize = 64 * kKiB;
constexpr int kPingsPerTimeout = 6;
constexpr Duration kIdlePingInterval = 10s;
constexpr Duration kPauseBacklogTimeout = 10s;

void ClearBuffer(std::string& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedBufferSize) buffer.shrink_to_fit();
}

}  // namespace

PeerConnection::PeerConnection(AuthenticatedSocket socket, Duration liveness_timeout)
    : socket_(std::move(socket.socket)),
      peer_(std::move(socket.peer)),
      ping_interval_(liveness_timeout / kPingsPerTimeout),
      silence_timeout_(liveness_timeout + socket.round_trip) {}

Error PeerConnection::ServeFrames(const FrameHandler& handle_frame,
                                  const std::function<bool()>& is_in_use) {
  static auto& connections = RegisterGauge("wakedb_peer_connections", "Open peer connections.");
  connections.Increment();
  TaskGroup group;
  group.SpawnTask([&] { AbortConnection(WriteFrames()); });
  group.SpawnTask([&] { AbortConnection(MonitorLiveness(is_in_use)); });
  AbortConnection(ReadFrames(handle_frame));
  group.JoinAll();
  socket_.reset();
  connections.Decrement();
  if (!IsRetryable(end_cause_->code)) {
    spdlog::error("peer_protocol_error node={} error={:?}", peer_.id, end_cause_->message);
  }
  return *end_cause_;
}

Status PeerConnection::SendFrame(const Frame& frame, TimePoint deadline,
                                 const std::stop_token& stop_token) {
  if (frame.payload.size() > kMaxWholePayloadSize && peer_.GetFormatLevel() >= FormatLevel::kV4)
    return SendFrameInParts(frame, deadline, stop_token);
  return SendWholeFrame(frame, deadline, stop_token);
}

Status PeerConnection::SendFrameInParts(Frame frame, TimePoint deadline,
                                        const std::stop_token& stop_token) {
  RETURN_IF_ERROR(ValidatePayloadSize(frame.payload.size(), kMaxSplitPayloadSize));
  if (!part_sender_.AcquirePermit(deadline, stop_token)) {
    RETURN_IF_ERROR(CheckNotCancelled(stop_token));
    return MakeError(ErrorCode::kUnavailable, "send queue to node {} is full", peer_.id);
  }
  const absl::Cleanup release_permit = [&] { part_sender_.ReleasePermit(); };
  Frame part{FrameType::kPart, frame.stream_number, {}, std::to_underlying(frame.type)};
  Status status;
  for (; status && frame.payload.size() > kPartSize; frame.payload.remove_prefix(kPartSize)) {
    part.payload = frame.payload.substr(0, kPartSize);
    status = SendWholeFrame(part, deadline, stop_token);
  }
  if (status) status = SendWholeFrame(frame, deadline, stop_token);
  if (!status) SendControlFrame({FrameType::kPart, frame.stream_number});
  return status;
}

Status PeerConnection::SendWholeFrame(const Frame& frame, TimePoint deadline,
                                      const std::stop_token& stop_token) {
  RETURN_IF_ERROR(ValidatePayloadSize(frame.payload.size()));
  std::unique_lock lock(mutex_);
  // The queue holds one part at a time, so another frame waits for at most two.
  const auto is_full = [&] {
    return output_.size() >= kMaxQueuedSize || (frame.type == FrameType::kPart && has_queued_part_);
  };
  const bool was_full = is_full();
  if (!output_taken_.WaitUntil(lock, deadline, [&] { return closing_ || !is_full(); })) {
    return MakeError(ErrorCode::kUnavailable, "send queue to node {} is full", peer_.id);
  }
  if (closing_) return MakeError(ErrorCode::kUnavailable, "connection to node {} ended", peer_.id);
  if (was_full && stop_token.stop_requested())
    return MakeError(ErrorCode::kUnavailable, "an unsent call to node {} was cancelled", peer_.id);
  EnqueueFrame(frame);
  return {};
}

void PeerConnection::SendControlFrame(const Frame& frame) {
  const std::lock_guard lock(mutex_);
  if (!closing_) EnqueueFrame(frame);
}

void PeerConnection::FlushPongs() {
  std::unique_lock lock(mutex_);
  output_taken_.WaitUntil(lock, kNoDeadline, [&] { return closing_ || !has_queued_pong_; });
}

Status PeerConnection::WaitForPauseBacklog() {
  std::unique_lock lock(mutex_);
  const auto is_backlog_read = [&] {
    if (const TimePoint time = GetRuntime().DetectLastPauseEnd(); time != pause_end_time_) {
      pause_end_time_ = time;
      required_pong_count_ = ping_count_ + 1;
      EnqueueFrame({FrameType::kPing});
    }
    return pong_count_ >= required_pong_count_;
  };
  if (is_backlog_read()) return {};
  if (pause_backlog_read_.WaitUntil(lock, GetTime() + kPauseBacklogTimeout,
                                    [&] { return closing_ || is_backlog_read(); }) &&
      !closing_) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "the node was paused, and cannot read all that node {} sent meanwhile",
                   peer_.id);
}

void PeerConnection::HandlePong() {
  const std::lock_guard lock(mutex_);
  if (++pong_count_ == required_pong_count_) pause_backlog_read_.NotifyAll();
  // The peer's full send queue may have deferred pongs until the next ping.
  if (pong_count_ < required_pong_count_ && !closing_) EnqueueFrame({FrameType::kPing});
}

void PeerConnection::EnqueueFrame(const Frame& frame) {
  const bool is_liveness_frame = frame.type <= FrameType::kPong;
  if (is_liveness_frame && output_.size() >= kMaxQueuedSize) {
    if (frame.type == FrameType::kPong) ++deferred_pong_count_;
    return;
  }
  AppendFrame(output_, frame);
  // The peer's WaitForPauseBacklog() counts pongs.
  while (frame.type == FrameType::kPong && deferred_pong_count_ > 0 &&
         output_.size() < kMaxQueuedSize) {
    AppendFrame(output_, frame);
    --deferred_pong_count_;
  }
  if (frame.type == FrameType::kPing) ++ping_count_;
  has_queued_part_ |= frame.type == FrameType::kPart;
  has_queued_pong_ |= frame.type == FrameType::kPong;
  output_queued_.NotifyOne();
  if (is_monitor_idle_ && !is_liveness_frame) monitor_wakeup_.NotifyOne();
}

void PeerConnection::Close() {
  const std::lock_guard lock(mutex_);
  closing_ = true;
  pause_backlog_read_.NotifyAll();
  output_queued_.NotifyAll();
  output_taken_.NotifyAll();
}

void PeerConnection::AbortConnection(Status cause) {
  Close();
  socket_->Close();
  const std::lock_guard lock(mutex_);
  if (end_cause_) return;
  end_cause_ = cause ? Error{ErrorCode::kUnavailable, "closed"} : std::move(cause).error();
  end_cause_->message.insert(0, fmt::format("connection to node {} ended: ", peer_.id));
  monitor_wakeup_.NotifyAll();
}

Status PeerConnection::DispatchFrame(Frame frame, const FrameHandler& handle_frame) {
  if (frame.type == FrameType::kPart) return assembler_.AddPart(frame);
  if (!assembler_.IsLastPart(frame)) return handle_frame(frame);
  const Result<std::string> payload = assembler_.TakePayload(frame);
  if (!payload) {
    SendControlFrame({FrameType::kError, frame.stream_number, SerializeValue(payload.error())});
    return {};
  }
  frame.payload = *payload;
  return handle_frame(frame);
}

Status PeerConnection::ReadFrames(const FrameHandler& handle_frame) {
  std::array<char, kReadSize> buffer;
  std::string input;
  while (true) {
    ASSIGN_OR_RETURN(const size_t size, socket_->ReadSome(buffer, kNoDeadline));
    if (size == 0) return MakeError(ErrorCode::kUnavailable, "closed by the peer");
    received_byte_count_ += size;
    unanswered_ping_count_ = 0;
    std::string_view remaining = input.append(buffer.data(), size);
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, ParseFrame(remaining));
      if (!frame) break;
      if (frame->type == FrameType::kPing) SendControlFrame({FrameType::kPong});
      if (frame->type == FrameType::kPong) HandlePong();
      if (frame->type > FrameType::kPong) RETURN_IF_ERROR(DispatchFrame(*frame, handle_frame));
    }
    has_partial_frame_ = !remaining.empty();
    if (!has_partial_frame_) {
      ClearBuffer(input);
      continue;
    }
    input.erase(0, input.size() - remaining.size());
    // The peer's pings wait behind a large frame, so ours must show it that this side is alive.
    const std::lock_guard lock(mutex_);
    if (is_monitor_idle_) monitor_wakeup_.NotifyOne();
  }
}

Status PeerConnection::WriteFrames() {
  std::string batch;
  while (true) {
    {
      std::unique_lock lock(mutex_);
      output_queued_.WaitUntil(lock, kNoDeadline, [&] { return closing_ || !output_.empty(); });
      if (output_.empty()) return {};
      batch.swap(output_);
      has_queued_pong_ = has_queued_part_ = false;
      output_taken_.NotifyAll();
    }
    RETURN_IF_ERROR(socket_->WriteBytes(batch, kNoDeadline));
    ClearBuffer(batch);
  }
}

// Counts pings instead of elapsed time, so that a pause of this process is not attributed to the
// peer.
Status PeerConnection::MonitorLiveness(const std::function<bool()>& is_in_use) {
  std::unique_lock lock(mutex_);
  const auto needs_ping = [&] {
    return unanswered_ping_count_ > 0 || has_partial_frame_ || has_queued_part_ || is_in_use();
  };
  while (!end_cause_) {
    is_monitor_idle_ = !needs_ping();
    const bool is_idle_ping_due = is_monitor_idle_ && !monitor_wakeup_.WaitForNotification(
                                                          lock, GetTime() + kIdlePingInterval);
    is_monitor_idle_ = false;
    monitor_wakeup_.WaitUntil(lock, GetTime() + ping_interval_,
                              [&] { return end_cause_.has_value(); });
    if (unanswered_ping_count_ * ping_interval_ + ping_interval_ / 2 >= silence_timeout_) {
      return MakeError(ErrorCode::kTimeout, "no answer to pings for {:.0f} ms",
                       ToMilliseconds(silence_timeout_));
    }
    if (!is_idle_ping_due && !needs_ping()) continue;
    ++unanswered_ping_count_;
    EnqueueFrame({FrameType::kPing});
  }
  return {};
}

}  // namespace wakedb
