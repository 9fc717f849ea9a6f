#include "cluster/message_stream.h"

namespace wakedb {
namespace {

// Includes the queue's overhead, so that the window also bounds the number of empty messages.
size_t GetChargedSize(std::string_view message) { return message.size() + 64; }

}  // namespace

Status MessageStream::SendMessage(std::string_view message) {
  RETURN_IF_ERROR(ValidatePayloadSize(message.size()));
  const std::lock_guard send_lock(send_mutex_);
  {
    std::unique_lock lock(mutex_);
    changed_.WaitUntil(lock, kNoDeadline, [&] { return ended_ || sent_size_ < window_size_; });
    if (ended_) {
      return MakeError(ErrorCode::kUnavailable, "stream to node {} has ended",
                       connection_.GetPeer().id);
    }
    sent_size_ += GetChargedSize(message);
  }
  return connection_.SendFrame({FrameType::kMessage, stream_number_, message}, kNoDeadline);
}

std::optional<std::string> MessageStream::ReceiveMessage(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  changed_.WaitUntil(lock, deadline, [&] { return ended_ || !messages_.empty(); });
  if (messages_.empty() || (!ended_ && GetTime() >= deadline)) return std::nullopt;
  std::string message = std::move(messages_.front());
  messages_.pop_front();
  consumed_size_ += GetChargedSize(message);
  if (consumed_size_ >= window_size_ / 4) {
    connection_.SendControlFrame(
        {FrameType::kCredit, stream_number_, SerializeValue(consumed_size_)});
    received_size_ -= std::exchange(consumed_size_, 0);
  }
  return message;
}

Status MessageStream::HandleFrame(const Frame& frame) {
  const std::lock_guard lock(mutex_);
  if (frame.type == FrameType::kMessage && received_size_ < window_size_) {
    received_size_ += GetChargedSize(frame.payload);
    messages_.emplace_back(frame.payload);
  } else if (frame.type == FrameType::kCredit) {
    ASSIGN_OR_RETURN(const auto credit, DeserializeValue<size_t>(frame.payload, "credit frame"));
    sent_size_ -= std::min(credit, sent_size_);
  } else {
    return MakeError(ErrorCode::kCorrupt, "unexpected frame of type {} with {} bytes unconsumed",
                     std::to_underlying(frame.type), received_size_);
  }
  changed_.NotifyAll();
  return {};
}

void MessageStream::EndStream() {
  const std::lock_guard lock(mutex_);
  ended_ = true;
  changed_.NotifyAll();
}

}  // namespace wakedb
