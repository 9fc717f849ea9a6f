#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

namespace wakedb {

// Selects the first attempts that precede retried wakes: one for every four admitted retries.
// Thread-safe.
class FirstAttemptQuota {
 public:
  void RecordAdmittedRetry() {
    if (credit_ < kMaxCredit) ++credit_;
  }

  // The probability grows with the unused credit. If the next arrival always took the turn, it
  // would go to the clients whose requests follow a response, and thus an admission, most closely.
  bool TakeTurn(absl::FunctionRef<uint64_t()> generate_random) {
    int credit = credit_;
    return credit >= kRetriesPerTurn && static_cast<int>(generate_random() % kMaxCredit) < credit &&
           credit_.compare_exchange_strong(credit, credit - kRetriesPerTurn);
  }

 private:
  static constexpr int kRetriesPerTurn = 4;
  static constexpr int kMaxCredit = 16 * kRetriesPerTurn;

  // Admitted retries for which no first attempt has had a turn yet.
  std::atomic<int> credit_ = 0;
};

}  // namespace wakedb
