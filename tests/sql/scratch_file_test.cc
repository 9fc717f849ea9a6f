#include "sql/scratch_file.h"

#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

SQL_TEST(ScratchFileTest, MatchesStringUnderRandomAccess) {
  ResourceGovernor governor({.max_temporary_bytes = 1200});
  const ResourceGovernor::Activation activation(governor);
  for (int file_index = 0; file_index < 50; ++file_index) {
    ScratchFile file(governor, /*block_bytes=*/50, /*max_block_count=*/3);
    std::string expected;
    for (size_t index = 1; index <= 100; ++index) {
      const size_t offset = GenerateRandom() % (10 * index);
      std::string bytes(1 + GenerateRandom() % 120, static_cast<char>(index));
      if (GenerateRandom() % 2 == 0) {
        ASSERT_EQ(file.WriteAt(offset, bytes), SQLITE_OK);
        expected.resize(std::max(expected.size(), offset + bytes.size()));
        expected.replace(offset, bytes.size(), bytes);
      } else {
        const bool is_short = offset + bytes.size() > expected.size();
        ASSERT_EQ(file.ReadAt(offset, bytes), is_short ? SQLITE_IOERR_SHORT_READ : SQLITE_OK);
        ASSERT_EQ(bytes, (expected + std::string(1200, '\0')).substr(offset, bytes.size()));
      }
      ASSERT_EQ(file.GetSizeBytes(), expected.size());
    }
    EXPECT_EQ(file.WriteAt(1200, "x"), SQLITE_FULL);
  }
}

}  // namespace
}  // namespace wakedb
