// The contracts that the real and the simulated runtime share.

#include "runtime/disk.h"
#include "runtime/openssl_pointer.h"
#include "runtime/real/real_runtime.h"
#include "runtime/simulation/simulation.h"
#include "tests/runtime/socket_pair.h"
#include "tests/support/assertions.h"
#include "tests/support/test_certificate.h"

namespace wakedb {
namespace {

void RunOnBothRuntimes(const std::function<void()>& test) {
  RunSimulation(1, [&](Simulation&) { test(); });
  SCOPED_TRACE("real runtime");
  RunOnRealRuntime({}, test);
}

// Sends more than the kernel buffers hold, so that both directions are in use at once.
void ExpectFullDuplexEcho(SocketPair& sockets) {
  std::string expected;
  while (expected.size() < 16 * kMiB) AppendFixed(expected, GenerateRandom());
  std::vector<std::string_view> buffers = {""};
  for (size_t offset = 0; offset < expected.size(); offset += buffers.back().size()) {
    // Several buffers can share a TLS record, and one can span several.
    constexpr size_t kSizes[] = {0, 1, 700, 16'383, 16'384, 100'003};
    const size_t size_bytes = kSizes[GenerateRandom() % std::size(kSizes)];
    buffers.push_back(std::string_view(expected).substr(offset, size_bytes));
  }
  TaskGroup group;
  group.SpawnTask([&] { EchoBytes(*sockets.server); });
  group.SpawnTask([&] { EXPECT_OK(sockets.client->WriteBuffers(buffers, kNoDeadline)); });
  EXPECT_TRUE(ReadBytes(*sockets.client, expected.size()).value() == expected);
  sockets.client->Close();
}

Result<SocketPair> ConnectTlsPair(const TlsOptions& server_options,
                                  const TlsOptions& client_options, const std::string& host) {
  ASSIGN_OR_RETURN(const auto server_context, CreateTlsContext(server_options));
  ASSIGN_OR_RETURN(const auto client_context, CreateTlsContext(client_options));
  SocketPair sockets = ConnectSocketPair();
  TaskGroup group;
  group.SpawnTask([&] {
    sockets.server =
        server_context->HandshakeAsServer(std::move(sockets.server), kNoDeadline).value_or(nullptr);
  });
  ASSIGN_OR_RETURN(sockets.client,
                   client_context->HandshakeAsClient(std::move(sockets.client), host, kNoDeadline));
  group.JoinAll();
  return sockets;
}

TEST(RuntimeContract, ResumeBeforeSuspendIsNotLost) {
  RunOnBothRuntimes([] {
    const TimePoint deadline = GetTime() + 10min;
    GetRuntime().GetCurrentFiber().Resume();
    GetRuntime().GetCurrentFiber().Suspend(deadline);
    EXPECT_TRUE(GetTime() < deadline);
  });
}

TEST(RuntimeContract, DeadlineReplacesAnEarlierOrLaterOneThatWasNotReached) {
  RunOnBothRuntimes([] {
    for (const Duration unreached_timeout : {Duration(5ms), Duration(1min)}) {
      Future<bool> future;
      TaskGroup group;
      group.SpawnTask([&] { future.SetValue(true); });
      const TimePoint start_time = GetTime();
      future.WaitForValue(start_time + unreached_timeout);
      SleepFor(10ms);
      EXPECT_TRUE(GetTime() >= start_time + 10ms && GetTime() < start_time + 1min);
    }
  });
}

TEST(RuntimeContract, YieldingFiberStarvesNeitherTimersNorSockets) {
  RunOnBothRuntimes([] {
    bool finished = false;
    TaskGroup group;
    group.SpawnTask([&] {
      while (!finished) YieldFiber();
    });
    SleepFor(1ms);
    EXPECT_NE(ConnectSocketPair().server, nullptr);
    RunBlocking([] { EXPECT_EQ(current_runtime, nullptr); });
    finished = true;
  });
}

TEST(RuntimeContract, AbandonsFibersWithoutRunningDestructors) {
  RunOnBothRuntimes([] {
    const auto create_guard = [] {
      return std::shared_ptr<void>(nullptr, [](void*) { ADD_FAILURE() << "destructor ran"; });
    };
    Future<bool> started;
    SpawnFiber([&, captured = create_guard()] {
      const auto local = create_guard();
      started.SetValue(true);
      SleepFor(1h);
    });
    started.WaitForValue();
    SpawnFiber([captured = create_guard()] { ADD_FAILURE() << "fiber ran after the main task"; });
  });
}

TEST(RuntimeContract, TemporaryFileReadsZerosWhereUnwritten) {
  RunOnBothRuntimes([] {
    ASSERT_OK_AND_ASSIGN(const auto file, GetRuntime().GetDisk().CreateTemporaryFile());
    ASSERT_OK(file->WriteAt(kMiB - 1, "abc"));
    std::string buffer(6, 'x');
    ASSERT_OK(file->ReadAt(kMiB - 2, buffer));
    EXPECT_EQ(buffer, std::string("\0abc\0\0", 6));
  });
}

TEST(RuntimeContract, TemporaryFileAppliesBatchInOrder) {
  RunOnBothRuntimes([] {
    ASSERT_OK_AND_ASSIGN(const auto file, GetRuntime().GetDisk().CreateTemporaryFile());
    const FileWrite writes[] = {{4, "ef"}, {0, "axxd"}, {1, "bc"}};
    ASSERT_OK(file->WriteBatch(writes));
    std::string buffer(6, 'x');
    ASSERT_OK(file->ReadAt(0, buffer));
    EXPECT_EQ(buffer, "abcdef");
  });
}

TEST(SocketContract, TransfersInBothDirectionsAtOnce) {
  RunOnBothRuntimes([] {
    SocketPair sockets = ConnectSocketPair();
    ExpectFullDuplexEcho(sockets);
  });
}

TEST(SocketContract, ReportsEndOfStreamThatArrivesWithTheLastBytes) {
  RunOnBothRuntimes([] {
    const SocketPair sockets = ConnectSocketPair();
    ASSERT_OK(sockets.server->WriteBytes("ab", kNoDeadline));
    sockets.server->Close();
    std::array<char, 16> buffer;
    const TimePoint deadline = GetTime() + 1min;
    std::string received;
    while (const size_t size = sockets.client->ReadSome(buffer, deadline).value()) {
      received.append(buffer.data(), size);
    }
    EXPECT_EQ(received, "ab");
    EXPECT_TRUE(GetTime() < deadline);
  });
}

TEST(SocketContract, StaysUsableAfterReadTimeout) {
  RunOnBothRuntimes([] {
    const SocketPair sockets = ConnectSocketPair();
    EXPECT_ERROR(ReadBytes(*sockets.client, 1, GetTime() + 1ms), ErrorCode::kTimeout);
    EXPECT_ERROR(ReadBytes(*sockets.client, 1, GetTime()), ErrorCode::kTimeout);
    ASSERT_OK(sockets.server->WriteBytes("ab", GetTime()));
    EXPECT_EQ(ReadBytes(*sockets.client, 1).value(), "a");
    EXPECT_EQ(ReadBytes(*sockets.client, 1, GetTime()).value(), "b");
  });
}

TEST(SocketContract, WriteTimesOutWhenPeerDoesNotRead) {
  RunOnBothRuntimes([] {
    EXPECT_ERROR(
        ConnectSocketPair().client->WriteBytes(std::string(64 * kMiB, 'x'), GetTime() + 50ms),
        ErrorCode::kTimeout);
  });
}

TEST(SocketContract, CloseFailsPendingCalls) {
  RunOnBothRuntimes([] {
    const SocketPair sockets = ConnectSocketPair();
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_ERROR(ReadBytes(*sockets.client), ErrorCode::kUnavailable); });
    group.SpawnTask([&] {
      EXPECT_ERROR(sockets.client->WriteBytes(std::string(64 * kMiB, 'x'), kNoDeadline),
                   ErrorCode::kUnavailable);
    });
    SleepFor(1ms);
    sockets.client->Close();
  });
}

TEST(SocketContract, CloseWithUnreadInputDeliversOutput) {
  RunOnBothRuntimes([] {
    SocketPair sockets = ConnectSocketPair();
    ASSERT_OK(sockets.client->WriteBytes("unread", kNoDeadline));
    TaskGroup group;
    group.SpawnTask([&] {
      EXPECT_OK(sockets.server->WriteBytes(std::string(8 * kMiB, 'x'), kNoDeadline));
      sockets.server.reset();
    });
    EXPECT_EQ(ReadBytes(*sockets.client).value_or("").size(), 8 * kMiB);
  });
}

TEST(SocketContract, PortIsInUseUntilListenerIsDestroyed) {
  RunOnBothRuntimes([] {
    Network& network = GetRuntime().GetNetwork();
    ASSERT_OK_AND_ASSIGN(auto listener, network.Listen({"127.0.0.1", 0}, [](auto) {}));
    const Address address = listener->GetAddress();
    EXPECT_ERROR(network.Listen(address, [](auto) {}), ErrorCode::kUnavailable, "already in use");
    listener.reset();
    const auto socket = network.Connect(address, kNoDeadline);
    EXPECT_TRUE(!socket && IsConnectionRefused(socket.error()));
  });
}

TEST(Tls, TransfersInBothDirectionsAndReportsEndOfStream) {
  const TestCertificate certificate;
  const TlsOptions options = certificate.GetTlsOptions();
  RunOnBothRuntimes([&] {
    for (const char* host : {"localhost", "127.0.0.1"}) {
      ASSERT_OK_AND_ASSIGN(SocketPair sockets, ConnectTlsPair(options, options, host));
      EXPECT_ERROR(ReadBytes(*sockets.client, 1, GetTime() + 1ms), ErrorCode::kTimeout);
      ExpectFullDuplexEcho(sockets);
      EXPECT_EQ(ReadBytes(*sockets.server).value(), "");
    }
  });
}

TEST(Tls, RejectsWrongHostUntrustedCertificateAndBadFiles) {
  const TestCertificate certificate;
  const TestCertificate other_certificate;
  TlsOptions options = certificate.GetTlsOptions();
  RunSimulation(1, [&](Simulation&) {
    for (const char* host : {"other.test", "127.0.0.2"}) {
      EXPECT_ERROR(ConnectTlsPair(options, options, host), ErrorCode::kUnavailable, "mismatch");
    }
    EXPECT_ERROR(ConnectTlsPair(options, options, ""), ErrorCode::kInvalidArgument);
    EXPECT_ERROR(ConnectTlsPair(options, other_certificate.GetTlsOptions(), "localhost"),
                 ErrorCode::kUnavailable, "TLS handshake failed");
  });
  options.private_key_file = other_certificate.GetTlsOptions().private_key_file;
  EXPECT_ERROR(CreateTlsContext(options), ErrorCode::kInvalidArgument, "private_key_file");
  EXPECT_ERROR(CreateTlsContext({.ca_file = "missing.pem"}), ErrorCode::kInvalidArgument,
               "No such file");
}

// Changes OpenSSL's configuration for the whole process.
std::shared_ptr<TlsContext> CreateContextWithPolicy(const TlsOptions& options,
                                                    std::string_view policy) {
  const std::string text = fmt::format(
      "openssl_conf=init\n[init]\nssl_conf=ssl\n[ssl]\nsystem_default=policy\n[policy]\n{}\n",
      policy);
  const OpenSslPointer<BIO, &BIO_free> input(BIO_new_mem_buf(text.data(), text.size()));
  const OpenSslPointer<CONF, &NCONF_free> config(NCONF_new(nullptr));
  WAKEDB_CHECK(NCONF_load_bio(config.get(), input.get(), nullptr) == 1 &&
               CONF_modules_load(config.get(), nullptr, 0) == 1);
  return CreateTlsContext(options).value();
}

TEST(Tls, KeepsAHigherMinimumVersionOfTheSystem) {
  const auto connect_to_older_server = [] {
    const TestCertificate certificate;
    const auto server = CreateContextWithPolicy(certificate.GetTlsOptions(), "MaxProtocol=TLSv1.2");
    const auto client = CreateContextWithPolicy(certificate.GetTlsOptions(), "MinProtocol=TLSv1.3");
    RunSimulation(1, [&](Simulation&) {
      SocketPair sockets = ConnectSocketPair();
      SpawnFiber(
          [&] { std::ignore = server->HandshakeAsServer(std::move(sockets.server), kNoDeadline); });
      const auto socket =
          client->HandshakeAsClient(std::move(sockets.client), "localhost", kNoDeadline);
      fmt::print(stderr, "{}", socket ? "connected" : socket.error().message);
      _exit(0);
    });
  };
  EXPECT_EXIT(connect_to_older_server(), testing::ExitedWithCode(0), "protocol version");
}

// One client connects to a server with each of `server_groups`. Prints 1 for a success and 0 for a
// failure, and exits.
void PrintHandshakeOutcomes(std::initializer_list<std::string> server_groups) {
  const TestCertificate certificate;
  // From OpenSSL 3.5 on, each asterisk requests a key share.
  const auto client = CreateContextWithPolicy(
      certificate.GetTlsOptions(),
      OpenSSL_version_num() >= 0x30500000 ? "Groups=*X25519:*P-256" : "Groups=X25519:P-256");
  RunSimulation(1, [&](Simulation&) {
    std::string outcomes;
    for (const std::string& groups : server_groups) {
      const auto server = CreateContextWithPolicy(certificate.GetTlsOptions(), "Groups=" + groups);
      SocketPair sockets = ConnectSocketPair();
      TaskGroup group;
      group.SpawnTask(
          [&] { std::ignore = server->HandshakeAsServer(std::move(sockets.server), kNoDeadline); });
      const auto socket =
          client->HandshakeAsClient(std::move(sockets.client), "localhost", kNoDeadline);
      outcomes += socket ? '1' : '0';
      group.JoinAll();
    }
    fmt::print(stderr, "outcomes={};", outcomes);
    _exit(0);
  });
}

TEST(Tls, OffersOnlyTheFirstGroupUntilAServerRejectsIt) {
  EXPECT_EXIT(PrintHandshakeOutcomes({"X25519", "X25519", "P-256", "P-256", "X25519", "P-256"}),
              testing::ExitedWithCode(0), "outcomes=110111;");
}

TEST(Tls, NeverPredictsALessPreferredOrForbiddenGroup) {
  EXPECT_EXIT(PrintHandshakeOutcomes({"P-256", "X25519", "P-384", "P-384"}),
              testing::ExitedWithCode(0), "outcomes=1100;");
  EXPECT_EXIT(PrintHandshakeOutcomes({"P-256\nMaxProtocol=TLSv1.2", "X25519"}),
              testing::ExitedWithCode(0), "outcomes=11;");
}

}  // namespace
}  // namespace wakedb
