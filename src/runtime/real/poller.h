#pragma once

// Internal to runtime/real.

#include <stop_token>
#include <vector>

#include "base/time.h"

namespace wakedb {

class WorkerFiber;

// A non-blocking file descriptor in a Poller. Events are edge-triggered, so its user clears a
// direction's `is_ready` when it has exhausted that direction.
struct PolledDescriptor {
  struct Direction {
    WorkerFiber* waiter = nullptr;
    bool is_ready = false;
  };

  void MarkDisconnected() {
    is_disconnected = true;
    disconnect_source.request_stop();
  }

  // -1 when closed.
  int number = -1;
  // The end of the stream, an error or urgent data is pending. A short read then does not show that
  // the input is exhausted.
  bool has_exceptional_input = false;
  bool is_disconnected = false;
  Direction input;
  Direction output;
  // Stopped when `is_disconnected` is set. It has a state only after its user has assigned one.
  std::stop_source disconnect_source{std::nostopstate};
};

// One worker's epoll instance and timer. Unlike Asio's reactor, it allocates nothing for a read and
// makes no read that is known to fail (journal/fiber-runtime.md). Only InterruptPoll() is
// thread-safe.
class Poller {
 public:
  Poller();
  Poller(const Poller&) = delete;
  ~Poller();

  // `descriptor` must not move until it is closed. Returns false and sets errno on failure.
  bool AddDescriptor(PolledDescriptor& descriptor) const;
  // Stops polling an open descriptor, and transfers its number to the caller.
  int ReleaseDescriptor(PolledDescriptor& descriptor) const;
  void CloseDescriptor(PolledDescriptor& descriptor) const;

  // Marks the ready descriptors, and moves their waiters to `waiters`. If there is no event, it
  // blocks at most until `deadline`. TimePoint::min() never blocks.
  void PollEvents(TimePoint deadline, std::vector<WorkerFiber*>& waiters);
  // Makes the current or next PollEvents() return.
  void InterruptPoll() const;

 private:
  void ArmTimer(TimePoint deadline);

  const int epoll_descriptor_;
  PolledDescriptor interrupter_;
  PolledDescriptor timer_;
  TimePoint timer_deadline_ = kNoDeadline;
};

}  // namespace wakedb
