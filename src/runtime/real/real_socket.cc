#include "runtime/real/real_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <boost/container/static_vector.hpp>
#include <system_error>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace wakedb {
namespace {

constexpr Duration kLingerTimeout = 2s;
constexpr size_t kMaxBuffersPerWrite = 64;
constexpr size_t kPrefetchedBufferBytes = 512;
constexpr int kDescriptorFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kEnabled = 1;

// Skips `offset` bytes of the first buffer.
ssize_t SendBuffers(int descriptor, std::span<const std::string_view> buffers, size_t offset) {
  if (buffers.size() == 1) {
    return send(descriptor, buffers[0].data() + offset, buffers[0].size() - offset, MSG_NOSIGNAL);
  }
  boost::container::static_vector<iovec, kMaxBuffersPerWrite> batch;
  for (std::string_view bytes : buffers.first(std::min(buffers.size(), batch.capacity()))) {
    bytes.remove_prefix(std::exchange(offset, 0));
    batch.push_back({const_cast<char*>(bytes.data()), bytes.size()});
  }
  const msghdr message{.msg_iov = batch.data(), .msg_iovlen = batch.size()};
  return sendmsg(descriptor, &message, MSG_NOSIGNAL);
}

}  // namespace

std::unexpected<Error> MakeSocketError(std::string_view operation, int error) {
  const bool is_timeout = error == kDeadlineExceeded;
  return MakeError(is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{} failed: {}",
                   operation,
                   is_timeout ? "deadline exceeded" : std::system_category().message(error));
}

int RealSocket::RegisterDescriptor(int descriptor) {
  if (descriptor < 0) return errno;
  descriptor_.number = descriptor;
  registries_[worker_->GetIndex()].push_back(*this);
  return worker_->GetPoller().AddDescriptor(descriptor_) ? 0 : errno;
}

void RealSocket::ConfigureConnection() {
  // A connection that is already broken fails its first read or write.
  setsockopt(descriptor_.number, IPPROTO_TCP, TCP_NODELAY, &kEnabled, sizeof(kEnabled));
  needs_linger_ = true;
}

int RealSocket::ConnectTo(const sockaddr& address, socklen_t address_size, TimePoint deadline) {
  if (deadline <= ReadBootTime()) return kDeadlineExceeded;
  int error = RegisterDescriptor(socket(address.sa_family, SOCK_STREAM | kDescriptorFlags, 0));
  if (error == 0 && connect(descriptor_.number, &address, address_size) != 0) error = errno;
  if (error == EINPROGRESS) {
    // epoll reports the state as of the poll, so the events of the unconnected socket are gone.
    if (!worker_->WaitUntilReady(descriptor_.output, deadline)) return kDeadlineExceeded;
    socklen_t error_size = sizeof(error);
    getsockopt(descriptor_.number, SOL_SOCKET, SO_ERROR, &error, &error_size);
  } else {
    worker_->YieldFiber();  // A caller that retries at once must not block the worker.
  }
  if (error == 0) ConfigureConnection();
  return error;
}

int RealSocket::ListenOn(sockaddr& address, socklen_t address_size) {
  const int descriptor = socket(address.sa_family, SOCK_STREAM | kDescriptorFlags, 0);
  if (const int error = RegisterDescriptor(descriptor)) return error;
  const bool is_listening =
      setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &kEnabled, sizeof(kEnabled)) == 0 &&
      bind(descriptor, &address, address_size) == 0 && listen(descriptor, SOMAXCONN) == 0 &&
      getsockname(descriptor, &address, &address_size) == 0;
  return is_listening ? 0 : errno;
}

int RealSocket::AdoptConnection(int descriptor) {
  const int error = RegisterDescriptor(descriptor);
  if (error == 0) ConfigureConnection();
  return error;
}

Result<int> RealSocket::AcceptDescriptor() {
  while (true) {
    const int descriptor = accept4(descriptor_.number, nullptr, nullptr, kDescriptorFlags);
    if (descriptor >= 0) return descriptor;
    if (errno == ECONNABORTED || errno == EPROTO) continue;
    if (errno != EAGAIN) return MakeSocketError("accept", errno);
    descriptor_.input.is_ready = false;
    worker_->WaitUntilReady(descriptor_.input, kNoDeadline);
  }
}

