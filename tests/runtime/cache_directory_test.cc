#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/real/real_cache_directory.h"
#include "runtime/real/real_runtime.h"
#include "runtime/simulation/simulated_cache_directory.h"
#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace wakedb {
namespace {

using enum CacheDirectory::OpenMode;

void CheckContract(CacheDirectory& directory) {
  EXPECT_TRUE(directory.OpenFile("a", kExisting, kNoDeadline).HasError(ErrorCode::kNotFound));
  ASSERT_OK_AND_ASSIGN(const auto file, directory.OpenFile("a", kTruncated, kNoDeadline));
  const std::string large(kSectorBytes + 1, 'x');
  const std::vector<std::string_view> parts = {"first", large, "last"};
  ASSERT_OK(file->WriteParts(2 * kSectorBytes, parts));
  EXPECT_EQ(file->ReadRange({2 * kSectorBytes + 3, 4}, kNoDeadline), std::string("st\0\0", 4));
  EXPECT_EQ(file->ReadRange({3 * kSectorBytes, large.size()}, kNoDeadline), large);
  EXPECT_EQ(file->ReadRange({100 * kSectorBytes - 1, 2}, kNoDeadline), std::string(2, '\0'));

  // More reads than a ring has entries, on the last worker.
  EXPECT_OK(RunOnWorker(GetRuntime().GetWorkerCount() - 1, {}, [&] {
    return RunConcurrently(2000, 1000, [&](size_t index) {
      EXPECT_EQ(file->ReadRange({5 * kSectorBytes + index % 4, 1}, kNoDeadline),
                parts.back().substr(index % 4, 1));
      return Status();
    });
  }));

  // A read that is left to a following fiber's batch is submitted even if that fiber reads nothing.
  SpawnFiber([] {});
  EXPECT_EQ(file->ReadRange({2 * kSectorBytes, 5}, kNoDeadline), "first");

  ASSERT_OK(file->DiscardRanges(std::array{FileRange{3 * kSectorBytes, 2 * kSectorBytes}}));
  ASSERT_OK_AND_ASSIGN(const auto reopened, directory.OpenFile("a", kExisting, kNoDeadline));
  EXPECT_EQ(reopened->ReadRange({3 * kSectorBytes, 1}, kNoDeadline), std::string(1, '\0'));
  ASSERT_OK_AND_ASSIGN(const auto files, directory.ListFiles());
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].name, "a");
  EXPECT_EQ(files[0].size_bytes, 6 * kSectorBytes);
  EXPECT_GT(directory.ReadFreeBytes().value(), 0);

  EXPECT_OK(directory.RemoveFile("a"));
  EXPECT_OK(directory.RemoveFile("a"));
  EXPECT_TRUE(directory.ListFiles()->empty());
  EXPECT_EQ(file->ReadRange({2 * kSectorBytes, 5}, kNoDeadline), "first");
  EXPECT_FALSE(directory.IsStalled());
}

TEST(CacheDirectory, SimulationKeepsTheContract) {
  RunSimulation(1, [](Simulation&) {
    SimulatedCacheDirectory directory;
    CheckContract(directory);
  });
}

TEST(CacheDirectory, BothReadMethodsKeepTheContract) {
  for (const auto method : {CacheReadMethod::kIoUring, CacheReadMethod::kThreadPool}) {
    const TemporaryDirectory parent;
    RunOnRealRuntime({.worker_count = 2}, [&] {
      ASSERT_OK_AND_ASSIGN(const auto directory,
                           OpenRealCacheDirectory(parent.GetPath() / "cache", method));
      CheckContract(*directory);
    });
  }
}

TEST(CacheDirectory, RefusesADirectoryThatIsInUseOrIsAFile) {
  const TemporaryDirectory parent;
  RunOnRealRuntime({.worker_count = 1}, [&] {
    ASSERT_OK_AND_ASSIGN(const auto directory, OpenRealCacheDirectory(parent.GetPath()));
    EXPECT_THAT(OpenRealCacheDirectory(parent.GetPath()).error().message,
                testing::HasSubstr("another process uses cache_dir"));
    ASSERT_OK(directory->OpenFile("file", kTruncated, kNoDeadline));
    EXPECT_THAT(OpenRealCacheDirectory(parent.GetPath() / "file").error().message,
                testing::HasSubstr("cannot use cache_dir"));
  });
}

// The holder of a lease makes each other open of the file wait, as a stalled disk would.
TEST(CacheDirectory, IsStalledFromATimeoutToTheEndOfItsOperation) {
  const TemporaryDirectory parent;
  const int descriptor = open((parent.GetPath() / "a").c_str(), O_CREAT | O_RDONLY, 0600);
  // The default action of this signal is to ignore it.
  ASSERT_EQ(fcntl(descriptor, F_SETSIG, SIGURG), 0);
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) != 0) GTEST_SKIP() << "no leases on this file system";
  RunOnRealRuntime({.worker_count = 1}, [&] {
    ASSERT_OK_AND_ASSIGN(const auto directory, OpenRealCacheDirectory(parent.GetPath()));
    EXPECT_TRUE(
        directory->OpenFile("a", kExisting, GetTime() + 20ms).HasError(ErrorCode::kTimeout));
    EXPECT_TRUE(directory->IsStalled());
    close(descriptor);
    while (directory->IsStalled()) SleepFor(1ms);
    EXPECT_OK(directory->OpenFile("a", kExisting, kNoDeadline));
  });
}

}  // namespace
}  // namespace wakedb
