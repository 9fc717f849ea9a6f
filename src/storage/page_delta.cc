#include "storage/page_delta.h"

#include "base/compression.h"
#include "storage/page.h"

namespace wakedb {
namespace {

constexpr uint8_t kPayloadVersion = 1;
// Written only with kDictionary.
constexpr uint8_t kDictionaryPayloadVersion = 2;
// Added to the version if the payload ends with the hash of a RequestKey.
constexpr uint8_t kRequestKeyFlag = 0x40;
constexpr uint8_t kOrphanedRequestFlag = 0x80;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kStrideBytes = 64;
// Most of a page is unchanged, and memcmp() uses the widest vectors that the CPU has.
constexpr size_t kLongStrideBytes = 256;
constexpr size_t kTypicalPayloadBytes = 4000;

uint64_t XorWords(const char* left, const char* right) {
  uint64_t left_word = 0;
  uint64_t right_word = 0;
  std::memcpy(&left_word, left, kWordBytes);
  std::memcpy(&right_word, right, kWordBytes);
  return left_word ^ right_word;
}

// Has no branch, so that the compiler vectorizes it.
bool IsStrideEqual(const char* left, const char* right) {
  uint64_t difference = 0;
#pragma GCC unroll 8
  for (size_t i = 0; i < kStrideBytes; i += kWordBytes) difference |= XorWords(left + i, right + i);
  return difference == 0;
}

void XorBytes(std::string_view source, char* target) {
  size_t i = 0;
  for (; i + kWordBytes <= source.size(); i += kWordBytes) {
    const uint64_t word = XorWords(source.data() + i, target + i);
    std::memcpy(target + i, &word, kWordBytes);
  }
  for (; i < source.size(); ++i) target[i] ^= source[i];
}

// A run is a maximal sequence of differing words, less the equal bytes at both ends.
void AppendRuns(std::string& output, const char* previous, std::string_view image) {
  const char* current = image.data();
  size_t previous_run_end = 0;
  for (size_t offset = 0; offset < image.size();) {
    if (offset % kLongStrideBytes == 0 &&
        std::memcmp(previous + offset, current + offset, kLongStrideBytes) == 0) {
      offset += kLongStrideBytes;
      continue;
    }
    if (offset % kStrideBytes == 0 && IsStrideEqual(previous + offset, current + offset)) {
      offset += kStrideBytes;
      continue;
    }
    size_t begin = offset;
    while (offset < image.size() && XorWords(previous + offset, current + offset) != 0) {
      offset += kWordBytes;
    }
    size_t end = offset;
    offset += kWordBytes;
    if (begin == end) continue;
    while (previous[begin] == current[begin]) ++begin;
    while (previous[end - 1] == current[end - 1]) --end;
    const size_t length = end - begin;
    AppendVarint(output, begin - previous_run_end);
    AppendLengthPrefixed(output, image.substr(begin, length));
    XorBytes({previous + begin, length}, output.data() + output.size() - length);
    previous_run_end = end;
  }
}

bool AreRunsValid(std::string_view runs, uint32_t page_size) {
  ByteReader reader(runs);
  uint64_t offset = 0;
  while (!reader.IsAtEnd()) {
    offset += ReadBoundedVarint(reader, page_size);
    offset += reader.ReadLengthPrefixed().size();
  }
  return !reader.HasFailed() && offset <= page_size;
}

}  // namespace

PageDeltaEncoder::PageDeltaEncoder(PageEncoding encoding) : encoding_(encoding) {
  payload_.reserve(kTypicalPayloadBytes);
  delta_bytes_.reserve(kTypicalPayloadBytes);
  AppendFixed(payload_,
              encoding == PageEncoding::kDictionary ? kDictionaryPayloadVersion : kPayloadVersion);
}

void PageDeltaEncoder::AddPage(PageNumber page_number, std::string_view previous_image,
                               std::string_view image, uint64_t checksum) {
  const PageEncoding encoding = previous_image.empty() ? PageEncoding::kImage : encoding_;
  if (encoding == PageEncoding::kDictionary) {
    delta_bytes_ = CompressWithPrefix(image, previous_image);
  } else {
    delta_bytes_.clear();
    AppendRuns(delta_bytes_,
               encoding == PageEncoding::kImage ? GetZeroPage().get() : previous_image.data(),
               image);
  }
  if (encoding == PageEncoding::kImage) image_bytes_ += delta_bytes_.size();
  WriteFields(payload_, page_number - previous_page_number_, encoding);
  AppendFixed(payload_, checksum);
  AppendLengthPrefixed(payload_, delta_bytes_);
  previous_page_number_ = page_number;
}

std::string PageDeltaEncoder::TakePayload() {
  payload_.shrink_to_fit();  // The tail is accounted by size, not capacity.
  return std::move(payload_);
}

void AppendRequestKey(std::string& payload, const RequestKey& key) {
  // Unlike an append, it does not double the capacity.
  std::string extended;
  extended.reserve(payload.size() + sizeof(key.hash));
  AppendFixed<uint8_t>(
      extended, payload.front() | kRequestKeyFlag | (key.is_orphaned * kOrphanedRequestFlag));
  extended.append(payload, 1);
  AppendFixed(extended, key.hash);
  payload = std::move(extended);
}

std::optional<RequestKey> FindRequestKey(const LogRecord& record) {
  const std::string_view payload = record.payload;
  if (record.kind != RecordKind::kPageChanges || payload.size() <= sizeof(RequestKey::hash) ||
      (payload.front() & kRequestKeyFlag) == 0) {
    return std::nullopt;
  }
  ByteReader reader(payload.substr(payload.size() - sizeof(RequestKey::hash)));
  return RequestKey{reader.ReadFixed<uint64_t>(), (payload.front() & kOrphanedRequestFlag) != 0};
}

Result<std::vector<PageDelta>> DecodePageDeltas(const LogRecord& record, uint32_t page_size,
                                                PageNumber previous_page_count) {
  const auto make_error = [&](std::string_view cause) {
    return MakeError(ErrorCode::kCorrupt, "log record at LSN {} of database {} {}",
                     record.commit.lsn, record.database_id.ToString(), cause);
  };
  if (record.kind != RecordKind::kPageChanges) return make_error("does not hold page changes");
  const bool has_key = FindRequestKey(record).has_value();
  std::string_view changes = record.payload;
  if (has_key) changes.remove_suffix(sizeof(RequestKey::hash));
  ByteReader reader(changes);
  auto version = reader.ReadFixed<uint8_t>();
  if (has_key) version &= ~(kRequestKeyFlag | kOrphanedRequestFlag);
  if (version != kPayloadVersion && version != kDictionaryPayloadVersion) {
    return make_error(fmt::format("has unsupported payload version {}", version));
  }

  const PageNumber page_count = record.commit.page_count;
  std::vector<PageDelta> deltas;
  PageNumber page_number = 0;
  PageNumber added_page_count = 0;
  while (!reader.IsAtEnd()) {
    const uint64_t increment = ReadBoundedVarint(reader, page_count - page_number);
    page_number += increment;
    PageDelta delta{.page_number = page_number};
    ReadFields(reader, delta.encoding);
    delta.checksum = reader.ReadFixed<uint64_t>();
    delta.bytes = reader.ReadLengthPrefixed();
    const bool is_valid = delta.encoding == PageEncoding::kDictionary
                              ? version == kDictionaryPayloadVersion
                              : AreRunsValid(delta.bytes, page_size);
    if (increment == 0 || reader.HasFailed() || !is_valid) {
      return make_error("is malformed");
    }
    if (page_number > previous_page_count && delta.encoding == PageEncoding::kImage)
      ++added_page_count;
    deltas.push_back(delta);
  }
  if (previous_page_count + added_page_count < page_count) {
    return make_error("lacks the image of a page that it adds");
  }
  return deltas;
}

Status ApplyPageDelta(const PageDelta& delta, std::span<char> page) {
  if (delta.encoding == PageEncoding::kDictionary) {
    ASSIGN_OR_RETURN(const std::string image,
                     DecompressBytes(delta.bytes, page.size(), {page.data(), page.size()}));
    image.copy(page.data(), page.size());
    return {};
  }
  char* target = page.data();
  for (ByteReader reader(delta.bytes); !reader.IsAtEnd();) {
    target += reader.ReadVarint();
    const std::string_view bytes = reader.ReadLengthPrefixed();
    XorBytes(bytes, target);
    target += bytes.size();
  }
  return {};
}

}  // namespace wakedb
