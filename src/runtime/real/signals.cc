#include "runtime/real/signals.h"

#include <sys/signalfd.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <csignal>

#include "runtime/real/worker.h"
#include "runtime/sync.h"

namespace wakedb {
namespace {

sigset_t GetTerminationSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

void BlockTerminationSignals() {
  const sigset_t signals = GetTerminationSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

int WaitForTerminationSignal() {
  const sigset_t signals = GetTerminationSignals();
  const int descriptor = signalfd(-1, &signals, SFD_CLOEXEC);
  WAKEDB_CHECK(descriptor >= 0);
  boost::asio::posix::stream_descriptor stream(current_worker->GetIoContext(), descriptor);
  signalfd_siginfo signal{};
  Future<bool> succeeded;
  stream.async_read_some(
      boost::asio::buffer(&signal, sizeof(signal)),
      [&](boost::system::error_code error, size_t) { succeeded.SetValue(!error); });
  WAKEDB_CHECK(*succeeded.WaitForValue());
  return static_cast<int>(signal.ssi_signo);
}

}  // namespace wakedb
