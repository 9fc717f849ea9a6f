#include "base/error_effect.h"

#include <gtest/gtest.h>

namespace wakedb {
namespace {

TEST(ErrorEffectTest, OnlyAChangeOfEffectChangesTheCode) {
  using enum ErrorEffect;
  for (int value = 0; value <= std::to_underlying(ErrorCode::kMaxValue); ++value) {
    const Error original{static_cast<ErrorCode>(value)};
    EXPECT_TRUE(!IsRetryable(original.code) || GetEffect(original) == kNone);
    for (const ErrorEffect effect : {kNone, kRolledBack, kUnknown}) {
      Error error = original;
      SetEffect(error, effect);
      EXPECT_EQ(GetEffect(error), effect);
      EXPECT_EQ(error.code == original.code, GetEffect(original) == effect);
    }
    Error error = original;
    RuleOutCommit(error);
    EXPECT_EQ(error.code,
              GetEffect(original) == kUnknown ? ErrorCode::kUnavailable : original.code);
  }
}

}  // namespace
}  // namespace wakedb
