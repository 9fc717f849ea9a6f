#include "sandbox/linear_memory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "sandbox/memory_clone.h"

namespace wakedb {
namespace {

constexpr size_t kMinAccessibleBytes = 4 * kMiB;

bool IsWritable(char* address) { return madvise(address, 4 * kKiB, MADV_POPULATE_WRITE) == 0; }

void FillMemory(const LinearMemory& memory, size_t end_offset) {
  std::fill(memory.GetData() + kNullGuardBytes, memory.GetData() + end_offset, 'x');
}

bool HasOnlyZeros(const LinearMemory& memory, size_t end_offset) {
  return std::all_of(memory.GetData() + kNullGuardBytes, memory.GetData() + end_offset,
                     [](char byte) { return byte == 0; });
}

bool StartsHeapIn(const LinearMemory& memory, std::span<char> huge_page) {
  const char* const heap = memory.GetData() + kGuestStackBytes;
  return huge_page.data() <= heap && heap < huge_page.data() + huge_page.size();
}

class HugePageMemoryTest : public testing::Test {
 protected:
  void SetUp() override { AddHugePageMemory(huge_page_); }
  void TearDown() override { UnmapHugePageMemories(SIZE_MAX); }

  const std::span<char> huge_page_ = MapHugePageMemories(1).at(0);
};

TEST_F(HugePageMemoryTest, ServesOneConnectionAtATimeAndNoClone) {
  EXPECT_EQ(reinterpret_cast<uintptr_t>(huge_page_.data()) % kHugePageBytes, 0);
  EXPECT_FALSE(StartsHeapIn(LinearMemory::CreateMemory().value(), huge_page_));
  const LinearMemory memory = LinearMemory::CreateConnectionMemory().value();
  EXPECT_TRUE(StartsHeapIn(memory, huge_page_));
  EXPECT_FALSE(StartsHeapIn(LinearMemory::CreateConnectionMemory().value(), huge_page_));
}

TEST_F(HugePageMemoryTest, ReuseClearsEveryByteAndRestoresTheGuards) {
  for (const size_t size_bytes : {kGuestStackBytes + 64 * kKiB, 9 * kMiB}) {
    const size_t accessible_bytes = std::max(size_bytes, kMinAccessibleBytes);
    {
      LinearMemory memory = LinearMemory::CreateConnectionMemory().value();
      memory.GrowAndPopulate(size_bytes);
      FillMemory(memory, accessible_bytes);
    }
    LinearMemory memory = LinearMemory::CreateConnectionMemory().value();
    ASSERT_TRUE(StartsHeapIn(memory, huge_page_));
    EXPECT_FALSE(IsWritable(memory.GetData()));
    EXPECT_FALSE(IsWritable(memory.GetData() + kMinAccessibleBytes));
    memory.GrowTo(size_bytes);
    EXPECT_TRUE(HasOnlyZeros(memory, accessible_bytes)) << "size_bytes " << size_bytes;
  }
}

TEST_F(HugePageMemoryTest, IsUnmappedOnlyOnRequestAndWhileUnused) {
  {
    const LinearMemory memory = LinearMemory::CreateConnectionMemory().value();
    EXPECT_EQ(UnmapHugePageMemories(SIZE_MAX), 0);
  }
  TrimLinearMemoryPool(SIZE_MAX, /*min_age=*/0);
  EXPECT_EQ(UnmapHugePageMemories(0), 0);
  EXPECT_EQ(UnmapHugePageMemories(1), kHugePageBytes);
  EXPECT_FALSE(IsWritable(huge_page_.data()));
}

TEST(MemoryCloneTest, RetainedMemoryIsClearedOnlyForAnotherInstance) {
  constexpr size_t kSizeBytes = kGuestStackBytes + 64 * kKiB;
  const std::string original(kSizeBytes, '\0');
  const std::array<GuestRange, kMaxPageSlabCount> omitted_ranges{};
  const char* previous_data = nullptr;
  // Returns whether the clone's memory was clear.
  const auto run_clone = [&](InstanceId instance_id) {
    LinearMemory memory = MemoryClone::AcquireMemory(instance_id, kSizeBytes).value();
    EXPECT_TRUE(previous_data == nullptr || previous_data == memory.GetData());
    previous_data = memory.GetData();
    const bool was_clear = HasOnlyZeros(memory, kMinAccessibleBytes);
    MemoryClone clone({original, {}, kGuestStackBytes, omitted_ranges}, memory);
    FillMemory(memory, kMinAccessibleBytes);
    clone.ReleaseMemory(instance_id, std::move(memory));
    return was_clear;
  };
  MemoryClone::FreeRetainedMemories();
  EXPECT_TRUE(run_clone(InstanceId{UINT64_MAX}));
  EXPECT_FALSE(run_clone(InstanceId{UINT64_MAX}));
  EXPECT_TRUE(run_clone(InstanceId{UINT64_MAX - 1}));
  MemoryClone::FreeRetainedMemories();
  EXPECT_TRUE(run_clone(InstanceId{UINT64_MAX - 1}));
  MemoryClone::FreeRetainedMemories();
}

}  // namespace
}  // namespace wakedb
