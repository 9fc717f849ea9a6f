#pragma once

#include <optional>
#include <string>

#include "sql/script/statement_splitter.h"

namespace wakedb {

// Reads the lines of a script, and knows whether the next one has arrived.
class ScriptReader {
 public:
  // Reads stdin.
  ScriptReader() = default;
  explicit ScriptReader(std::string text)
      : source_(ScriptSource::kString), buffer_(std::move(text)), is_at_end_(true) {}

  ScriptSource GetSource() const { return source_; }

  // Whether ReadLine() returns without waiting for the script's producer.
  Result<bool> PollLine();
  // Returns the line with a newline, or nothing at the end of the script.
  Result<std::optional<std::string>> ReadLine();

 private:
  // Returns false if `timeout_ms`, which is as in poll(), has passed.
  Result<bool> WaitForLine(int timeout_ms);

  ScriptSource source_ = ScriptSource::kStream;
  std::string buffer_;
  // Of the next line.
  size_t offset_ = 0;
  // No newline lies between `offset_` and it.
  size_t scan_offset_ = 0;
  bool is_at_end_ = false;
};

}  // namespace wakedb
