#pragma once

#include <absl/container/flat_hash_map.h>

#include "database/transaction/transaction_log.h"

namespace wakedb {

// The inputs of a program's first execution: the node's clock and generator, and new rowids.
class LiveInputs final : public InputSource {
 public:
  explicit LiveInputs(RowidSource& rowids) : rowids_(rowids) {}

  // Precedes the program. The recording stops once it exceeds `max_bytes`.
  void EnableRecording(size_t max_bytes = TransactionLog::kMaxBytes) { max_bytes_ = max_bytes; }
  // Of the latest execution.
  RecordedInputs& GetRecording() { return recording_; }

  Scope StartProgram() override;
  void StartStatement(uint64_t position) override;
  int64_t GetUnixMilliseconds() override;
  uint64_t GenerateSeedWord() override;
  int64_t ChooseRowid(const RowidRequest& request) override;
  void RecordExplicitRowid(uint32_t root_page, int64_t rowid) override {
    rowids_.RecordExplicitRowid(root_page, rowid);
  }
  void RecordRootPageChange() override { rowids_.RecordRootPageChange(); }

 private:
  bool ShouldRecord() const { return max_bytes_ > 0 && recording_.GetSizeBytes() <= max_bytes_; }

  RowidSource& rowids_;
  // Zero if it does not record.
  size_t max_bytes_ = 0;
  RecordedInputs recording_;
  uint64_t position_ = 0;
  // By root page: the index of the statement's latest entry in `recording_.rowids`.
  absl::flat_hash_map<uint32_t, size_t> latest_indexes_;
};

}  // namespace wakedb
