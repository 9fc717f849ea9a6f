#include "http/message_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

constexpr size_t kChunkedBufferSize = 64 * kKiB;

// llhttp reports a token that spans two reads as adjacent fragments. A gap is a folded line.
int ExtendToken(llhttp_t* parser, std::string_view& token, const char* data, size_t size) {
  if (!token.empty() && token.end() != data) {
    llhttp_set_error_reason(parser, "Obsolete line folding");
    return HPE_USER;
  }
  token = {data - token.size(), token.size() + size};
  return HPE_OK;
}

MessageReader& GetReader(llhttp_t* parser) { return *static_cast<MessageReader*>(parser->data); }

std::unexpected<Error> MakeMalformedError(std::string_view reason) {
  return MakeError(ErrorCode::kInvalidArgument, "malformed HTTP message: {}", reason);
}

size_t CountHeaders(const MessageHead& head, std::string_view name) {
  return std::ranges::count_if(head.headers, [&](const HttpHeaderView& header) {
    return EqualsIgnoringCase(header.first, name);
  });
}

void EraseHeaders(MessageHead& head, std::string_view name) {
  std::erase_if(head.headers, [&](const HttpHeaderView& header) {
    return EqualsIgnoringCase(header.first, name);
  });
}

// RFC 9112, section 3.2.2: the authority of a target in absolute form replaces Host.
void ConvertAbsoluteTarget(MessageHead& head) {
  if (!head.target.starts_with("http://") && !head.target.starts_with("https://")) return;
  head.target.remove_prefix(head.target.find("//") + 2);
  const std::string_view authority = head.target.substr(0, head.target.find_first_of("/?"));
  head.target.remove_prefix(authority.size());
  EraseHeaders(head, "Host");
  head.headers.emplace_back("Host", authority);
}

// RFC 9112, section 3.2. Host can name the database, so a proxy and this node must not read
// different ones.
Status ResolveHost(MessageHead& head) {
  const size_t host_count = CountHeaders(head, "Host");
  if (host_count > 1) return MakeMalformedError("more than one Host header");
  if (host_count == 0 && !head.is_http_1_0) return MakeMalformedError("no Host header");
  ConvertAbsoluteTarget(head);
  const auto is_delimiter = [](char c) {
    return c == ' ' || c == '\t' || c == '/' || c == '?' || c == '#' || c == '@';
  };
  if (std::ranges::any_of(FindHeader(head.headers, "Host").value_or(""), is_delimiter)) {
    return MakeMalformedError("Host is not a host with an optional port");
  }
  return {};
}

}  // namespace

const llhttp_settings_t& MessageReader::GetParserSettings() {
  static constexpr llhttp_settings_t kSettings = {
      .on_url = [](llhttp_t* parser, const char* data, size_t size) -> int {
        return ExtendToken(parser, GetReader(parser).head_.target, data, size);
      },
      .on_header_field = [](llhttp_t* parser, const char* data, size_t size) -> int {
        if (GetReader(parser).is_head_complete_) return HPE_OK;  // Trailers are ignored.
        auto& headers = GetReader(parser).head_.headers;
        if (headers.size() == GetReader(parser).header_name_count_) headers.emplace_back();
        return ExtendToken(parser, headers.back().first, data, size);
      },
      .on_header_value = [](llhttp_t* parser, const char* data, size_t size) -> int {
        if (GetReader(parser).is_head_complete_) return HPE_OK;
        return ExtendToken(parser, GetReader(parser).head_.headers.back().second, data, size);
      },
      .on_headers_complete = [](llhttp_t*) -> int { return HPE_PAUSED; },
      .on_body = [](llhttp_t* parser, const char* data, size_t size) -> int {
        GetReader(parser).decoded_end_ = std::copy_n(data, size, GetReader(parser).decoded_end_);
        return HPE_OK;
      },
      .on_message_complete = [](llhttp_t*) -> int { return HPE_PAUSED; },
      // Rejects an empty name, which llhttp 8.1 accepts.
      .on_header_field_complete = [](llhttp_t* parser) -> int {
        MessageReader& reader = GetReader(parser);
        if (reader.is_head_complete_) return HPE_OK;
        const auto& headers = reader.head_.headers;
        return ++reader.header_name_count_ == headers.size() && !headers.back().first.empty()
                   ? HPE_OK
                   : -1;
      },
  };
  return kSettings;
}

