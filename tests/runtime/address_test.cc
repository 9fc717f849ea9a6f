#include "runtime/network.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(Address, RoundTripsValidText) {
  for (const char* text : {"localhost:0", "127.0.0.1:65535", "[::1]:80"}) {
    EXPECT_EQ(Address::ParseHostPort(text).value().ToString(), text);
  }
  EXPECT_EQ(Address::ParseHostPort("[::1]:80").value().host, "::1");
}

TEST(Address, RejectsInvalidText) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:8x", "::1:80",
                           "[]:1", "a b:1"}) {
    EXPECT_ERROR(Address::ParseHostPort(text), ErrorCode::kInvalidArgument, text);
  }
}

}  // namespace
}  // namespace wakedb
