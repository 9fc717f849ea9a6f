#include "server/hrana/websocket_stream.h"

#include "server/hrana/result_encoder.h"

namespace wakedb {
namespace {

void FreeEntries(WebSocketCursor& cursor) {
  std::string().swap(cursor.entries);
  cursor.reservation.ReleaseAll();
}

}  // namespace

void WebSocketCursor::AppendEntries(std::string& new_entries) {
  if (entries.empty()) entries.swap(new_entries);
  entries += new_entries;
  std::string().swap(new_entries);
  reservation.MarkResident();
  if (is_closed) FreeEntries(*this);
}

std::string WebSocketCursor::TakeFetchResponse(uint32_t max_count) {
  size_t size = 0;
  for (uint32_t count = 0; count < max_count && size < entries.size(); ++count) {
    size = entries.find('\n', size) + 1;
    entries[size - 1] = ',';
  }
  std::string message = R"({"type":"response_ok","response":{"type":"fetch_cursor","entries":[)";
  if (size > 0) message.append(entries, 0, size - 1);
  entries.erase(0, size);
  const bool is_done = is_finished && entries.empty();
  message += is_done ? R"(],"done":true})" : R"(],"done":false})";
  if (is_done) FreeEntries(*this);
  if (is_done && response) AppendTokenFields(message, *response);
  return message;
}

void WebSocketCursor::Close() {
  is_closed = true;
  close_source.request_stop();
  entries.clear();
  if (is_finished) FreeEntries(*this);
}

bool WebSocketStream::NeedsMoreMessages(TimePoint now) const {
  return now < transaction_expiry_time ||
         (HasOpenCursor() &&
          (!last_cursor->is_finished || (last_cursor->response && !last_cursor->entries.empty())));
}

void WebSocketStream::ApplyRefusal(RefusalEffect effect) {
  if (effect == RefusalEffect::kNone) return;
  if (effect == RefusalEffect::kAbort || session->IsInTransaction()) session->AbortTransaction();
  transaction_expiry_time = TimePoint::min();
}

void WebSocketStream::ApplyRefusalAfterCursor(RefusalEffect effect) {
  last_cursor->refused_effect = std::max(last_cursor->refused_effect, effect);
  if (last_cursor->is_finished && !is_running) ApplyRefusal(last_cursor->refused_effect);
}

}  // namespace wakedb
