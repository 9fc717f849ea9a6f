// Round trips of every page of random SQLite files through the codec of the wake packs.

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "storage/pack/page_codec.h"
#include "tests/storage/storage_fixture.h"

namespace wakedb {
namespace {

int GenerateBelow(int limit) { return *rc::gen::resize(100, rc::gen::inRange(0, limit)); }

// Returns an expression of `id` and its `hash`.
std::string GenerateColumn(int page_size) {
  return *rc::gen::element<std::string>(
      "NULL", "id % 2", "id", "-hash", "hash << (id % 64)", "hash / 7.0", "'名前' || hash",
      "printf('%.*c', hash % 70, 'x')", "CAST(hash * 31 AS BLOB)", "iif(hash % 3, id, '' || id)",
      fmt::format("printf('%.*c', iif(hash % 97, 3, hash % {}), 'y')", 3 * page_size));
}

// The file has free blocks, free pages, overflow pages, and rows that lack an added column.
std::string GenerateScript(int page_size) {
  std::string names = "c0";
  std::string values = GenerateColumn(page_size);
  for (int index = GenerateBelow(14); index > 0; --index) {
    names += fmt::format(", c{}", index);
    values += ", " + GenerateColumn(page_size);
  }
  const std::string encoding = *rc::gen::element<std::string>("UTF-8", "UTF-16le", "UTF-16be");
  const std::string rowid = *rc::gen::element<std::string>("id", "-hash", "hash << 32");
  return fmt::format(R"(
      PRAGMA page_size = {0}; PRAGMA encoding = '{1}'; PRAGMA auto_vacuum = {2};
      PRAGMA secure_delete = {3};
      CREATE TABLE rows({4});
      CREATE INDEX rows_by_first ON rows(c0 DESC);
      CREATE TABLE keys(key PRIMARY KEY, {4}) WITHOUT ROWID;
      WITH RECURSIVE ids(id, hash) AS (
        SELECT 1, {5} UNION ALL SELECT id + 1, hash * 48271 % 2147483647 FROM ids LIMIT {6})
      INSERT INTO rows(rowid, {4}) SELECT {7}, {8} FROM ids;
      INSERT INTO keys SELECT 'key' || rowid, * FROM rows;
      UPDATE rows SET c0 = rowid WHERE rowid % 53 = 0;
      ALTER TABLE rows ADD COLUMN added;
      UPDATE rows SET added = 1 WHERE rowid % 401 = 0;
      DELETE FROM rows WHERE rowid % {9} = 0;
      DELETE FROM keys WHERE key GLOB '*77' OR key GLOB 'key2*')",
                     page_size, encoding, GenerateBelow(3), GenerateBelow(2), names,
                     1 + GenerateBelow(1 << 30), GenerateBelow(3000 + page_size / 8), rowid, values,
                     3 + 2 * GenerateBelow(30));
}

RC_GTEST_PROP(PageCodecTest, PreservesEveryPageOfRandomFiles, ()) {
  const int page_size = 512 << GenerateBelow(8);
  // SQLite needs 480 usable bytes.
  const int reserved_bytes = GenerateBelow(2) * GenerateBelow(page_size == 512 ? 33 : 256);
  const std::string file = BuildSqliteFile(GenerateScript(page_size), reserved_bytes);
  constexpr size_t kReservedBytesOffset = 20;
  RC_ASSERT(static_cast<uint8_t>(file.at(kReservedBytesOffset)) == reserved_bytes);
  for (size_t offset = 0; offset < file.size(); offset += page_size) {
    std::string image = file.substr(offset, page_size);
    for (int i = 1; i <= reserved_bytes; ++i) image.end()[-i] = static_cast<char>(offset % 251 * i);
    const PageRef decoded = DecodePackedPage(EncodePackedPage(image), page_size);
    const bool is_equal = decoded && std::string_view(decoded.get(), page_size) == image;
    RC_ASSERT(is_equal);
  }
}

}  // namespace
}  // namespace wakedb
