#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result.h"

namespace wakedb {

template <typename T>
testing::AssertionResult IsOk(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << GetErrorCodeName(result.error().code) << ": " << result.error().message;
}

template <typename T>
testing::AssertionResult IsError(const Result<T>& result, ErrorCode expected_code,
                                 std::string_view expected_substring = "") {
  if (result) return testing::AssertionFailure() << "the call succeeded";
  if (result.HasError(expected_code) && result.error().message.contains(expected_substring)) {
    return testing::AssertionSuccess();
  }
  return IsOk(result);
}

}  // namespace wakedb

#define ASSERT_OK(...) ASSERT_TRUE(::wakedb::IsOk(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::wakedb::IsOk(__VA_ARGS__))
// Arguments: result, expected code, and optionally a substring of the message.
#define EXPECT_ERROR(...) EXPECT_TRUE(::wakedb::IsError(__VA_ARGS__))

#define WAKEDB_ASSERT_OK_AND_ASSIGN(result, target, ...) \
  auto result = (__VA_ARGS__);                           \
  ASSERT_OK(result);                                     \
  target = std::move(*result)
#define ASSERT_OK_AND_ASSIGN(target, ...) \
  WAKEDB_ASSERT_OK_AND_ASSIGN(WAKEDB_CONCAT(result_, __COUNTER__), target, __VA_ARGS__)
