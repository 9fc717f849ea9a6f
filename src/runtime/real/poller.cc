#include "runtime/real/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <array>
#include <span>

#include "base/prefetch.h"
#include "base/result.h"

namespace wakedb {
namespace {

constexpr size_t kMaxEventsPerPoll = 128;
constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;
constexpr uint32_t kDisconnectEvents = EPOLLRDHUP | kFailureEvents;
constexpr uint32_t kExceptionalInputEvents = EPOLLPRI | kDisconnectEvents;

bool WatchEvents(int epoll_descriptor, PolledDescriptor& descriptor, uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = &descriptor}};
  return epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor.number, &event) == 0;
}

void MarkReady(PolledDescriptor::Direction& direction, std::vector<WorkerFiber*>& waiters) {
  direction.is_ready = true;
  if (direction.waiter != nullptr) waiters.push_back(std::exchange(direction.waiter, nullptr));
}

}  // namespace

Poller::Poller()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      interrupter_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)},
      timer_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)} {
  // Neither is ever read: each write or expiry is a new edge.
  const bool is_open = WatchEvents(epoll_descriptor_, interrupter_, EPOLLIN) &&
                       WatchEvents(epoll_descriptor_, timer_, EPOLLIN);
  WAKEDB_CHECK(is_open && "cannot create an event loop: check the limit on open files");
}

Poller::~Poller() {
  CloseDescriptor(timer_);
  CloseDescriptor(interrupter_);
  close(epoll_descriptor_);
}

bool Poller::AddDescriptor(PolledDescriptor& descriptor) const {
  return WatchEvents(epoll_descriptor_, descriptor, EPOLLIN | EPOLLOUT | kExceptionalInputEvents);
}

int Poller::ReleaseDescriptor(PolledDescriptor& descriptor) const {
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor.number, nullptr);
  return std::exchange(descriptor.number, -1);
}

// close() alone would leave the registration while a starting child process has a duplicate.
void Poller::CloseDescriptor(PolledDescriptor& descriptor) const {
  if (descriptor.number >= 0) close(ReleaseDescriptor(descriptor));
}

void Poller::PollEvents(TimePoint deadline, std::vector<WorkerFiber*>& waiters) {
  const bool may_block = deadline != TimePoint::min();
  if (may_block) ArmTimer(deadline);
  std::array<epoll_event, kMaxEventsPerPoll> buffer;
  const int count = epoll_wait(epoll_descriptor_, buffer.data(), buffer.size(), may_block ? -1 : 0);
  WAKEDB_CHECK(count >= 0 || errno == EINTR);
  const std::span events(buffer.data(), std::max(count, 0));
  for (const epoll_event& event : events) PrefetchMemory(event.data.ptr, sizeof(PolledDescriptor));
  for (const epoll_event& event : events) {
    auto& descriptor = *static_cast<PolledDescriptor*>(event.data.ptr);
    if (event.events & kExceptionalInputEvents) descriptor.has_exceptional_input = true;
    if (event.events & (EPOLLIN | kExceptionalInputEvents)) MarkReady(descriptor.input, waiters);
    if (event.events & (EPOLLOUT | kFailureEvents)) MarkReady(descriptor.output, waiters);
    if (event.events & kDisconnectEvents) descriptor.MarkDisconnected();
  }
  if (std::exchange(timer_.input.is_ready, false)) timer_deadline_ = kNoDeadline;
}

void Poller::InterruptPoll() const { eventfd_write(interrupter_.number, 1); }

// The timer only moves earlier and is never cancelled, so a deadline that is not reached costs no
// system call.
void Poller::ArmTimer(TimePoint deadline) {
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  // Zero would disarm the timer.
  const Duration time = std::max<Duration>(deadline.time_since_epoch(), 1ns);
  const itimerspec schedule{.it_value = {time / 1s, time % 1s / 1ns}};
  WAKEDB_CHECK(timerfd_settime(timer_.number, TFD_TIMER_ABSTIME, &schedule, nullptr) == 0);
}

}  // namespace wakedb