Result<size_t> RealSocket::ReadSome(std::span<char> buffer, TimePoint deadline) {
  // Otherwise a fast sender would keep the worker from its other fibers.
  if (descriptor_.input.is_ready && IsOpen() && ReadBootTime() < deadline) worker_->YieldFiber();
  while (true) {
    const bool is_ready = worker_->WaitUntilReady(descriptor_.input, deadline);
    if (!IsOpen()) return MakeSocketError("socket read", ENOTCONN);
    PrefetchMemory(buffer.data(), std::min(buffer.size(), kPrefetchedBufferBytes));
    const ssize_t size = recv(descriptor_.number, buffer.data(), buffer.size(), 0);
    if (size >= 0) {
      descriptor_.input.is_ready =
          std::cmp_equal(size, buffer.size()) || descriptor_.has_exceptional_input;
      if (size == 0) needs_linger_ = false;
      // After a pause, timers expire before the poller reports what followed these bytes.
      if (!is_ready) PollDisconnect();
      return size;
    }
    if (errno != EAGAIN) return MakeSocketError("socket read", errno);
    if (!is_ready) return MakeSocketError("socket read", kDeadlineExceeded);
    descriptor_.input.is_ready = false;
  }
}

bool RealSocket::WaitForInput(TimePoint deadline) {
  if (deadline == TimePoint::min()) return descriptor_.input.is_ready;
  return worker_->WaitUntilReady(descriptor_.input, deadline);
}

Status RealSocket::WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) {
  size_t offset = 0;
  while (IsOpen()) {
    for (; !buffers.empty() && offset >= buffers[0].size(); buffers = buffers.subspan(1)) {
      offset -= buffers[0].size();
    }
    if (buffers.empty()) return {};
    if (const ssize_t size = SendBuffers(descriptor_.number, buffers, offset); size >= 0) {
      offset += size;
      continue;
    }
    if (errno != EAGAIN) return MakeSocketError("socket write", errno);
    descriptor_.output.is_ready = false;
    if (!worker_->WaitUntilReady(descriptor_.output, deadline)) {
      return MakeSocketError("socket write", kDeadlineExceeded);
    }
  }
  return MakeSocketError("socket write", ENOTCONN);
}

// Closing a descriptor that has or later gets unread input resets the connection and discards
// unsent output, so a background fiber first reads to the end of the stream.
void RealSocket::Close() {
  if (detached_descriptor_ >= 0) close(std::exchange(detached_descriptor_, -1));
  if (!IsOpen()) return;
  for (WorkerFiber* waiter : {descriptor_.input.waiter, descriptor_.output.waiter}) {
    if (waiter != nullptr) waiter->Resume();
  }
  if (needs_linger_ && shutdown(descriptor_.number, SHUT_WR) == 0) StartLingering();
  CloseDescriptor();
}

void RealSocket::Abort() {
  const int descriptor = IsOpen() ? descriptor_.number : detached_descriptor_;
  if (descriptor < 0) return;
  constexpr linger kReset{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &kReset, sizeof(kReset));
  needs_linger_ = false;
  Close();
}

bool RealSocket::DetachFromWorker() {
  if (!IsOpen()) return false;
  detached_descriptor_ = worker_->GetPoller().ReleaseDescriptor(descriptor_);
  unlink();
  return true;
}

void RealSocket::AttachToWorker() {
  worker_ = current_worker;
  if (RegisterDescriptor(std::exchange(detached_descriptor_, -1)) != 0) Close();
}

std::stop_token RealSocket::GetDisconnectToken() {
  std::stop_source& source = descriptor_.disconnect_source;
  if (!source.stop_possible()) source = {};
  if (descriptor_.is_disconnected) source.request_stop();
  return source.get_token();
}

Duration RealSocket::ReadInputAge() {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor_.number, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

bool RealSocket::PollDisconnect() {
  pollfd request{.fd = descriptor_.number, .events = POLLRDHUP};
  if (poll(&request, 1, 0) > 0) descriptor_.MarkDisconnected();
  return descriptor_.is_disconnected;
}

void RealSocket::StartLingering() {
  auto socket = std::make_unique<RealSocket>(registries_, linger_budget_);
  if (--linger_budget_ < 0 ||
      socket->RegisterDescriptor(worker_->GetPoller().ReleaseDescriptor(descriptor_)) != 0) {
    ++linger_budget_;
    return;
  }
  SpawnFiber([socket = std::move(socket)] {
    socket->DiscardInput(GetTime() + kLingerTimeout);
    ++socket->linger_budget_;
  });
}

void RealSocket::CloseDescriptor() {
  worker_->GetPoller().CloseDescriptor(descriptor_);
  descriptor_.input.is_ready = descriptor_.output.is_ready = true;
  unlink();
}

void RealSocket::DiscardInput(TimePoint deadline) {
  std::array<char, 16 * kKiB> buffer;
  while (GetTime() < deadline && ReadSome(buffer, deadline).value_or(0) > 0) {
  }
}

}  // namespace wakedb
