#include "runtime/real/read_ring.h"

#include <liburing.h>

#include "runtime/real/worker.h"

namespace wakedb {
namespace {

// A full queue is submitted early, and the kernel queues the completions that do not fit.
constexpr unsigned kEntryCount = 256;
// From Linux 5.19. Without them, each completion interrupts the worker (journal/peak-reads.md).
constexpr unsigned kCooperativeFlags = IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;

}  // namespace

ReadRing::ReadRing() : ring_(std::make_unique<io_uring>()) {
  if (io_uring_queue_init(kEntryCount, ring_.get(), kCooperativeFlags) == 0 ||
      io_uring_queue_init(kEntryCount, ring_.get(), 0) == 0) {
    descriptor_.number = ring_->ring_fd;
  }
}

ReadRing::~ReadRing() {
  if (descriptor_.number >= 0) io_uring_queue_exit(ring_.get());
}

std::shared_ptr<ReadRing> ReadRing::CreateRing() {
  auto ring = std::make_shared<ReadRing>();
  if (ring->descriptor_.number < 0 || !current_worker->GetPoller().AddDescriptor(ring->descriptor_))
    return nullptr;
  current_worker->SpawnFiber([ring] {
    while (current_worker->WaitUntilReady(ring->descriptor_.input, kNoDeadline)) {
      ring->descriptor_.input.is_ready = false;
      ring->HandleCompletions();
    }
  });
  return ring;
}

void ReadRing::StartRead(int descriptor, uint64_t offset, std::span<char> buffer,
                         CompletionHandler handle_completion) {
  if (io_uring_sq_space_left(ring_.get()) == 0) HandleCompletions();
  io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
  if (entry == nullptr) return handle_completion(-EBUSY);
  io_uring_prep_read(entry, descriptor, buffer.data(), buffer.size(), offset);
  io_uring_sqe_set_data(entry, new CompletionHandler(std::move(handle_completion)));
  // The ring's fiber runs after the current class's turn, and submits all reads of that turn.
  descriptor_.input.is_ready = true;
  if (WorkerFiber* const waiter = std::exchange(descriptor_.input.waiter, nullptr))
    waiter->Resume();
}

void ReadRing::HandleCompletions() {
  // An entry that the kernel has refused for the moment is submitted by the next call.
  if (io_uring_sq_ready(ring_.get()) > 0) io_uring_submit(ring_.get());
  for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0;) {
    const std::unique_ptr<CompletionHandler> handle_completion(
        static_cast<CompletionHandler*>(io_uring_cqe_get_data(entry)));
    const int result = entry->res;
    io_uring_cqe_seen(ring_.get(), entry);
    (*handle_completion)(result);
  }
}

}  // namespace wakedb
