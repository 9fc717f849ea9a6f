#include "cli/client/line_editor.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <termios.h>
#include <unistd.h>

#include <atomic>
#include <clocale>
#include <csignal>
#include <cstdlib>
#include <cwchar>
#include <utility>

namespace wakedb {
namespace {

constexpr int kHistoryLength = 1000;
constexpr int kPollTimeoutMs = 200;
// In canonical mode, Linux discards the further bytes of a line.
constexpr int kMaxCanonicalLineBytes = 4095;

std::atomic<bool> is_interrupted = false;
termios initial_terminal_mode;

void RestoreTerminalMode(int signal_number) {
  // A background process would stop with SIGTTOU instead of exiting.
  if (tcgetpgrp(STDIN_FILENO) == getpgrp())
    tcsetattr(STDIN_FILENO, TCSANOW, &initial_terminal_mode);
  std::ignore = signal(signal_number, SIG_DFL);
  std::ignore = raise(signal_number);
}

void RestoreTerminalModeOnSignal() {
  if (tcgetattr(STDIN_FILENO, &initial_terminal_mode) != 0) return;
  for (const int signal_number : {SIGINT, SIGTERM, SIGQUIT, SIGHUP, SIGPIPE}) {
    if (signal(signal_number, RestoreTerminalMode) == SIG_IGN)
      std::ignore = signal(signal_number, SIG_IGN);
  }
}

EditLine* CreateEditor(FILE* terminal_output) {
  // SQL is UTF-8 whatever the locale, and in the C locale libedit drops non-ASCII input.
  std::ignore = std::setlocale(LC_CTYPE, "C.UTF-8");
  RestoreTerminalModeOnSignal();
  std::ignore = setvbuf(terminal_output, nullptr, _IONBF, 0);
  // With TERM=emacs, libedit would leave the terminal in canonical mode.
  if (const char* const type = std::getenv("TERM"); type && std::string_view(type) == "emacs")
    setenv("TERM", "dumb", /*replace=*/1);
  return el_init("wakedb", stdin, terminal_output, stderr);
}

}  // namespace

Result<StdioFile> OpenTerminalOutput() {
  // After su, the user cannot open the terminal by its name.
  for (const int descriptor : {STDERR_FILENO, STDIN_FILENO}) {
    if (isatty(descriptor) == 0 || (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY) continue;
    if (StdioFile file{fdopen(dup(descriptor), "w")}) return file;
  }
  const char* const path = ttyname(STDIN_FILENO);
  if (StdioFile file{path ? fopen(path, "we") : nullptr}) return file;
  return MakeFileError("write to", "the terminal");
}

LineEditor::LineEditor(StdioFile terminal_output, std::function<void(Duration)> on_tick)
    : terminal_output_(std::move(terminal_output)),
      on_tick_(std::move(on_tick)),
      history_(history_init()),
      editor_(CreateEditor(terminal_output_.get())) {
  HistEvent event;
  history(history_, &event, H_SETSIZE, kHistoryLength);
  el_set(editor_, EL_CLIENTDATA, this);
  el_set(editor_, EL_EDITOR, "emacs");
  el_set(editor_, EL_SIGNAL, 1);
  el_set(editor_, EL_HIST, history, history_);
  el_set(editor_, EL_PROMPT, GetPrompt);
  el_set(editor_, EL_BIND, "^R", "em-inc-search-prev", nullptr);
  el_set(editor_, EL_BIND, "^I", "ed-insert", nullptr);
  // libedit binds U+0080 to U+009F as meta keys.
  for (int character = 0x80; character <= 0x9f; ++character)
    el_set(editor_, EL_BIND, fmt::format("\\{:o}", character).c_str(), "ed-insert", nullptr);
  el_wset(editor_, EL_GETCFN, ReadCharacter);
  // Applies while a statement runs. In canonical mode, Linux truncates a line to 4,095 bytes.
  el_set(editor_, EL_SETTY, "-x", "-icanon", nullptr);
}

LineEditor::~LineEditor() {
  el_end(editor_);
  history_end(history_);
}

// The terminal truncates only a line that fills its whole buffer. Behind a complete line, it makes
// the writer wait instead.
Status LineEditor::CheckTypeahead() {
  int pending_size = 0;
  if (ioctl(STDIN_FILENO, FIONREAD, &pending_size) != 0 || pending_size < kMaxCanonicalLineBytes)
    return {};
  pending_input_.resize(kMaxCanonicalLineBytes);
  const ssize_t size = read(STDIN_FILENO, pending_input_.data(), pending_input_.size());
  if (size < 0) return MakeFileError("read", "the terminal");
  pending_input_.resize(size);
  if (size < kMaxCanonicalLineBytes || pending_input_.contains('\n')) return {};
  // The rest of the statement must not reach the parent process as commands.
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  while (poll(&input, 1, kPollTimeoutMs) > 0 &&
         read(STDIN_FILENO, pending_input_.data(), pending_input_.size()) > 0) {
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "no input was run: the terminal has truncated a line to {} bytes before the "
                   "shell started. Wait for the prompt, or pipe the script",
                   kMaxCanonicalLineBytes);
}

LineEditor::Outcome LineEditor::ReadLine(std::string prompt, std::string& line) {
  prompt_ = std::move(prompt);
  is_interrupted = false;
  has_invalid_utf8_ = false;
  const auto previous_handler = signal(SIGINT, [](int) { is_interrupted = true; });
  int length = 0;
  const char* const text = el_gets(editor_, &length);
  std::ignore = signal(SIGINT, previous_handler);
  if (is_interrupted || text == nullptr) std::ignore = fputc('\n', terminal_output_.get());
  if (is_interrupted) return Outcome::kInterrupted;
  if (text == nullptr) return Outcome::kEndOfInput;
  line = text;
  if (has_invalid_utf8_) {
    absl::StrReplaceAll({{"\ufffd", "\xff"}}, &line);
    return Outcome::kLine;
  }
  HistEvent event;
  if (line != "\n") history(history_, &event, H_ENTER, text);
  return Outcome::kLine;
}

LineEditor& LineEditor::GetInstance(EditLine* editor) {
  void* instance = nullptr;
  el_get(editor, EL_CLIENTDATA, &instance);
  return *static_cast<LineEditor*>(instance);
}

char* LineEditor::GetPrompt(EditLine* editor) { return GetInstance(editor).prompt_.data(); }

int LineEditor::ReadCharacter(EditLine* editor, wchar_t* character) {
  std::mbstate_t state{};
  LineEditor& instance = GetInstance(editor);
  std::string& pending_input = instance.pending_input_;
  for (bool is_first_byte = true; !pending_input.empty() || instance.WaitForInput();
       is_first_byte = false) {
    char byte = 0;
    if (!pending_input.empty()) {
      byte = pending_input.front();
      pending_input.erase(0, 1);
    } else if (read(STDIN_FILENO, &byte, 1) != 1) {
      return 0;
    }
    const size_t length = std::mbrtowc(character, &byte, 1, &state);
    if (length <= 1) return 1;
    if (length == static_cast<size_t>(-1)) {
      instance.has_invalid_utf8_ = true;
      if (!is_first_byte) pending_input.insert(0, 1, byte);
      *character = L'\ufffd';
      return 1;
    }
  }
  return -1;
}

bool LineEditor::WaitForInput() {
  const auto start_time = std::chrono::steady_clock::now();
  while (!is_interrupted) {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_tick_time_) {
      next_tick_time_ = now + 1s;
      on_tick_(now - start_time);
    }
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
    if (poll(&input, 1, kPollTimeoutMs) > 0) return true;
  }
  return false;
}

}  // namespace wakedb
