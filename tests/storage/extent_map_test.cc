#include "storage/cache/extent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace wakedb {
namespace {

constexpr uint64_t kObjectBytes = 3 * kSectorBytes;

// The model has the file offset of each byte of each object, or 0.
TEST(ExtentMapTest, AgreesWithAModelOfEachByte) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    ExtentMap map;
    std::map<uint64_t, std::vector<uint64_t>> model;
    uint64_t unused_bytes = 0;
    for (int step = 0; step < 200; ++step) {
      const CachedObjectInfo info{random() % 4, kObjectBytes, {1, 1}};
      std::vector<uint64_t>& offsets =
          model.try_emplace(info.fingerprint, kObjectBytes).first->second;
      const uint64_t offset = random() % kObjectBytes;
      const ByteRange range{offset, 1 + random() % std::min<uint64_t>(kObjectBytes - offset, 5000)};
      const std::span expected = std::span(offsets).subspan(range.offset, range.size);
      const uint64_t missing_bytes = std::ranges::count(expected, 0);

      std::vector<uint64_t> located;
      for (const FileRange part : map.LocateRange(info.fingerprint, range)) {
        for (uint64_t index = 0; index < part.size; ++index) located.push_back(part.offset + index);
      }
      ASSERT_TRUE(missing_bytes > 0 ? located.empty() : std::ranges::equal(located, expected));

      if (missing_bytes < range.size) {
        ASSERT_FALSE(map.AddExtent(info, {range.offset, range.size, kMaxCacheHeaderBytes}));
      }
      for (const ByteRange gap : map.FindGaps(info.fingerprint, range)) {
        const uint64_t file_offset = map.AllocateRange(gap.size);
        ASSERT_TRUE(map.AddExtent(info, {gap.offset, gap.size, file_offset}));
        for (uint64_t index = 0; index < gap.size; ++index)
          ASSERT_EQ(std::exchange(offsets[gap.offset + index], file_offset + index), 0);
      }
      ASSERT_EQ(std::ranges::count(expected, 0), 0);

      if (random() % 10 == 0) {
        std::vector<FileRange> freed_ranges;
        map.EraseObject(info.fingerprint, freed_ranges);
        for (const FileRange freed : freed_ranges) unused_bytes += freed.size;
        model.erase(info.fingerprint);
      }
      map = DeserializeValue<ExtentMap>(SerializeValue(map), "map").value();
      ASSERT_TRUE(map.IsValid());
    }
    ASSERT_EQ(map.AllocateRange(0),
              kMaxCacheHeaderBytes + map.CountAllocatedBytes() + unused_bytes);
    for (const FileRange range : map.ClaimUnusedRanges(0)) unused_bytes -= range.size;
    EXPECT_EQ(unused_bytes, 0);
  }
}

TEST(ExtentMapTest, RefusesAnExtentOutsideItsObjectOrTheAllocatedSectors) {
  const CachedObjectInfo info{1, 100, {1, 1}};
  for (const ExtentMap::Extent extent : {ExtentMap::Extent{1, 100, kMaxCacheHeaderBytes},
                                         {0, 100, 0},
                                         {0, 100, kMaxCacheHeaderBytes + kSectorBytes}}) {
    ExtentMap map;
    map.AllocateRange(100);
    map.AddExtent(info, extent);
    EXPECT_FALSE(map.IsValid());
  }
}

}  // namespace
}  // namespace wakedb
