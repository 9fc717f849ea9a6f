#pragma once

// The layout of SQLite's database header, which is the start of page 1.

#include <bit>
#include <cstdint>
#include <string_view>

namespace wakedb {

inline constexpr size_t kDatabaseHeaderBytes = 100;
inline constexpr std::string_view kSqliteMagic("SQLite format 3\0", 16);

inline constexpr size_t kPageSizeOffset = 16;
inline constexpr size_t kWriteVersionOffset = 18;
inline constexpr size_t kReadVersionOffset = 19;
inline constexpr size_t kReservedBytesOffset = 20;
inline constexpr size_t kPayloadFractionsOffset = 21;
inline constexpr size_t kChangeCounterOffset = 24;
inline constexpr size_t kPageCountOffset = 28;
inline constexpr size_t kSchemaCookieOffset = 40;
inline constexpr size_t kVersionValidForOffset = 92;

// Values of the write version and of the read version.
inline constexpr char kRollbackJournalVersion = 1;
inline constexpr char kWalVersion = 2;

// SQLite's lower limit on the page size less the reserved bytes.
inline constexpr size_t kMinUsablePageBytes = 480;

constexpr bool IsValidPageSize(uint64_t page_size) {
  return std::has_single_bit(page_size) && page_size >= 512 && page_size <= 65536;
}

// Returns the page size less the reserved bytes, given the whole image of page 1.
constexpr size_t ReadUsableSize(std::string_view first_page) {
  return first_page.size() - static_cast<uint8_t>(first_page[kReservedBytesOffset]);
}

}  // namespace wakedb