MessageReader::MessageReader(Socket& socket, llhttp_type_t type, size_t max_head_bytes)
    : socket_(socket), max_head_bytes_(max_head_bytes) {
  llhttp_init(&parser_, type, &GetParserSettings());
  parser_.data = this;
  ReplaceBuffer(kBufferSize);
}

std::unique_ptr<char[]> MessageReader::ReplaceBuffer(size_t capacity) {
  auto buffer = std::make_unique_for_overwrite<char[]>(capacity + kPadding);
  GetBufferedBytes().copy(buffer.get(), std::string_view::npos);
  capacity_ = capacity;
  end_ -= std::exchange(begin_, 0);
  return std::exchange(buffer_, std::move(buffer));
}

Status MessageReader::FillBuffer(TimePoint deadline) {
  ASSIGN_OR_RETURN(const size_t size,
                   socket_.ReadSome({buffer_.get() + end_, capacity_ - end_}, deadline));
  if (size == 0) {
    return MakeError(ErrorCode::kUnavailable,
                     "connection closed before the end of the HTTP message");
  }
  end_ += size;
  return {};
}

void MessageReader::ResetParser() {
  llhttp_reset(&parser_);
  head_.target = {};
  head_.headers.clear();
  header_name_count_ = 0;
  is_head_complete_ = false;
}

Result<size_t> MessageReader::ParseBytes(std::string_view bytes) {
  const llhttp_errno_t error = llhttp_execute(&parser_, bytes.data(), bytes.size());
  if (error == HPE_OK) return bytes.size();
  if (error == HPE_PAUSED) return llhttp_get_error_pos(&parser_) - bytes.data();
  return MakeMalformedError(llhttp_get_error_reason(&parser_));
}

Status MessageReader::ReadHead(TimePoint idle_deadline, std::optional<Duration> head_timeout) {
  head_buffer_.reset();
  if (begin_ == end_) {
    begin_ = end_ = 0;
    if (capacity_ > kBufferSize) {
      ReplaceBuffer(kBufferSize);
      head_ = {};
    }
    RETURN_IF_ERROR(FillBuffer(idle_deadline));
  }

  ResetParser();
  std::optional<TimePoint> deadline;
  size_t parsed_size = 0;
  while (true) {
    ASSIGN_OR_RETURN(const size_t size,
                     ParseBytes(GetBufferedBytes().substr(0, max_head_bytes_).substr(parsed_size)));
    parsed_size += size;
    if (IsParserPaused()) break;
    if (parsed_size == max_head_bytes_) {
      return MakeError(ErrorCode::kLimitExceeded, "HTTP head exceeds {} bytes", max_head_bytes_);
    }
    if (end_ == capacity_) {
      // Moving the bytes invalidates the views in `head_`, so parsing restarts.
      ReplaceBuffer(std::max(kBufferSize, 2 * parsed_size));
      ResetParser();
      parsed_size = 0;
    }
    if (!deadline) deadline = head_timeout ? GetTime() + *head_timeout : idle_deadline;
    RETURN_IF_ERROR(FillBuffer(*deadline));
  }
  begin_ += parsed_size;
  return CompleteHead();
}

Status MessageReader::CompleteHead() {
  llhttp_resume(&parser_);
  is_head_complete_ = true;
  is_chunked_ = parser_.flags & F_CHUNKED;
  if (parser_.http_major != 1) return MakeMalformedError("version is not HTTP/1.0 or HTTP/1.1");
  for (auto& [name, value] : head_.headers) {
    while (value.ends_with(' ') || value.ends_with('\t')) value.remove_suffix(1);
  }
  if (parser_.flags & F_TRANSFER_ENCODING) {
    if (parser_.http_minor == 0) return MakeMalformedError("HTTP/1.0 has no Transfer-Encoding");
    // llhttp accepts other codings before "chunked", and leaves the body encoded.
    if (!is_chunked_ || CountHeaders(head_, "Transfer-Encoding") != 1 ||
        !EqualsIgnoringCase(*FindHeader(head_.headers, "Transfer-Encoding"), "chunked")) {
      return MakeMalformedError("Transfer-Encoding is not chunked");
    }
  }
  head_.method = llhttp_method_name(static_cast<llhttp_method_t>(parser_.method));
  head_.status = parser_.status_code;
  head_.is_http_1_0 = parser_.http_minor == 0;
  if (head_.is_http_1_0) EraseHeaders(head_, "Upgrade");  // RFC 9110, section 7.8.
  head_.keep_alive = llhttp_should_keep_alive(&parser_);
  head_.content_length = parser_.content_length;
  if (is_chunked_ || llhttp_message_needs_eof(&parser_)) head_.content_length.reset();
  remaining_body_size_ = head_.content_length;
  return parser_.type == HTTP_REQUEST ? ResolveHost(head_) : Status();
}

