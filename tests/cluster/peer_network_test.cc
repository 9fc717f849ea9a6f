#include "cluster/peer_network.h"

#include "runtime/real/real_runtime.h"
#include "runtime/simulation/simulation.h"
#include "tests/runtime/socket_pair.h"
#include "tests/support/assertions.h"
#include "tests/support/test_certificate.h"

namespace wakedb {
namespace {

constexpr PeerMethod kMethod = PeerMethod::kExecuteProgram;

void EchoMessages(const std::shared_ptr<PeerChannel>& channel) {
  while (auto message = channel->ReceiveMessage()) {
    if (!channel->SendMessage(std::move(*message))) return;
  }
}

// The client runs in the main process and the server in its own.
class PeerNetworkTest : public testing::Test {
 protected:
  void RunTest(const std::function<void(Simulation&)>& test, uint64_t seed = 1) {
    RunSimulation(seed, [&](Simulation& simulation) {
      StartServer(simulation);
      client_ = StartPeerNetwork(client_node_, client_options_).value();
      test(simulation);
    });
  }

  void StartServer(Simulation& simulation) {
    server_process_ = &simulation.StartProcess("server", [&] {
      server_options_.listen_address = server_node_.peer_address;
      const auto network = StartPeerNetwork(server_node_, server_options_).value();
      server_ = network.get();
      server_->SetCallHandler(kMethod, [&](std::string_view request, const ByteSink&) {
        ++execution_count_;
        SleepFor(handler_duration_);
        return std::string(request);
      });
      SleepUntil(kNoDeadline);
    });
    SleepFor(1ms);
  }

  Result<std::string> CallServer(std::string_view request = "", Duration timeout = 1min,
                                 const ByteSink& sink = nullptr) {
    return client_->CallPeer(server_node_, kMethod, request, GetTime() + timeout,
                             sink ? &sink : nullptr);
  }

  std::shared_ptr<PeerChannel> OpenChannel(PeerNetwork::ChannelHandler handler) {
    server_->SetChannelHandler(std::move(handler));
    return client_->OpenChannel(server_node_, kNoDeadline).value();
  }

  NodeInfo client_node_{.id = "client"};
  NodeInfo server_node_{.id = "server", .region = "far", .peer_address = {"server", 7000}};
  PeerNetworkOptions server_options_{.cluster_secret = "secret"};
  PeerNetworkOptions client_options_ = server_options_;
  SimulatedProcess* server_process_ = nullptr;
  PeerNetwork* server_ = nullptr;
  std::unique_ptr<PeerNetwork> client_;
  Duration handler_duration_{};
  int execution_count_ = 0;
};

TEST_F(PeerNetworkTest, IdempotentCallThatCrashesItsPeerHasUnknownOutcome) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    RunTest(
        [&](Simulation&) {
          server_->SetCallHandler(kMethod, [&](auto, const auto&) {
            server_process_->SetPaused(true);
            SleepUntil(kNoDeadline);
            return "";
          });
          EXPECT_ERROR(client_->CallPeer(server_node_, kMethod, "", kNoDeadline, nullptr,
                                         {.is_idempotent = true}),
                       ErrorCode::kOutcomeUnknown);
        },
        seed);
  }
}

TEST_F(PeerNetworkTest, ReturnsResponsesAndErrors) {
  RunTest([&](Simulation&) {
    const std::string request(5 * kMiB, 'x');
    EXPECT_TRUE(CallServer(request).value() == request);
    EXPECT_ERROR(CallServer(std::string(64 * kMiB + 1, 'x')), ErrorCode::kLimitExceeded);
    EXPECT_ERROR(client_->CallPeer(server_node_, PeerMethod::kMaxValue, "", kNoDeadline, nullptr),
                 ErrorCode::kUnavailable, "no handler");
    EXPECT_ERROR(client_->OpenChannel(server_node_, kNoDeadline), ErrorCode::kUnavailable,
                 "no channel handler");
    server_->SetCallHandler(kMethod,
                            [](auto, const auto&) { return MakeError(ErrorCode::kFenced, "x"); });
    EXPECT_ERROR(CallServer(), ErrorCode::kFenced, "x");
  });
}

