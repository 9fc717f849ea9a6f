#include "database/transaction/replay.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <ranges>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

// No input can make a replay wrong: only its results decide whether it is equivalent to the first
// execution. But triggers and virtual tables can need inputs that no result shows.
class ReplayedInputs final : public InputSource {
 public:
  ReplayedInputs(const RecordedInputs& recording, RowidSource& rowid_source)
      : seed_words_(recording.seed_words),
        times_(recording.times),
        latest_time_(recording.start_unix_milliseconds),
        rowid_source_(rowid_source) {
    for (const RecordedInputs::Rowids& block : std::views::reverse(recording.rowids)) {
      if (block.count > 0) rowids_[{block.position, block.root_page}].push_back(block);
    }
  }

  Scope StartProgram() override { return {.seeds_random = true, .chooses_all_rowids = true}; }

  void StartStatement(uint64_t position) override {
    position_ = position;
    while (!times_.empty() && times_.front().position != 0 && times_.front().position < position)
      SkipTime();
  }

  // A call that was not recorded gets the preceding time, so the transaction's times never fall.
  int64_t GetUnixMilliseconds() override {
    if (!times_.empty() && times_.front().position <= position_) {
      latest_time_ = times_.front().unix_milliseconds;
      if (++used_time_count_ >= times_.front().count) SkipTime();
    }
    return latest_time_ != 0 ? latest_time_ : GetWallTime().time_since_epoch() / 1ms;
  }

  uint64_t GenerateSeedWord() override {
    if (seed_words_.empty()) return GenerateRandom();
    return std::exchange(seed_words_, seed_words_.subspan(1)).front();
  }

  int64_t ChooseRowid(const RowidRequest& request) override {
    auto entry = rowids_.find({position_, request.root_page});
    if (entry == rowids_.end()) entry = rowids_.find({0, request.root_page});
    if (request.is_retry || entry == rowids_.end() || entry->second.empty())
      return rowid_source_.AllocateRowid(request).rowid;
    RowidBlock& block = entry->second.back();
    const RowidChoice recorded = block.first;
    block.first.rowid = static_cast<int64_t>(static_cast<uint64_t>(recorded.rowid) + 1);
    if (--block.count == 0) entry->second.pop_back();
    return rowid_source_.RepeatRowid(request, recorded);
  }

  void RecordExplicitRowid(uint32_t root_page, int64_t rowid) override {
    rowid_source_.RecordExplicitRowid(root_page, rowid);
  }

 private:
  void SkipTime() {
    latest_time_ = times_.front().unix_milliseconds;
    times_ = times_.subspan(1);
    used_time_count_ = 0;
  }

  uint64_t position_ = 0;
  std::span<const uint64_t> seed_words_;
  std::span<const RecordedInputs::Time> times_;
  // Of the first entry of `times_`.
  uint32_t used_time_count_ = 0;
  int64_t latest_time_;
  // By position and root page: the unused rowids, from the last block to the first.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, absl::InlinedVector<RowidBlock, 1>> rowids_;
  RowidSource& rowid_source_;
};

}  // namespace

Result<bool> ReplayProgram(const RecordedProgram& recorded, Connection& connection,
                           const ExecutionContext& context, RowidSource& rowids) {
  ReplayedInputs inputs(recorded.inputs, rowids);
  ResultChecksum checksum;
  const ByteSink sink = [&](std::string_view events) {
    checksum.AddEvents(events);
    return Status();
  };
  context.results.clear();
  ExecutionContext replay_context{context.host,
                                  context.read_context,
                                  context.state,
                                  context.results,
                                  recorded.is_streamed ? &sink : nullptr,
                                  recorded.is_read_only,
                                  &inputs,
                                  context.locks_at_begin};
  RETURN_IF_ERROR(connection.ExecuteProgram(recorded.program, replay_context));
  checksum.AddEvents(context.results);
  return checksum.GetValue() == recorded.result_checksum;
}

Status ExecuteControlStatement(std::string sql, Connection& connection,
                               const ExecutionContext& context) {
  std::string results;
  ExecutionContext control_context{context.host, context.read_context, context.state, results,
                                   nullptr,      context.is_read_only};
  return connection.ExecuteProgram({.steps = {{.sql = std::move(sql)}}}, control_context);
}

}  // namespace wakedb
