#pragma once

#include "database/primary/index_rebuilder.h"
#include "database/primary/optimistic_execution.h"
#include "database/primary/result_validator.h"

namespace wakedb {

// Gives one program on a primary its snapshots and the write lock, and appends its commits. It
// reports each to `validator`, and keeps those of an open transaction in `binding`.
class PrimaryTransactionHost final : public TransactionHost, public RowidSource {
 public:
  PrimaryTransactionHost(const NodeContext& node, IndexRebuilder& index_rebuilder,
                         SessionBinding& binding, const ActiveQuery& query,
                         ReadContext& read_context, WaitBudget& wait_budget,
                         ResultValidator& validator)
      : node_(node),
        index_rebuilder_(index_rebuilder),
        binding_(binding),
        primary_(*binding.primary),
        query_(query),
        read_context_(read_context),
        wait_budget_(wait_budget),
        validator_(validator) {}

  // Precedes the program. The open transaction's snapshot is fresh if no commit has followed it.
  void UpdateSnapshotFreshTime();
  // Makes a streamed program's later reads no newer than its token, even if no step has read yet.
  void PinCursorSnapshot();
  // While `execution` is not null, it decides when the program holds the write lock.
  void SetOptimisticExecution(OptimisticExecution* execution) { optimistic_ = execution; }

  bool HasStoppedForIndexRebuild() const { return awaited_rebuild_ != nullptr; }
  // The program must then restart. If the rebuild fails or exceeds the wait budget, the read scans.
  Status WaitForIndexRebuild();

  Status CheckSnapshotAge(std::string_view sql) const override;
  SnapshotRef BeginRead(bool may_write) override;
  Result<std::shared_ptr<WriteSet>> BeginWrite() override;
  bool RetainWriteLock() override;
  Status CommitWrite(WriteSet& write_set) override;
  Status FinishTimeSlice(Duration virtual_cpu_time) override;
  FormatLevel GetFormatLevel() const override { return node_.GetFormatLevel(); }
  Status HandleStaleIndex(StaleIndexUse use) override;
  void ReportRebuildFailure(std::string_view index_name, std::string_view error_code) override;

  bool ChoosesAllRowids() const override { return primary_.GetRowidAllocator().TracksAllTables(); }
  RowidChoice AllocateRowid(const RowidRequest& request) override;
  int64_t RepeatRowid(const RowidRequest& request, const RowidChoice& recorded) override;
  void RecordExplicitRowid(uint32_t root_page, int64_t rowid) override;
  void RecordRootPageChange() override;

 private:
  void MarkSnapshotFresh();
  bool IsSnapshotWithinBound(Duration bound) const;

  const NodeContext& node_;
  IndexRebuilder& index_rebuilder_;
  SessionBinding& binding_;
  Primary& primary_;
  const ActiveQuery& query_;
  ReadContext& read_context_;
  WaitBudget& wait_budget_;
  ResultValidator& validator_;
  OptimisticExecution* optimistic_ = nullptr;
  // Set once a stateless read has stopped for it.
  IndexRebuilder::Completion awaited_rebuild_;
  // A streamed program's reads share it until the next write, so that one token covers them.
  SnapshotRef cursor_snapshot_;
};

}  // namespace wakedb
