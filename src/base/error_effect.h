#pragma once

// What a failed request did to its database. An error's code carries it, also in peer messages and
// in the API, so a layer that knows more than the error's origin changes it only through this file.

#include "base/result.h"

namespace wakedb {

enum class ErrorEffect : uint8_t {
  // The request has committed nothing, and never will.
  kNone,
  // The same, and state that its session had before is gone, such as a transaction.
  kRolledBack,
  // It may have committed, or may still commit. This includes a commit whose response was lost.
  kUnknown,
};

constexpr ErrorEffect GetEffect(const Error& error) {
  if (error.code == ErrorCode::kOutcomeUnknown) return ErrorEffect::kUnknown;
  return error.code == ErrorCode::kStreamExpired ? ErrorEffect::kRolledBack : ErrorEffect::kNone;
}

// Keeps the code of an error that has `effect` already. Any other error without effect is
// retryable.
constexpr void SetEffect(Error& error, ErrorEffect effect) {
  constexpr ErrorCode kCodes[] = {ErrorCode::kUnavailable, ErrorCode::kStreamExpired,
                                  ErrorCode::kOutcomeUnknown};
  if (GetEffect(error) != effect) error.code = kCodes[std::to_underlying(effect)];
}

// For a request that cannot have committed, because of what it asked or how far it got.
constexpr void RuleOutCommit(Error& error) {
  if (GetEffect(error) == ErrorEffect::kUnknown) SetEffect(error, ErrorEffect::kNone);
}

}  // namespace wakedb
