#pragma once

#include <vector>

#include "database/transaction/rowid_source.h"
#include "runtime/resource_ledger.h"
#include "sql/connection.h"

namespace wakedb {

// The answers of an InputSource to one execution of a program, each with the position of its
// statement. Another execution can make more or fewer calls, so an index would not identify them.
// Release 0.4.0 recorded no position: its entries have 0, and belong to any statement.
struct RecordedInputs {
  // `count` equal answers.
  struct Time {
    int64_t unix_milliseconds = 0;
    uint32_t count = 0;
    uint64_t position = 0;

    WAKEDB_FIELDS(unix_milliseconds, count)
    WAKEDB_FIELDS_V5(position)
  };

  struct Rowids : RowidBlock {
    uint64_t position = 0;

    WAKEDB_FIELDS_V5(position)
  };

  size_t GetSizeBytes() const {
    return seed_words.size() * sizeof(uint64_t) + times.size() * sizeof(Time) +
           rowids.size() * sizeof(Rowids);
  }

  std::vector<uint64_t> seed_words;
  std::vector<Time> times;
  std::vector<Rowids> rowids;
  // When the program started, or 0.
  int64_t start_unix_milliseconds = 0;

  WAKEDB_FIELDS(seed_words, times, rowids)
  WAKEDB_FIELDS_V5(start_unix_milliseconds)
};

struct RecordedProgram {
  Program program;
  RecordedInputs inputs;
  uint64_t result_checksum = 0;
  bool is_read_only = false;
  // If so, no size limit applied to its results.
  bool is_streamed = false;

  WAKEDB_FIELDS(program, inputs, result_checksum, is_read_only, is_streamed)
};

// What repeating an open transaction needs. Its first program has the BEGIN.
struct TransactionLog {
  static constexpr size_t kMaxBytes = 1 * kMiB;

  PortableState initial_state;
  std::vector<RecordedProgram> programs;

  WAKEDB_FIELDS(initial_state, programs)
};

// Builds a TransactionLog, and charges its memory to the database.
class TransactionRecorder {
 public:
  explicit TransactionRecorder(PortableState initial_state) : log_{std::move(initial_state)} {}

  const TransactionLog& GetLog() const { return log_; }
  // Whether the log would stay within TransactionLog::kMaxBytes.
  bool HasCapacity(const Program& program, const RecordedInputs& inputs = {}) const;
  void AddProgram(RecordedProgram recorded);

 private:
  TransactionLog log_;
  ResourceCharge charge_{Resource::kMemory};
};

// Covers everything in a program's results but `rows_read`, `rows_written` and the durations.
class ResultChecksum {
 public:
  // `events` is a whole number of events.
  void AddEvents(std::string_view events);
  uint64_t GetValue() const { return value_; }

 private:
  uint64_t value_ = 0;
};

}  // namespace wakedb
