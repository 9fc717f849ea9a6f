#include "runtime/real/host_resolver.h"

#include <semaphore>

#include "runtime/real/real_network.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/real_socket.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

IpAddresses MakeAddresses(uint32_t number) { return {boost::asio::ip::address_v4(number)}; }

TEST(HostResolverTest, StalledOrFailedRefreshKeepsTheCachedAnswer) {
  RunOnRealRuntime({}, [] {
    std::atomic<uint32_t> lookup_count = 0;
    std::binary_semaphore stall_ended(0);
    const auto look_up_host = [&](const std::string&) -> Result<IpAddresses> {
      const uint32_t number = ++lookup_count;
      if (number != 2) return MakeAddresses(std::min(number, 3U));
      stall_ended.acquire();
      return MakeError(ErrorCode::kUnavailable, "the name server failed");
    };
    HostResolver resolver(
        {look_up_host, /*refresh_age=*/0s, /*max_age=*/0s, /*max_refresh_wait=*/1ms});
    const auto resolve_host = [&] { return resolver.ResolveHost("store", kNoDeadline).value(); };
    for (int index = 0; index < 10; ++index) EXPECT_EQ(resolve_host(), MakeAddresses(1));
    EXPECT_LE(lookup_count, 2);
    stall_ended.release();
    while (resolve_host() == MakeAddresses(1)) SleepFor(1ms);
    EXPECT_EQ(resolve_host(), MakeAddresses(3));
  });
}

TEST(HostResolverTest, RemovedNameLosesItsCachedAnswer) {
  RunOnRealRuntime({}, [] {
    std::atomic<uint32_t> lookup_count = 0;
    const auto look_up_host = [&](const std::string&) -> Result<IpAddresses> {
      if (++lookup_count == 1) return MakeAddresses(1);
      return MakeError(ErrorCode::kNotFound, "no such host");
    };
    HostResolver resolver({look_up_host, /*refresh_age=*/0s});
    EXPECT_OK(resolver.ResolveHost("store", kNoDeadline));
    for (; lookup_count < 3; SleepFor(1ms))
      std::ignore = resolver.ResolveHost("store", kNoDeadline);
    EXPECT_ERROR(resolver.ResolveHost("store", kNoDeadline), ErrorCode::kUnavailable,
                 "no such host");
  });
}

TEST(HostResolverTest, CachesAnswersButNotFailures) {
  RunOnRealRuntime({}, [] {
    std::atomic<uint32_t> lookup_count = 0;
    const auto look_up_host = [&](const std::string&) -> Result<IpAddresses> {
      if (++lookup_count == 1) return MakeError(ErrorCode::kUnavailable, "no such host");
      return MakeAddresses(lookup_count);
    };
    HostResolver resolver({look_up_host, /*refresh_age=*/1h});
    EXPECT_ERROR(resolver.ResolveHost("store", kNoDeadline), ErrorCode::kUnavailable,
                 "no such host");
    for (int index = 0; index < 3; ++index)
      EXPECT_EQ(resolver.ResolveHost("store", kNoDeadline).value(), MakeAddresses(2));
  });
}

TEST(ConnectToAnyAddressTest, HostWithASlowAddressIsNotReportedAsRefusing) {
  RunOnRealRuntime({}, [] {
    // The first address answers only a retransmitted SYN, and the second has no listener.
    const auto connect_to_address = [](size_t index, TimePoint deadline) {
      if (index == 1) return ECONNREFUSED;
      return deadline > GetTime() + 1s ? 0 : kDeadlineExceeded;
    };
    EXPECT_EQ(ConnectToAnyAddress(2, kNoDeadline, connect_to_address), 0);
    EXPECT_EQ(ConnectToAnyAddress(2, GetTime() + 900ms, connect_to_address), kDeadlineExceeded);
    EXPECT_EQ(ConnectToAnyAddress(2, kNoDeadline, [](size_t, TimePoint) { return ECONNREFUSED; }),
              ECONNREFUSED);
  });
}

}  // namespace
}  // namespace wakedb