class SplitFrameTest : public PeerNetworkTest {
 protected:
  SplitFrameTest() {
    client_node_.incarnation = server_node_.incarnation = MakeIncarnation({}, FormatLevel::kV4);
  }

  static std::string GeneratePayload(size_t size) {
    std::string payload;
    while (payload.size() < size) payload += std::to_string(GenerateRandom());
    payload.resize(size);
    return payload;
  }
};

TEST_F(SplitFrameTest, RequestMayExceedAFrame) {
  RunTest([&](Simulation&) {
    server_->SetCallHandler(kMethod, [](std::string_view request, const auto&) {
      return std::to_string(request.size());
    });
    EXPECT_EQ(CallServer(std::string(65 * kMiB, 'x')).value(), std::to_string(65 * kMiB));
    EXPECT_ERROR(CallServer(std::string(160 * kMiB + 1, 'x')), ErrorCode::kLimitExceeded);
  });
}

TEST_F(SplitFrameTest, ConcurrentCallsOfRandomSizesKeepTheirPayloadsIfOthersTimeOut) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    RunTest(
        [&](Simulation& simulation) {
          simulation.SetLinkBandwidth("main", "server", 20 * kMiB);
          EXPECT_OK(RunConcurrently(24, 4, [&](size_t index) {
            const std::string request =
                GeneratePayload(GenerateRandom() % 24 * 128 * kKiB + GenerateRandom() % 3);
            const bool may_time_out = index % 3 == 0;
            const auto response = CallServer(request, may_time_out ? AddJitter(100ms) : 1min);
            EXPECT_TRUE(response ? *response == request : may_time_out);
            return Status();
          }));
        },
        seed);
  }
}

TEST_F(SplitFrameTest, SmallCallsPassALargeRequestAndItsResponse) {
  RunTest([&](Simulation& simulation) {
    simulation.SetLinkBandwidth("main", "server", 4 * kMiB);
    simulation.SetLinkBandwidth("server", "main", 4 * kMiB);
    const std::string request = GeneratePayload(20 * kMiB);
    bool is_finished = false;
    TaskGroup large_call;
    large_call.SpawnTask([&] {
      EXPECT_TRUE(CallServer(request) == request);
      is_finished = true;
    });
    // Either transfer takes 5 s.
    for (; !is_finished; SleepFor(100ms)) EXPECT_OK(CallServer("small", 500ms));
  });
}

TEST_F(SplitFrameTest, RequestThatEndsEarlyOrLacksMemoryNeverRuns) {
  RunTest([&](Simulation& simulation) {
    simulation.SetLinkBandwidth("main", "server", 4 * kMiB);
    EXPECT_ERROR(CallServer(std::string(20 * kMiB, 'x'), 1s), ErrorCode::kUnavailable);
    MemoryBudget* budget = nullptr;
    server_->SetCallHandler(PeerMethod::kMembership, [&](auto, const auto&) {
      budget = &GetRuntime().GetMemoryBudget();
      return std::string();
    });
    ASSERT_OK(client_->CallPeer(server_node_, PeerMethod::kMembership, "", kNoDeadline, nullptr));
    EXPECT_EQ(budget->SumReservedBytes(), 0);
    server_->SetCallHandler(PeerMethod::kMembership, [](auto, const auto&) {
      GetRuntime().GetMemoryBudget().SetLimit(16 * kMiB);
      return std::string();
    });
    ASSERT_OK(client_->CallPeer(server_node_, PeerMethod::kMembership, "", kNoDeadline, nullptr));
    EXPECT_ERROR(CallServer(std::string(20 * kMiB, 'x')), ErrorCode::kOverloaded, "memory_limit");
    EXPECT_EQ(execution_count_, 0);
    EXPECT_OK(CallServer(std::string(2 * kMiB, 'x')));
  });
}

