#pragma once

#include <llhttp.h>

#include <memory>
#include <optional>

#include "base/bytes.h"
#include "http/message.h"
#include "runtime/network.h"

namespace wakedb {

// The views stay valid until the next MessageReader::ReadHead().
struct MessageHead {
  // Requests only.
  std::string_view method;
  std::string_view target;
  // Responses only.
  int status = 0;

  std::vector<HttpHeaderView> headers;
  // Absent if the body is chunked or ends with the connection.
  std::optional<uint64_t> content_length;
  bool is_http_1_0 = false;
  bool keep_alive = false;
};

// Reads consecutive HTTP/1.x requests or responses from a socket, which must outlive it. A message
// that fits kBufferSize is neither copied nor allocated for. Malformed input is kInvalidArgument.
// After any error the connection cannot carry another message.
class MessageReader {
 public:
  static constexpr size_t kBufferSize = 8 * kKiB;
  // Readable bytes after the view that ReadBodyInPlace() returns.
  static constexpr size_t kPadding = 64;

  MessageReader(Socket& socket, llhttp_type_t type, size_t max_head_bytes);
  MessageReader(const MessageReader&) = delete;

  // Waits until `idle_deadline` for the first byte, then `head_timeout` for the rest of the head
  // (absent: until `idle_deadline`). Fails with kLimitExceeded past `max_head_bytes`.
  Status ReadHead(TimePoint idle_deadline, std::optional<Duration> head_timeout);
  const MessageHead& GetHead() const { return head_; }

  // Fills a prefix of `output`, which is not empty. Returns 0 at the end of the body.
  Result<size_t> ReadBodyChunk(std::span<char> output, TimePoint deadline);
  // Appends the rest of the body to `body`. Fails with kLimitExceeded as soon as that is known to
  // exceed `max_size`. Calls `get_deadline` before each read, and stops if that fails.
  Status ReadWholeBody(std::string& body, size_t max_size,
                       const std::function<Result<TimePoint>()>& get_deadline);
  // Whether the rest of the body has a known size that fits the buffer.
  bool CanReadBodyInPlace() const;
  Result<std::string_view> ReadBodyInPlace(TimePoint deadline);
  // Absent while it is unknown. 0 at the end of the body.
  std::optional<uint64_t> GetRemainingBodySize() const { return remaining_body_size_; }

  // Bytes received and not consumed yet.
  std::string_view GetBufferedBytes() const { return {buffer_.get() + begin_, end_ - begin_}; }

 private:
  static const llhttp_settings_t& GetParserSettings();

  // Moves the buffered bytes to a new buffer and returns the old one.
  std::unique_ptr<char[]> ReplaceBuffer(size_t capacity);
  Status FillBuffer(TimePoint deadline);
  void ResetParser();
  // Returns the count of bytes consumed. The parser pauses after the head and after the body.
  Result<size_t> ParseBytes(std::string_view bytes);
  bool IsParserPaused() const { return llhttp_get_errno(&parser_) == HPE_PAUSED; }
  Status CompleteHead();
  Result<size_t> DecodeChunkedBody(std::span<char> output, TimePoint deadline);

  Socket& socket_;
  const size_t max_head_bytes_;
  llhttp_t parser_;
  MessageHead head_;
  size_t header_name_count_ = 0;
  bool is_head_complete_ = false;
  bool is_chunked_ = false;
  std::optional<uint64_t> remaining_body_size_;
  char* decoded_end_ = nullptr;

  std::unique_ptr<char[]> buffer_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
  // Keeps `head_` valid after a chunked body has replaced `buffer_`.
  std::unique_ptr<char[]> head_buffer_;
};

}  // namespace wakedb
