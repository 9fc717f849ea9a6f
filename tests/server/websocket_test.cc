#include "server/websocket.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "runtime/real/real_runtime.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

// Delivers one read of text messages and then the end of the stream, and records each write.
class RecordingSocket final : public Socket {
 public:
  RecordingSocket(const std::vector<std::string>& messages, std::vector<std::string>& writes)
      : writes_(writes) {
    constexpr char kMaskBit = '\x80';
    for (const std::string& message : messages) {
      input_ += {'\x81', static_cast<char>(kMaskBit | message.size()), 0, 0, 0, 0};
      input_ += message;
    }
  }

  Result<size_t> ReadSome(std::span<char> buffer, TimePoint /*deadline*/) override {
    return std::exchange(input_, {}).copy(buffer.data(), buffer.size());
  }
  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint /*deadline*/) override {
    writes_.push_back(fmt::to_string(fmt::join(buffers, "")));
    return {};
  }
  void Close() override {}

 private:
  std::string input_;
  std::vector<std::string>& writes_;
};

TEST(WebSocket, AnswersToMessagesOfOneReadShareAWrite) {
  RunOnRealRuntime({.worker_count = 1}, [] {
    std::vector<std::string> writes;
    WebSocket websocket(
        std::make_unique<RecordingSocket>(std::vector<std::string>{"a", "b"}, writes),
        /*max_message_bytes=*/kKiB);
    YieldFiber();
    ASSERT_EQ(websocket.ReceiveMessage(kNoDeadline), "a");
    websocket.SendMessage("A");
    ASSERT_EQ(websocket.ReceiveMessage(kNoDeadline), "b");
    SpawnFiber([&] { websocket.SendMessage("B"); });
    while (writes.empty()) YieldFiber();
    EXPECT_THAT(writes, testing::ElementsAre("\201\001A\201\001B"));
  });
}

}  // namespace
}  // namespace wakedb