TEST_F(SplitFrameTest, SenderOfPartsNoticesASilentPeer) {
  RunTest([&](Simulation& simulation) {
    ASSERT_OK(CallServer());
    SleepFor(5s);
    simulation.SetLinkBlocked("main", "server", true);
    const TimePoint start_time = GetTime();
    EXPECT_ERROR(CallServer(std::string(20 * kMiB, 'x')), ErrorCode::kUnavailable);
    EXPECT_LT(GetTime() - start_time, 3s);
  });
}

TEST_F(PeerNetworkTest, RejectsWrongSecret) {
  client_options_.cluster_secret = "other";
  RunTest([&](Simulation&) { EXPECT_ERROR(CallServer(), ErrorCode::kUnavailable, "secrets"); });
  EXPECT_EQ(execution_count_, 0);
}

TEST_F(PeerNetworkTest, RejectsWrongNodeId) {
  RunTest([&](Simulation&) {
    server_node_.id = "previous-user-of-the-address";
    EXPECT_ERROR(CallServer(), ErrorCode::kUnavailable, "belongs to node \"server\"");
  });
}

TEST_F(PeerNetworkTest, ClosesConnectionOfAnotherProtocol) {
  RunTest([&](Simulation&) {
    const auto socket = GetRuntime().GetNetwork().Connect(server_node_.peer_address, kNoDeadline);
    ASSERT_OK(socket.value()->WriteBytes("GET / HTTP/1.1\r\n\r\n", kNoDeadline));
    EXPECT_OK(ReadBytes(**socket, SIZE_MAX, GetTime() + 10ms));
    EXPECT_OK(CallServer());
  });
}

TEST_F(PeerNetworkTest, CallsOverTls) {
  const TestCertificate certificate("DNS:server");
  client_options_.tls = server_options_.tls = CreateTlsContext(certificate.GetTlsOptions()).value();
  RunTest([&](Simulation&) { EXPECT_EQ(CallServer("a").value(), "a"); });
  client_options_.tls = nullptr;
  RunTest([&](Simulation&) { EXPECT_ERROR(CallServer(), ErrorCode::kUnavailable); });
}

TEST_F(PeerNetworkTest, OnlyDeadlineLimitsSlowHandler) {
  handler_duration_ = 30s;
  RunTest([&](Simulation&) {
    EXPECT_ERROR(CallServer("a", 20s), ErrorCode::kOutcomeUnknown);
    EXPECT_EQ(CallServer("b").value(), "b");
  });
}

TEST_F(PeerNetworkTest, RefusesCallsBeyondLimit) {
  handler_duration_ = 1s;
  server_options_.max_calls_per_worker = 3;
  RunTest([&](Simulation&) {
    TaskGroup group;
    for (int index = 0; index < 3; ++index) group.SpawnTask([&] { EXPECT_OK(CallServer()); });
    SleepFor(100ms);
    EXPECT_ERROR(CallServer(), ErrorCode::kOverloaded);
    group.JoinAll();
    EXPECT_OK(CallServer());
  });
}

TEST_F(PeerNetworkTest, DetectsPausedPeerThenFailsFastUntilItResumes) {
  RunTest([&](Simulation&) {
    ASSERT_OK(CallServer());
    const auto channel = OpenChannel(EchoMessages);
    SleepFor(3s);
    server_process_->SetPaused(true);
    const TimePoint pause_time = GetTime();
    EXPECT_ERROR(CallServer(), ErrorCode::kOutcomeUnknown, "pings");
    EXPECT_ERROR(CallServer(), ErrorCode::kUnavailable);
    EXPECT_ERROR(channel->ReceiveMessage(), ErrorCode::kUnavailable);
    EXPECT_NEAR(ToSeconds(GetTime() - pause_time), 1.65, 0.15);
    server_process_->SetPaused(false);
    SleepFor(200ms);
    EXPECT_OK(CallServer());
  });
}

