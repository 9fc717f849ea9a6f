#include "server/hrana/baton.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/support/assertions.h"

namespace wakedb {
namespace {

RC_GTEST_PROP(BatonTest, IsValidOnlyForItsDatabaseAndSecret,
              (const std::string& node_id, uint64_t stream_number, uint64_t sequence_number)) {
  const Baton baton{node_id, "us", {1, 2}, stream_number, sequence_number};
  const std::string text = SignBaton(baton, "shop", "secret");
  RC_ASSERT(VerifyBaton(text, "shop", "secret").value() == baton);
  RC_ASSERT(!VerifyBaton(text, "shop2", "secret").has_value());
  RC_ASSERT(!VerifyBaton(text, "shop", "secret2").has_value());
}

TEST(BatonTest, RejectsEveryBitFlipAndTruncation) {
  const std::string text = SignBaton({"a", "us", {1, 2}, 3, 4}, "shop", "secret");
  std::string bytes;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(text, &bytes));
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= 1 << (bit % 8);
    EXPECT_ERROR(VerifyBaton(absl::WebSafeBase64Escape(damaged), "shop", "secret"),
                 ErrorCode::kInvalidArgument);
  }
  for (size_t size = 0; size < text.size(); ++size) {
    EXPECT_ERROR(VerifyBaton(text.substr(0, size), "shop", "secret"), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace wakedb
