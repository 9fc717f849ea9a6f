#pragma once

#include <histedit.h>

#include <functional>
#include <string>

#include "base/time.h"
#include "cli/client/local_file.h"

namespace wakedb {

// Returns a stream that writes to the terminal of stdin. With any other output, libedit leaves the
// terminal in canonical mode, in which Linux truncates a line to 4,095 bytes.
Result<StdioFile> OpenTerminalOutput();

// Reads lines from the terminal with libedit. The history is in memory only, as SQL can hold
// secrets.
class LineEditor {
 public:
  enum class Outcome : uint8_t { kLine, kInterrupted, kEndOfInput };

  // `on_tick` is called every second during ReadLine(), with the time since the last key.
  LineEditor(StdioFile terminal_output, std::function<void(Duration idle_time)> on_tick);
  LineEditor(const LineEditor&) = delete;
  LineEditor& operator=(const LineEditor&) = delete;
  ~LineEditor();

  // Fails if the terminal may have truncated a line that was typed before the constructor, and then
  // discards all pending input. Call it first.
  Status CheckTypeahead();

  // `line` includes its newline. Input that is not UTF-8 stays invalid in it.
  Outcome ReadLine(std::string prompt, std::string& line);

 private:
  static LineEditor& GetInstance(EditLine* editor);
  static char* GetPrompt(EditLine* editor);
  static int ReadCharacter(EditLine* editor, wchar_t* character);

  // Returns false after Ctrl-C.
  bool WaitForInput();

  StdioFile terminal_output_;
  std::function<void(Duration)> on_tick_;
  std::chrono::steady_clock::time_point next_tick_time_;
  std::string prompt_;
  bool has_invalid_utf8_ = false;
  // Read from the terminal, and not yet passed to libedit.
  std::string pending_input_;
  History* history_;
  EditLine* editor_;
};

}  // namespace wakedb
