#include "cluster/peer_channel.h"

#include <atomic>

#include "cluster/message_stream.h"

namespace wakedb {
namespace {

class ConnectedChannel final : public PeerChannel {
 public:
  explicit ConnectedChannel(std::shared_ptr<PeerConnection> connection)
      : connection_(std::move(connection)),
        stream_(
            std::make_shared<MessageStream>(*connection_, 0, MessageStream::kChannelWindowSize)) {
    SpawnFiber([connection = connection_, stream = stream_] {
      connection->ServeFrames([&](const Frame& frame) { return stream->HandleFrame(frame); },
                              [] { return true; });
      stream->EndStream();
    });
  }
  ~ConnectedChannel() override {
    if (current_runtime != nullptr) Close();  // A stopped runtime has no fiber to notify.
  }

  const NodeInfo& GetPeer() const override { return connection_->GetPeer(); }
  Status SendMessage(std::string message) override { return stream_->SendMessage(message); }

  Result<std::string> ReceiveMessage() override {
    std::optional<std::string> message = stream_->ReceiveMessage(kNoDeadline);
    if (message && !closed_) return std::move(*message);
    return MakeError(ErrorCode::kUnavailable, "channel to node {} has ended", GetPeer().id);
  }

  void Close() override {
    closed_ = true;
    stream_->EndStream();
    connection_->Close();
  }

 private:
  const std::shared_ptr<PeerConnection> connection_;
  const std::shared_ptr<MessageStream> stream_;
  std::atomic<bool> closed_ = false;
};

}  // namespace

std::shared_ptr<PeerChannel> StartPeerChannel(AuthenticatedSocket socket,
                                              Duration liveness_timeout) {
  return std::make_shared<ConnectedChannel>(
      std::make_shared<PeerConnection>(std::move(socket), liveness_timeout));
}

}  // namespace wakedb
