#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argument_count, char** arguments) {
  testing::InitGoogleMock(&argument_count, arguments);
  // Creates the logger before any thread exists, as `wakedb` does. ThreadSanitizer cannot see the
  // guard of that initialization in the uninstrumented library, and would report a race.
  spdlog::default_logger_raw();
  return RUN_ALL_TESTS();
}
