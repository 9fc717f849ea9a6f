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

TEST(BatonTest, KeepsEveryStateAtLevel4AndWhatRelease030ReadsAtLevel3) {
  for (const auto phase : {TransactionPhase::kAutocommit, TransactionPhase::kOpen,
                           TransactionPhase::kAborted, TransactionPhase::kInDoubt}) {
    for (const auto local_state : {LocalState::kNone, LocalState::kPresent, LocalState::kLost}) {
      const SessionCheckpoint checkpoint{{phase, local_state}, {7}, CommitToken{{1, 2}, 3}};
      const auto transfer_checkpoint = [&](FormatLevel level) {
        const std::string text = SignBaton({.checkpoint = checkpoint}, "shop", "secret", level);
        return VerifyBaton(text, "shop", "secret").value().checkpoint;
      };
      EXPECT_EQ(transfer_checkpoint(FormatLevel::kV4), checkpoint);
      const auto [state, portable, token] = transfer_checkpoint(FormatLevel::kV3);
      EXPECT_EQ(state.IsInTransaction(), checkpoint.state.IsInTransaction());
      EXPECT_EQ(state.IsResumable(), checkpoint.state.IsResumable());
      EXPECT_EQ(portable.last_insert_rowid, state.IsResumable() ? 7 : 0);
      EXPECT_EQ(token, checkpoint.token);
    }
  }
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
