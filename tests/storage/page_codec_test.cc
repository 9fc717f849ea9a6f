#include "storage/pack/page_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>

#include "base/compression.h"
#include "storage/btree_page.h"
#include "storage/key_prefix.h"
#include "storage/pack/integer_column.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

using Mutations = std::vector<std::pair<uint16_t, char>>;

// Has every type of page and value, free blocks, overflow, and rows that lack an added column.
const std::vector<std::string>& GetImages() {
  static const std::vector<std::string> images = [] {
    const std::string file = BuildSqliteFile(R"(PRAGMA page_size = 512;
        CREATE TABLE keys(number UNIQUE, mixed);
        CREATE INDEX keys_by_mixed ON keys(mixed DESC);
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 3000)
        INSERT INTO keys(rowid, number, mixed) SELECT id - 100, id * 7919 % 3001 - 1500,
          CASE id % 5 WHEN 0 THEN id / 3.0 WHEN 1 THEN 'name' || id WHEN 2 THEN id << 40
                      WHEN 3 THEN zeroblob(iif(id % 99, id % 4, 900)) END FROM ids;
        ALTER TABLE keys ADD COLUMN added;
        UPDATE keys SET added = 1 WHERE rowid % 101 = 0;
        DELETE FROM keys WHERE rowid % 37 = 0)");
    std::vector<std::string> pages(file.size() / kPageSize);
    for (size_t i = 0; i < pages.size(); ++i) pages[i] = file.substr(i * kPageSize, kPageSize);
    return pages;
  }();
  return images;
}

std::string MutateBytes(std::string bytes, const Mutations& mutations) {
  for (const auto& [index, byte] : mutations) bytes[index % bytes.size()] = byte;
  return bytes;
}

std::string DecodeToString(std::string_view bytes) {
  const PageRef image = DecodePackedPage(bytes, kPageSize);
  return image ? std::string(image.get(), kPageSize) : "";
}

RC_GTEST_PROP(IntegerColumnTest, PreservesValues,
              (const std::vector<std::tuple<int64_t, uint8_t, uint8_t>>& runs,
               bool is_cumulative)) {
  IntegerColumn values;
  for (const auto& [value, shift, length] : runs) {
    values.insert(values.end(), length % 4 == 0 ? length : 1, value >> shift % 64);
  }
  if (is_cumulative) std::partial_sum(values.begin(), values.end(), values.begin());
  std::string bytes;
  AppendIntegerColumn(bytes, values);
  ByteReader reader(bytes);
  RC_ASSERT(ReadIntegerColumn(reader, values.size()) == values);
  RC_ASSERT(reader.IsAtEnd() && !reader.HasFailed());
}

RC_GTEST_PROP(PageCodecTest, PreservesMutatedPages, (const Mutations& mutations)) {
  for (const std::string& original : GetImages()) {
    const std::string image = MutateBytes(original, mutations);
    RC_ASSERT(DecodeToString(EncodePackedPage(image)) == image);
  }
}

// The envelope's checksum detects damage. Under AddressSanitizer this checks the decoder's bounds.
RC_GTEST_PROP(PageCodecTest, DamagedEncodingDecodesDeterministically, (uint16_t index, char byte)) {
  for (const std::string& image : GetImages()) {
    const std::string bytes = EncodePackedPage(image);
    const std::string damaged = MutateBytes(bytes, {{index, byte}});
    const std::string decoded = DecodeToString(damaged);
    RC_ASSERT(DecodeToString(damaged) == decoded);
    RC_ASSERT(DecodeToString(bytes.substr(0, index % bytes.size())).empty());
  }
}

TEST(PageCodecTest, IndexPagesAreSmallerThanWithZstdAlone) {
  size_t encoded_bytes = 0;
  size_t compressed_bytes = 0;
  for (const std::string& image : GetImages()) {
    if (const auto page = BtreePage::ParseImage(0, image); !page || page->IsTable()) continue;
    encoded_bytes += EncodePackedPage(image).size();
    compressed_bytes += CompressBytes(image).size();
  }
  EXPECT_LT(encoded_bytes, compressed_bytes * 3 / 4);
}

}  // namespace
}  // namespace wakedb
