#include "database/transaction/live_inputs.h"

#include "runtime/runtime.h"

namespace wakedb {

InputSource::Scope LiveInputs::StartProgram() {
  recording_ = {};
  if (ShouldRecord()) recording_.start_unix_milliseconds = GetWallTime().time_since_epoch() / 1ms;
  StartStatement(0);
  return {.seeds_random = ShouldRecord(), .chooses_all_rowids = rowids_.ChoosesAllRowids()};
}

void LiveInputs::StartStatement(uint64_t position) {
  position_ = position;
  latest_indexes_.clear();
}

int64_t LiveInputs::GetUnixMilliseconds() {
  const int64_t time = GetWallTime().time_since_epoch() / 1ms;
  if (!ShouldRecord()) return time;
  auto& times = recording_.times;
  if (times.empty() || times.back().unix_milliseconds != time || times.back().position != position_)
    times.push_back({.unix_milliseconds = time, .position = position_});
  ++times.back().count;
  return time;
}

uint64_t LiveInputs::GenerateSeedWord() {
  const uint64_t word = GenerateRandom();
  if (ShouldRecord()) recording_.seed_words.push_back(word);
  return word;
}

int64_t LiveInputs::ChooseRowid(const RowidRequest& request) {
  const RowidChoice choice = rowids_.AllocateRowid(request);
  if (!ShouldRecord()) return choice.rowid;
  auto& rowids = recording_.rowids;
  const auto [entry, is_first] = latest_indexes_.try_emplace(request.root_page);
  if (!is_first) {
    RowidBlock& latest = rowids[entry->second];
    // The refused rowid is not part of the execution.
    if (request.is_retry) --latest.count;
    if (latest.first.run_start == choice.run_start &&
        latest.first.reservation_id == choice.reservation_id &&
        static_cast<uint64_t>(choice.rowid) - latest.first.rowid == latest.count) {
      ++latest.count;
      return choice.rowid;
    }
  }
  entry->second = rowids.size();
  rowids.push_back({{request.root_page, choice, /*count=*/1}, position_});
  return choice.rowid;
}

}  // namespace wakedb
