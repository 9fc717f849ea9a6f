#pragma once

#include "database/transaction/transaction_log.h"

namespace wakedb {

// The inputs of a program's first execution: the node's clock and generator, and new rowids.
class LiveInputs final : public InputSource {
 public:
  explicit LiveInputs(RowidSource& rowids) : rowids_(rowids) {}

  // Precedes the program. The recording stops once it exceeds TransactionLog::kMaxBytes.
  void EnableRecording() { is_recording_ = true; }
  // Of the latest execution.
  RecordedInputs& GetRecording() { return recording_; }

  Scope StartProgram() override;
  int64_t GetUnixMilliseconds() override;
  uint64_t GenerateSeedWord() override;
  int64_t ChooseRowid(const RowidRequest& request) override;

 private:
  bool ShouldRecord() const {
    return is_recording_ && recording_.GetSizeBytes() <= TransactionLog::kMaxBytes;
  }

  RowidSource& rowids_;
  bool is_recording_ = false;
  RecordedInputs recording_;
};

}  // namespace wakedb
