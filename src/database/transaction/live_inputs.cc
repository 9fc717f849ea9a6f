#include "database/transaction/live_inputs.h"

#include "runtime/runtime.h"

namespace wakedb {

InputSource::Scope LiveInputs::StartProgram() {
  recording_ = {};
  return {.seeds_random = is_recording_, .chooses_all_rowids = rowids_.ChoosesAllRowids()};
}

int64_t LiveInputs::GetUnixMilliseconds() {
  const int64_t time = GetWallTime().time_since_epoch() / 1ms;
  if (!ShouldRecord()) return time;
  auto& times = recording_.times;
  if (times.empty() || times.back().unix_milliseconds != time) times.push_back({time});
  ++times.back().count;
  return time;
}

uint64_t LiveInputs::GenerateSeedWord() {
  const uint64_t word = GenerateRandom();
  if (ShouldRecord()) recording_.seed_words.push_back(word);
  return word;
}

int64_t LiveInputs::ChooseRowid(const RowidRequest& request) {
  auto& rowids = recording_.rowids;
  // The refused rowid is not part of the execution.
  if (request.is_retry && ShouldRecord() && !rowids.empty() && --rowids.back().count == 0)
    rowids.pop_back();
  const RowidChoice choice = rowids_.AllocateRowid(request);
  if (!ShouldRecord()) return choice.rowid;
  const auto continues = [&](const RowidBlock& previous) {
    const RowidChoice& first = previous.first;
    return previous.root_page == request.root_page && first.run_start == choice.run_start &&
           first.reservation_id == choice.reservation_id &&
           static_cast<uint64_t>(choice.rowid) - first.rowid == previous.count;
  };
  if (rowids.empty() || !continues(rowids.back())) rowids.push_back({request.root_page, choice});
  ++rowids.back().count;
  return choice.rowid;
}

}  // namespace wakedb