bool MessageReader::CanReadBodyInPlace() const {
  return remaining_body_size_ && *remaining_body_size_ <= capacity_ - begin_;
}

Result<std::string_view> MessageReader::ReadBodyInPlace(TimePoint deadline) {
  while (end_ - begin_ < *remaining_body_size_) RETURN_IF_ERROR(FillBuffer(deadline));
  const std::string_view body = GetBufferedBytes().substr(0, *remaining_body_size_);
  begin_ += body.size();
  remaining_body_size_ = 0;
  return body;
}

Result<size_t> MessageReader::ReadBodyChunk(std::span<char> output, TimePoint deadline) {
  if (remaining_body_size_ == 0) return 0;
  WAKEDB_CHECK(!output.empty());
  if (is_chunked_) return DecodeChunkedBody(output, deadline);

  output = output.first(std::min(output.size(), remaining_body_size_.value_or(SIZE_MAX)));
  size_t size = GetBufferedBytes().copy(output.data(), output.size());
  begin_ += size;
  if (size == 0) {
    ASSIGN_OR_RETURN(size, socket_.ReadSome(output, deadline));
  }
  if (remaining_body_size_) {
    if (size == 0) {
      return MakeError(ErrorCode::kUnavailable,
                       "connection closed {} bytes before the end of the HTTP body",
                       *remaining_body_size_);
    }
    *remaining_body_size_ -= size;
  } else if (size == 0) {
    remaining_body_size_ = 0;
  }
  return size;
}

Result<size_t> MessageReader::DecodeChunkedBody(std::span<char> output, TimePoint deadline) {
  decoded_end_ = output.data();
  size_t framing_size = 0;
  while (decoded_end_ == output.data() && !IsParserPaused()) {
    if (framing_size > max_head_bytes_) {
      return MakeMalformedError("chunk extensions or trailers are too long");
    }
    if (begin_ == end_) {
      if (!head_buffer_) head_buffer_ = ReplaceBuffer(kChunkedBufferSize);
      begin_ = end_ = 0;
      RETURN_IF_ERROR(FillBuffer(deadline));
    }
    // Decoding never expands, so limiting the input keeps on_body within `output`.
    ASSIGN_OR_RETURN(const size_t size, ParseBytes(GetBufferedBytes().substr(0, output.size())));
    begin_ += size;
    framing_size += size;
  }
  if (IsParserPaused()) remaining_body_size_ = 0;
  return decoded_end_ - output.data();
}

Status MessageReader::ReadWholeBody(std::string& body, size_t max_size,
                                    const std::function<Result<TimePoint>()>& get_deadline) {
  size_t size = body.size();
  const absl::Cleanup remove_unread_bytes = [&] { body.resize(size); };
  // Reserving touches no memory, so a declared size costs nothing until its bytes arrive.
  if (remaining_body_size_ && remaining_body_size_ <= max_size) {
    body.reserve(size + *remaining_body_size_ + kPadding);
  }
  while (size <= max_size && remaining_body_size_.value_or(0) <= max_size) {
    body.resize(size + std::min(kChunkedBufferSize, remaining_body_size_.value_or(SIZE_MAX)));
    if (remaining_body_size_ == 0) return {};
    ASSIGN_OR_RETURN(const TimePoint deadline, get_deadline());
    ASSIGN_OR_RETURN(const size_t chunk_size,
                     ReadBodyChunk(std::span(body).subspan(size), deadline));
    size += chunk_size;
  }
  return MakeError(ErrorCode::kLimitExceeded, "HTTP body exceeds the limit of {} bytes", max_size);
}

}  // namespace wakedb
