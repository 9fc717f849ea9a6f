#include "storage/layer/page_runs.h"

#include <algorithm>

namespace wakedb {
namespace {

constexpr size_t kRunsPerCheckpoint = 32;

std::string_view ReadVarintBytes(ByteReader& reader, size_t value_count) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  ByteReader scanner = reader;
  // Counts the final bytes of varints, one word at a time.
  while (value_count >= sizeof(uint64_t) && !scanner.HasFailed()) {
    value_count -= (~scanner.ReadFixed<uint64_t>() >> 7 & kLowBits) * kLowBits >> 56;
  }
  for (; value_count > 0 && !scanner.HasFailed(); --value_count) scanner.ReadVarint();
  if (scanner.HasFailed()) reader.MarkFailed();
  return reader.ReadBytes(reader.GetRemaining().size() - scanner.GetRemaining().size());
}

// A varint starts at `input`, within a null-terminated string. One or two bytes take no branch,
// because that size is unpredictable.
inline uint32_t ConsumeVarint(const char*& input) {
  const uint32_t first = static_cast<uint8_t>(input[0]);
  uint32_t next = static_cast<uint8_t>(input[1]) & -(first >> 7);
  input += 1 + (first >> 7);
  uint32_t value = (first & 0x7f) | (next & 0x7f) << 7;
  for (uint32_t shift = 14; next >= 0x80; shift += 7) {
    next = static_cast<uint8_t>(*input++);
    value |= (next & 0x7f) << shift % 32;
  }
  return value;
}

}  // namespace

PageRuns::PageRuns(const PageSet& pages) {
  PageNumber previous_page = 0;
  for (auto page = pages.begin(); page != pages.end(); ++run_count_) {
    const PageNumber first_page = *page;
    AppendVarint(gaps_, first_page - previous_page - 1);
    previous_page = first_page;
    for (++page; page != pages.end() && *page == previous_page + 1; ++page) ++previous_page;
    AppendVarint(lengths_, previous_page - first_page + 1);
  }
  WAKEDB_CHECK(BuildCheckpoints());
}

PageRuns::PageRuns(ByteReader& reader)
    : run_count_(reader.ReadVarint()), gaps_(ReadVarintBytes(reader, run_count_)) {
  if (reader.ReadVarint() != run_count_) reader.MarkFailed();
  lengths_.assign(ReadVarintBytes(reader, run_count_));
  if (reader.HasFailed() || !BuildCheckpoints()) {
    reader.MarkFailed();
    *this = {};
  }
}

bool PageRuns::BuildCheckpoints() {
  checkpoints_.reserve(run_count_ / kRunsPerCheckpoint + 1);
  const char* gap = gaps_.data();
  const char* length = lengths_.data();
  uint64_t absent_count = 0;
  uint64_t present_count = 0;
  for (size_t first_run = 0; first_run < run_count_; first_run += kRunsPerCheckpoint) {
    checkpoints_.push_back(end_);
    for (size_t count = std::min(kRunsPerCheckpoint, run_count_ - first_run); count > 0; --count) {
      absent_count += ConsumeVarint(gap);
      present_count += ConsumeVarint(length);
    }
    end_ = {static_cast<PageNumber>(absent_count + present_count),
            static_cast<uint32_t>(present_count), static_cast<uint32_t>(gap - gaps_.data()),
            static_cast<uint32_t>(length - lengths_.data())};
  }
  return absent_count + present_count <= UINT32_MAX;
}

void PageRuns::AppendLists(std::string& output) const {
  for (const std::string* values : {&gaps_, &lengths_}) {
    AppendVarint(output, run_count_);
    output += *values;
  }
}

template <typename Visitor>
void PageRuns::VisitRuns(const Cursor& start, Visitor visit) const {
  const char* gap = &gaps_[start.gap_offset];
  const char* length = &lengths_[start.length_offset];
  for (uint64_t page = start.previous_page + uint64_t{1}; gap != gaps_.data() + gaps_.size();) {
    page += ConsumeVarint(gap);
    const uint32_t run_length = ConsumeVarint(length);
    if (!visit(page, run_length)) return;
    page += run_length;
  }
}

std::optional<uint32_t> PageRuns::FindOrdinal(PageNumber page_number) const {
  // Most pages are in dense layers, whose checkpoint would be another cache miss.
  if (run_count_ == 1) {
    if (page_number > GetLastPage() || GetLastPage() - page_number >= GetPageCount())
      return std::nullopt;
    return GetPageCount() - 1 - (GetLastPage() - page_number);
  }
  const auto next = std::ranges::lower_bound(checkpoints_, page_number, {}, &Cursor::previous_page);
  if (next == checkpoints_.begin()) return std::nullopt;
  uint32_t ordinal = std::prev(next)->ordinal;
  std::optional<uint32_t> result;
  VisitRuns(*std::prev(next), [&](uint64_t first_page, uint32_t length) {
    if (page_number >= first_page + length) {
      ordinal += length;
      return true;
    }
    if (page_number >= first_page) result = ordinal + (page_number - first_page);
    return false;
  });
  return result;
}

std::vector<PageNumber> PageRuns::ListPages(uint32_t first_ordinal, size_t max_count) const {
  std::vector<PageNumber> page_numbers;
  const auto next = std::ranges::upper_bound(checkpoints_, first_ordinal, {}, &Cursor::ordinal);
  if (next == checkpoints_.begin()) return page_numbers;
  uint32_t skipped_count = first_ordinal - std::prev(next)->ordinal;
  VisitRuns(*std::prev(next), [&](uint64_t first_page, uint32_t length) {
    for (uint32_t i = skipped_count; i < length && page_numbers.size() < max_count; ++i) {
      page_numbers.push_back(first_page + i);
    }
    skipped_count -= std::min(skipped_count, length);
    return page_numbers.size() < max_count;
  });
  return page_numbers;
}

PageSet PageRuns::BuildPageSet() const {
  // addRange() takes time linear in the pages near the range, so only long runs use it.
  constexpr uint32_t kMaxShortRunLength = 64;
  PageSet pages;
  std::vector<PageNumber> short_run_pages;
  VisitRuns({}, [&](uint64_t first_page, uint32_t length) {
    if (length > kMaxShortRunLength) {
      pages.addRange(first_page, first_page + length);
    } else {
      for (uint32_t i = 0; i < length; ++i) short_run_pages.push_back(first_page + i);
    }
    return true;
  });
  pages.addMany(short_run_pages.size(), short_run_pages.data());
  return pages;
}

size_t PageRuns::GetMemoryBytes() const {
  return gaps_.capacity() + lengths_.capacity() + checkpoints_.capacity() * sizeof(Cursor);
}

}  // namespace wakedb
