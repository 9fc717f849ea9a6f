#include "database/transaction/replay.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

// Triggers and virtual tables can allocate for other tables than in the first execution.
constexpr size_t kMaxSkippedEntryCount = 8;

// Once a recording is used up, the node's own inputs follow. No input can make a replay wrong: only
// its results decide whether it is equivalent to the first execution.
class ReplayedInputs final : public InputSource {
 public:
  ReplayedInputs(const RecordedInputs& recording, RowidPolicy choose_rowid)
      : seed_words_(recording.seed_words),
        times_(recording.times),
        rowids_(recording.rowids),
        choose_rowid_(choose_rowid) {}

  Scope StartProgram() override { return {.seeds_random = true, .chooses_all_rowids = true}; }

  int64_t GetUnixMilliseconds() override {
    if (times_.empty()) return GetWallTime().time_since_epoch() / 1ms;
    const int64_t time = times_.front().unix_milliseconds;
    ConsumeValue(times_, used_time_count_);
    return time;
  }

  uint64_t GenerateSeedWord() override {
    if (seed_words_.empty()) return GenerateRandom();
    return std::exchange(seed_words_, seed_words_.subspan(1)).front();
  }

  int64_t ChooseRowid(const RowidRequest& request) override {
    const auto candidates = rowids_.first(std::min(rowids_.size(), kMaxSkippedEntryCount + 1));
    const auto entry = std::ranges::find(candidates, request.root_page, &RowidBlock::root_page);
    if (request.is_retry || entry == candidates.end())
      return choose_rowid_(request, {request.default_rowid});
    if (entry != candidates.begin()) used_rowid_count_ = 0;
    rowids_ = rowids_.subspan(entry - candidates.begin());
    RowidChoice recorded = entry->first;
    recorded.rowid = static_cast<int64_t>(uint64_t{used_rowid_count_} + recorded.rowid);
    ConsumeValue(rowids_, used_rowid_count_);
    return choose_rowid_(request, recorded);
  }

 private:
  // `used_count` counts the values of the first entry.
  template <typename Entry>
  static void ConsumeValue(std::span<const Entry>& entries, uint32_t& used_count) {
    if (++used_count < entries.front().count) return;
    entries = entries.subspan(1);
    used_count = 0;
  }

  std::span<const uint64_t> seed_words_;
  std::span<const RecordedInputs::Time> times_;
  std::span<const RowidBlock> rowids_;
  uint32_t used_time_count_ = 0;
  uint32_t used_rowid_count_ = 0;
  const RowidPolicy choose_rowid_;
};

}  // namespace

Result<bool> ReplayProgram(const RecordedProgram& recorded, Connection& connection,
                           const ExecutionContext& context, RowidPolicy choose_rowid) {
  ReplayedInputs inputs(recorded.inputs, choose_rowid);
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