TEST_F(PeerNetworkTest, ResumedPeerReadsCancellationsBeforeItStartsCalls) {
  // The second size fills the caller's send queue.
  for (const size_t request_size : {100 * kKiB, 2 * kMiB}) {
    RunTest([&](Simulation&) {
      execution_count_ = 0;
      server_->SetCancellableCallHandler(kMethod, [&](auto, const auto&, const auto& stop_token) {
        if (!stop_token.stop_requested()) ++execution_count_;
        return "";
      });
      ASSERT_OK(CallServer());
      server_process_->SetPaused(true);
      std::stop_source stop_source;
      TaskGroup group;
      group.SpawnTask([&] { EXPECT_OK(CallServer()); });
      for (int index = 0; index < 10; ++index) {
        group.SpawnTask([&] {
          std::ignore = client_->CallPeer(server_node_, kMethod, std::string(request_size, 'x'),
                                          kNoDeadline, nullptr, {stop_source.get_token()});
        });
      }
      SleepFor(1200ms);
      stop_source.request_stop();
      server_process_->SetPaused(false);
      group.JoinAll();
      EXPECT_EQ(execution_count_, 2) << request_size;
    });
  }
}

TEST_F(PeerNetworkTest, NeverResendsRequestToRestartedPeer) {
  handler_duration_ = 1s;
  RunTest([&](Simulation& simulation) {
    TaskGroup group;
    group.SpawnTask([&] { EXPECT_ERROR(CallServer(), ErrorCode::kOutcomeUnknown); });
    SleepFor(100ms);
    server_process_->Kill();
    group.JoinAll();
    EXPECT_ERROR(CallServer(), ErrorCode::kUnavailable, "refused");
    StartServer(simulation);
    SleepFor(200ms);
    EXPECT_OK(CallServer());
    EXPECT_EQ(execution_count_, 2);
  });
}

TEST_F(PeerNetworkTest, SlowChunkSinkLimitsOnlyItsOwnCall) {
  RunTest([&](Simulation&) {
    size_t sent_size = 0;
    Future<bool> cancelled;
    server_->SetCallHandler(kMethod, [&](std::string_view request, const ByteSink& sink) {
      if (request.empty()) return "";
      while (sink(request)) sent_size += request.size();
      cancelled.SetValue(true);
      return "";
    });
    size_t received_size = 0;
    const ByteSink sink = [&](std::string_view chunk) -> Status {
      SleepFor(100ms);
      EXPECT_OK(CallServer("", 5ms));
      received_size += chunk.size();
      EXPECT_LE(sent_size, received_size + 2 * kMiB);
      return received_size < 8 * kMiB ? Status() : MakeError(ErrorCode::kUnavailable, "sink full");
    };
    EXPECT_ERROR(CallServer(std::string(64 * kKiB, 'x'), 1min, sink), ErrorCode::kOutcomeUnknown,
                 "sink full");
    EXPECT_NE(cancelled.WaitForValue(GetTime() + 1s), nullptr);
  });
}

TEST_F(PeerNetworkTest, PreparedCallTakesOneSimulatedRoundTrip) {
  client_options_.simulated_round_trips["far"] = 150ms;
  RunTest([&](Simulation&) {
    client_->PrepareConnections(std::make_shared<NodeInfo>(server_node_));
    SleepFor(1min);
    const TimePoint start_time = GetTime();
    EXPECT_OK(CallServer(std::string(kMiB, 'x')));
    EXPECT_NEAR(ToMilliseconds(GetTime() - start_time), 152, 2);
  });
}

TEST_F(PeerNetworkTest, ChannelAppliesBackpressureAndDeliversInOrderBeforeClosing) {
  client_options_.simulated_round_trips["far"] = 150ms;
  RunTest([&](Simulation&) {
    Future<std::string> received;
    const auto channel = OpenChannel([&](const auto& accepted) {
      EXPECT_EQ(accepted->GetPeer().id, "client");
      SleepFor(10s);
      std::string first_bytes;
      while (const auto message = accepted->ReceiveMessage()) first_bytes += message->front();
      received.SetValue(first_bytes);
    });
    const TimePoint start_time = GetTime();
    const std::string expected = "abcdefghijklmnopqrstuvwxyz";
    for (const char byte : expected) ASSERT_OK(channel->SendMessage(std::string(kMiB, byte)));
    EXPECT_GT(ToSeconds(GetTime() - start_time), 9);
    channel->Close();
    EXPECT_ERROR(channel->SendMessage("a"), ErrorCode::kUnavailable);
    EXPECT_EQ(*received.WaitForValue(), expected);
  });
}

