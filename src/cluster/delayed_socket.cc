#include "cluster/delayed_socket.h"

#include <deque>

#include "base/bytes.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

constexpr size_t kMaxBufferedSize = 64 * kMiB;
constexpr Duration kWriteTimeout = 30s;

// A byte queue whose content becomes readable after a fixed delay.
class DelayQueue {
 public:
  explicit DelayQueue(Duration delay) : delay_(delay) {}

  Status WriteBytes(std::string_view bytes, TimePoint deadline) {
    std::unique_lock lock(mutex_);
    if (!changed_.WaitUntil(lock, deadline, [&] { return closed_ || size_ < kMaxBufferedSize; })) {
      return MakeError(ErrorCode::kTimeout, "socket write failed: deadline exceeded");
    }
    if (closed_) return MakeError(ErrorCode::kUnavailable, "socket write failed: it is closed");
    if (!bytes.empty()) AppendSegment(bytes);
    return {};
  }

  void Close() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(closed_, true)) AppendSegment("");
  }

  bool WaitForInput(TimePoint deadline) {
    std::unique_lock lock(mutex_);
    while (GetTime() < GetDueTime()) {
      if (GetTime() >= deadline) return false;
      changed_.WaitForNotification(lock, std::min(deadline, GetDueTime()));
    }
    return true;
  }

  // There is one reader, so input that is due stays due.
  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) {
    if (!WaitForInput(deadline))
      return MakeError(ErrorCode::kTimeout, "socket read failed: deadline exceeded");
    const std::lock_guard lock(mutex_);
    Segment& segment = segments_.front();
    const size_t size = segment.bytes.copy(buffer.data(), buffer.size(), segment.offset);
    segment.offset += size;
    size_ -= size;
    if (size > 0 && segment.offset == segment.bytes.size()) segments_.pop_front();
    changed_.NotifyAll();
    return size;
  }

 private:
  // An empty segment is the end of the stream.
  struct Segment {
    TimePoint due_time;
    std::string bytes;
    size_t offset = 0;
  };

  TimePoint GetDueTime() const { return segments_.empty() ? kNoDeadline : segments_[0].due_time; }

  void AppendSegment(std::string_view bytes) {
    segments_.push_back({GetTime() + delay_, std::string(bytes)});
    size_ += bytes.size();
    changed_.NotifyAll();
  }

  const Duration delay_;
  std::mutex mutex_;
  ConditionVariable changed_;
  std::deque<Segment> segments_;
  size_t size_ = 0;
  bool closed_ = false;
};

void CopyUntilClosed(auto& source, auto& destination) {
  std::string buffer(64 * kKiB, '\0');
  while (const size_t size = source.ReadSome(buffer, kNoDeadline).value_or(0)) {
    if (!destination.WriteBytes({buffer.data(), size}, GetTime() + kWriteTimeout)) return;
  }
}

class DelayedSocket final : public Socket {
 public:
  DelayedSocket(const std::shared_ptr<Socket>& socket, Duration delay)
      : input_(std::make_shared<DelayQueue>(delay)), output_(std::make_shared<DelayQueue>(delay)) {
    SpawnFiber([socket, input = input_] {
      CopyUntilClosed(*socket, *input);
      input->Close();
    });
    SpawnFiber([socket, output = output_] {
      CopyUntilClosed(*output, *socket);
      output->Close();
      socket->Close();
    });
  }
  ~DelayedSocket() override { Close(); }

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override {
    return input_->ReadSome(buffer, deadline);
  }

  bool WaitForInput(TimePoint deadline) override { return input_->WaitForInput(deadline); }

  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override {
    for (const std::string_view bytes : buffers) {
      RETURN_IF_ERROR(output_->WriteBytes(bytes, deadline));
    }
    return {};
  }

  void Close() override {
    input_->Close();
    output_->Close();
  }

 private:
  const std::shared_ptr<DelayQueue> input_;
  const std::shared_ptr<DelayQueue> output_;
};

}  // namespace

std::unique_ptr<Socket> CreateDelayedSocket(std::unique_ptr<Socket> socket, Duration round_trip) {
  return std::make_unique<DelayedSocket>(std::move(socket), round_trip / 2);
}

}  // namespace wakedb
