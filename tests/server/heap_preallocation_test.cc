#include "cli/heap_preallocation.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace wakedb {
namespace {

size_t CountResidentBytes(std::span<char> memory) {
  std::vector<unsigned char> flags(memory.size() / getpagesize());
  WAKEDB_CHECK(mincore(memory.data(), memory.size(), flags.data()) == 0);
  return std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1) != 0; }) *
         getpagesize();
}

TEST(HeapPreallocationTest, SizeFollowsTheModeTheMemoryLimitAndTheThreadCount) {
  ServeConfig config{.thread_count = 4};
  config.node.database.memory_limit_bytes = 16 * kGiB;
  EXPECT_EQ(ComputePreallocatedBytes(config), 0);
  config.preallocation_mode = "on";
  EXPECT_EQ(ComputePreallocatedBytes(config), 4 * kGiB);
  EXPECT_EQ(ComputePreallocatedConnectionCount(config), 1024);
  config.preallocation_mode = "auto";
  config.node.http.address.host = "0.0.0.0";
  config.thread_count = 1;
  EXPECT_EQ(ComputePreallocatedBytes(config), 2 * kGiB);
  EXPECT_EQ(ComputePreallocatedConnectionCount(config), 256);
  config.preallocation_mode = "off";
  EXPECT_EQ(ComputePreallocatedBytes(config), 0);
  config.preallocation_mode = "on";
  config.node.database.memory_limit_bytes = 8 * kGiB - 1;
  EXPECT_EQ(ComputePreallocatedConnectionCount(config), 0);
  EXPECT_EQ(ComputePreallocatedBytes(config), 0);
}

TEST(HeapPreallocationTest, KeepsTheContentAndStopsIfMemoryIsScarce) {
  void* const mapping =
      mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(mapping, MAP_FAILED);
  madvise(mapping, kMiB, MADV_NOHUGEPAGE);
  const std::span memory(static_cast<char*>(mapping), kMiB);
  memory[0] = 'x';
  EXPECT_FALSE(PrefaultMemory(memory, /*min_unused_bytes=*/SIZE_MAX));
  EXPECT_EQ(CountResidentBytes(memory), getpagesize());
  EXPECT_TRUE(PrefaultMemory(memory, /*min_unused_bytes=*/1));
  EXPECT_EQ(CountResidentBytes(memory), kMiB);
  EXPECT_EQ(memory[0], 'x');
  munmap(mapping, kMiB);
}

}  // namespace
}  // namespace wakedb
