#include "cluster/peer_frame.h"

#include <rapidcheck.h>

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

Result<std::optional<Frame>> ParseFirstFrame(std::string_view input) { return ParseFrame(input); }

TEST(PeerFrame, RoundTripsAndDetectsTruncationAndBitFlips) {
  EXPECT_TRUE(rc::check([](uint64_t stream_number, const std::string& payload, uint8_t method) {
    const Frame expected{FrameType::kRequest, stream_number, payload, method};
    std::string bytes;
    AppendFrame(bytes, expected);
    RC_ASSERT(ParseFirstFrame(bytes).value() == expected);
    const size_t index = *rc::gen::inRange<size_t>(0, bytes.size());
    RC_ASSERT(!ParseFirstFrame(bytes.substr(0, index)).value());
    bytes[index] ^= 1 << *rc::gen::inRange(0, 8);
    RC_ASSERT(!ParseFirstFrame(bytes).value_or(std::nullopt));
  }));
}

TEST(PeerFrame, RejectsOversizedFrameFromItsLength) {
  EXPECT_ERROR(ParseFirstFrame("\xff\xff\xff\xff"), ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace wakedb
