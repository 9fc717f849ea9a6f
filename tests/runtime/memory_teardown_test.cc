#include "runtime/real/memory_teardown.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace wakedb {
namespace {

TEST(MemoryTeardown, ProcessHoldsNoDescriptorOfItsParentAndExitsAfterIt) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitized builds start no such process";
#endif
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t pid = fork();
  ASSERT_GE(pid, 0);
  if (pid == 0) {
    if (setpgid(0, 0) != 0 || !DeferMemoryTeardown()) _exit(1);
    close(descriptors[1]);
    while (true) pause();
  }
  close(descriptors[1]);
  char byte = 0;
  EXPECT_EQ(read(descriptors[0], &byte, 1), 0);
  close(descriptors[0]);
  kill(pid, SIGKILL);
  int status = 0;
  EXPECT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_GT(waitpid(-pid, &status, __WALL), 0);
  EXPECT_EQ(status, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

TEST(MemoryTeardown, WritesToAClosedStandardErrorStillFail) {
  const auto write_to_closed_descriptor = [] {
    close(STDOUT_FILENO);
    close(STDERR_FILENO);
    _exit(DeferMemoryTeardown() && write(STDERR_FILENO, "x", 1) < 0 ? 0 : 1);
  };
  EXPECT_EXIT(write_to_closed_descriptor(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace wakedb