TEST_F(PeerNetworkTest, DrainLeavesNoUnknownOutcome) {
  handler_duration_ = 3ms;
  int success_count = 0;
  const auto test = [&](Simulation&) {
    TaskGroup group;
    for (int index = 0; index < 10; ++index) {
      group.SpawnTask([&] {
        Result<std::string> result;
        for (SleepFor(AddJitter(2ms)); (result = CallServer());) ++success_count;
        EXPECT_ERROR(result, ErrorCode::kUnavailable);
      });
    }
    SleepFor(GenerateRandom() % 30'000 * 1us);
    server_->DrainCalls(kNoDeadline);
    server_process_->Kill();
  };
  for (uint64_t seed = 0; seed < 200; ++seed) {
    client_options_.simulated_round_trips["far"] = seed % 2 * 5ms;
    RunTest(test, seed);
    ASSERT_EQ(success_count, execution_count_) << "seed " << seed;
  }
  EXPECT_GT(success_count, 0);
}

TEST(RealPeerNetwork, FailureOfAnotherWorkersConnectionDoesNotSilenceProbes) {
  std::unique_ptr<PeerNetwork> network;
  RunOnRealRuntime({.worker_count = 2}, [&] {
    const Address address{"127.0.0.1", 0};
    network = StartPeerNetwork({.id = "a", .peer_address = address}, {address, "secret"}).value();
    network->SetCallHandler(PeerMethod::kMembership, [](auto, const auto&) { return ""; });
    const auto call_from_worker = [&](size_t worker_index, PeerMethod method) {
      return RunOnWorker(worker_index, {}, [&] {
        return network->CallPeer(*network->GetLocalNode(), method, "", kNoDeadline, nullptr);
      });
    };
    EXPECT_OK(call_from_worker(0, PeerMethod::kMembership));
    network->SetPeerFilter(
        {[](const NodeInfo&) -> Status { return MakeError(ErrorCode::kUnavailable, "injected"); },
         [](const NodeInfo&, PeerMethod) { return Status(); }});
    EXPECT_ERROR(call_from_worker(1, kMethod), ErrorCode::kUnavailable, "injected");
    EXPECT_OK(call_from_worker(0, PeerMethod::kMembership));
  });
}

TEST(RealPeerNetwork, ServesCallsAndChannelFromEveryWorker) {
  constexpr size_t kWorkerCount = 3;
  std::unique_ptr<PeerNetwork> network;
  std::shared_ptr<PeerChannel> channel;
  RunOnRealRuntime({.worker_count = kWorkerCount}, [&] {
    const Address address{"127.0.0.1", 0};
    network = StartPeerNetwork({.id = "a", .peer_address = address}, {address, "secret"}).value();
    network->SetCallHandler(kMethod,
                            [](auto request, const auto&) { return std::string(request); });
    network->SetChannelHandler(EchoMessages);
    const NodeInfo& node = *network->GetLocalNode();
    channel = network->OpenChannel(node, kNoDeadline).value();
    for (size_t worker_index = 0; worker_index < kWorkerCount; ++worker_index) {
      GetRuntime().SpawnFiber(worker_index, [&] {
        EXPECT_OK(RunConcurrently(500, 16, [&](size_t index) {
          const std::string text = std::to_string(index);
          EXPECT_EQ(network->CallPeer(node, kMethod, text, kNoDeadline, nullptr).value(), text);
          return Status();
        }));
        EXPECT_OK(channel->SendMessage("finished"));
      });
    }
    for (size_t index = 0; index < kWorkerCount; ++index) EXPECT_OK(channel->ReceiveMessage());
    network->DrainCalls(kNoDeadline);
  });
}

}  // namespace
}  // namespace wakedb
