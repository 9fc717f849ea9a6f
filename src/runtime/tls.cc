#include "runtime/tls.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstdlib>

#include "base/bytes.h"
#include "runtime/key_share_predictor.h"
#include "runtime/openssl_pointer.h"
#include "runtime/runtime.h"

namespace wakedb {
namespace {

using ContextPointer = OpenSslPointer<SSL_CTX, &SSL_CTX_free>;

// The most that one system call receives. A connection holds the buffer only while it has input.
constexpr size_t kReadSize = 64 * kKiB;
// A fast sender must not keep the worker from its other fibers.
constexpr size_t kMaxBytesPerYield = 256 * kKiB;
constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kWriteSize = 4 * kRecordSize;
// The headers and tags of that many records.
constexpr size_t kMaxWriteOverheadBytes = 128;

#ifdef WAKEDB_OPENSSL_MODULES
// The bundled OpenSSL would look for its configuration and trusted authorities in the directory
// where it was installed on the build machine. With Debian's paths, the system's TLS policy
// applies. Its links to /etc/ssl/certs are missing in small images and other distributions.
[[gnu::constructor]] void SetOpenSslDefaultPaths() {
  setenv("OPENSSL_CONF", "/usr/lib/ssl/openssl.cnf", /*replace=*/0);
  setenv("OPENSSL_MODULES", WAKEDB_OPENSSL_MODULES, /*replace=*/0);
  setenv("SSL_CERT_DIR", "/etc/ssl/certs", /*replace=*/0);
  setenv("SSL_CERT_FILE", "/etc/ssl/certs/ca-certificates.crt", /*replace=*/0);
}
#endif

// OpenSSL's error queue belongs to the thread, so it is read before any suspension.
std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "connection closed";
}

// ERR_clear_error() resets all 16 entries, even of an empty queue.
void ClearOpenSslErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

class TlsSocket final : public Socket {
 public:
  TlsSocket(SSL_CTX* context, std::unique_ptr<Socket> transport)
      : transport_(std::move(transport)), ssl_(SSL_new(context)) {
    WAKEDB_CHECK(ssl_ != nullptr);
    BIO* bio = BIO_new(GetBioMethod());
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
  }
  ~TlsSocket() override { Close(); }

  Status HandshakeAsClient(const std::string& host, KeySharePredictor& predictor,
                           TimePoint deadline) {
    // Server name indication does not allow an IP address.
    const bool is_host_valid =
        X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host.c_str()) == 1 ||
        (SSL_set1_host(ssl_.get(), host.c_str()) == 1 &&
         SSL_set_tlsext_host_name(ssl_.get(), host.c_str()) == 1);
    if (host.empty() || !is_host_valid) {
      return MakeError(ErrorCode::kInvalidArgument, "host {:?} is not a TLS server name", host);
    }
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    const bool is_restricted = predictor.ApplyPrediction(ssl_.get());
    OpenSslPointer<EVP_PKEY, &EVP_PKEY_free> first_key_share;
    bool has_sent_hello = false;
    const auto advance_handshake = [&](SSL* ssl) {
      const int result = SSL_connect(ssl);
      if (!std::exchange(has_sent_hello, true)) first_key_share = GetKeyShare();
      return result;
    };
    Status status = RunHandshake(advance_handshake, deadline);
    if (status && first_key_share && first_key_share == GetKeyShare()) {
      predictor.RecordAcceptance(ssl_.get());
    } else if (is_restricted && status.HasError(ErrorCode::kUnavailable)) {
      predictor.RecordRejection();
    }
    return status;
  }

  Status RunHandshake(absl::FunctionRef<int(SSL*)> advance_handshake, TimePoint deadline) {
    while (true) {
      ERR_clear_error();
      const int code = SSL_get_error(ssl_.get(), advance_handshake(ssl_.get()));
      if (code != SSL_ERROR_NONE && code != SSL_ERROR_WANT_READ) return MakeTlsError("handshake");
      RETURN_IF_ERROR(SendCiphertext(deadline));
      if (code == SSL_ERROR_NONE) return {};
      RETURN_IF_ERROR(read_status_);
      if (bytes_since_yield_ >= kMaxBytesPerYield)
        return MakeError(ErrorCode::kUnavailable, "TLS handshake exceeds {} bytes",
                         kMaxBytesPerYield);
      if (!transport_->WaitForInput(deadline)) return MakeTimeoutError("handshake");
    }
  }

  // Never writes to the transport: a reply to a key update leaves with the next write.
  Result<size_t> ReadSome(std::span<char> buffer, TimePoint deadline) override {
    while (true) {
      if (bytes_since_yield_ >= kMaxBytesPerYield) {
        bytes_since_yield_ = 0;
        if (GetTime() < deadline) YieldFiber();
      }
      const bool is_ready = WaitForInput(deadline);
      if (closed_)
        return MakeError(ErrorCode::kUnavailable, "TLS read failed: the socket is closed");
      forces_read_ = !is_ready;
      ClearOpenSslErrors();
      size_t size = 0;
      const int code =
          SSL_get_error(ssl_.get(), SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size));
      needs_ciphertext_ = code == SSL_ERROR_WANT_READ ||
                          (code == SSL_ERROR_NONE && SSL_has_pending(ssl_.get()) == 0);
      if (code == SSL_ERROR_NONE || code == SSL_ERROR_ZERO_RETURN) return size;
      if (code != SSL_ERROR_WANT_READ) return MakeTlsError("read");
      RETURN_IF_ERROR(read_status_);
      if (GetTime() >= deadline) return MakeTimeoutError("read");
    }
  }

  bool WaitForInput(TimePoint deadline) override {
    return !needs_ciphertext_ || !read_status_ || transport_->WaitForInput(deadline);
  }

  Status WriteBuffers(std::span<const std::string_view> buffers, TimePoint deadline) override {
    size_t remaining_bytes = 0;
    for (const std::string_view bytes : buffers) remaining_bytes += bytes.size();
    std::string shared_record;
    for (std::string_view bytes : buffers) {
      while (!bytes.empty()) {
        std::string_view record = bytes.substr(0, kRecordSize - shared_record.size());
        bytes.remove_prefix(record.size());
        remaining_bytes -= record.size();
        const bool is_complete =
            remaining_bytes == 0 || shared_record.size() + record.size() == kRecordSize;
        // Only a record that spans buffers is copied.
        if (!is_complete || !shared_record.empty()) record = shared_record.append(record);
        if (!is_complete) continue;
        RETURN_IF_ERROR(EncryptRecord(record, remaining_bytes));
        shared_record.clear();
        if (remaining_bytes == 0 || unsent_ciphertext_.size() >= kWriteSize)
          RETURN_IF_ERROR(SendCiphertext(deadline));
      }
    }
    return {};
  }

  void Close() override {
    if (std::exchange(closed_, true)) return;
    if (!has_unfinished_write_) {
      SSL_shutdown(ssl_.get());
      ERR_clear_error();
      std::ignore = SendCiphertext(TimePoint::min());
    }
    transport_->Close();
  }

  void Abort() override {
    closed_ = true;
    transport_->Abort();
  }

  bool DetachFromWorker() override { return transport_->DetachFromWorker(); }
  void AttachToWorker() override { transport_->AttachToWorker(); }
  std::stop_token GetDisconnectToken() override { return transport_->GetDisconnectToken(); }
  Duration ReadInputAge() override { return transport_->ReadInputAge(); }
  bool PollDisconnect() override { return transport_->PollDisconnect(); }

 private:
  // The callbacks never suspend, because a reading and a writing fiber share `ssl_`.
  static const BIO_METHOD* GetBioMethod() {
    static const BIO_METHOD* const bio_method = [] {
      BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "socket");
      BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) -> int {
        BIO_clear_retry_flags(bio);
        const size_t size = static_cast<TlsSocket*>(BIO_get_data(bio))
                                ->ReceiveCiphertext(std::span(data, capacity));
        if (size > 0) return size;
        BIO_set_retry_read(bio);
        return -1;
      });
      BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
        static_cast<TlsSocket*>(BIO_get_data(bio))->unsent_ciphertext_.append(data, size);
        return size;
      });
      BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
        return command == BIO_CTRL_FLUSH;
      });
      return method;
    }();
    return bio_method;
  }

  // The first one of the ClientHello, and after the ServerHello the selected one.
  OpenSslPointer<EVP_PKEY, &EVP_PKEY_free> GetKeyShare() const {
    EVP_PKEY* key = nullptr;
    SSL_get_tmp_key(ssl_.get(), static_cast<void*>(&key));
    return OpenSslPointer<EVP_PKEY, &EVP_PKEY_free>(key);
  }

  static std::unexpected<Error> MakeTimeoutError(std::string_view operation) {
    return MakeError(ErrorCode::kTimeout, "TLS {} failed: deadline exceeded", operation);
  }

  std::unexpected<Error> MakeTlsError(std::string_view operation) {
    std::string reason = TakeOpenSslError();
    if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
      reason += fmt::format(" ({})", X509_verify_cert_error_string(result));
    }
    return MakeError(ErrorCode::kUnavailable, "TLS {} failed: {}", operation, reason);
  }

  // `following_bytes` of the same write come after `plaintext`.
  Status EncryptRecord(std::string_view plaintext, size_t following_bytes) {
    unsent_ciphertext_.reserve(std::min(plaintext.size() + following_bytes, kWriteSize) +
                               kMaxWriteOverheadBytes);
    ClearOpenSslErrors();
    if (SSL_write(ssl_.get(), plaintext.data(), plaintext.size()) > 0) return {};
    return MakeTlsError("write");
  }

  Status SendCiphertext(TimePoint deadline) {
    if (unsent_ciphertext_.empty()) return {};
    const std::string ciphertext = std::exchange(unsent_ciphertext_, {});
    has_unfinished_write_ = true;
    RETURN_IF_ERROR(transport_->WriteBytes(ciphertext, deadline));
    has_unfinished_write_ = false;
    return {};
  }

  // Returns 0 if nothing can be read now.
  size_t ReceiveCiphertext(std::span<char> buffer) {
    if (!read_status_ || bytes_since_yield_ >= kMaxBytesPerYield) return 0;
    if (!std::exchange(forces_read_, false) && !transport_->WaitForInput(TimePoint::min()))
      return 0;
    const Result<size_t> size = transport_->ReadSome(buffer, TimePoint::min());
    if (size && *size == 0) {
      read_status_ =
          MakeError(ErrorCode::kUnavailable, "TLS connection closed without close_notify");
    } else if (!size && !size.HasError(ErrorCode::kTimeout)) {
      read_status_ = std::unexpected(size.error());
    }
    bytes_since_yield_ += size.value_or(0);
    return size.value_or(0);
  }

  const std::unique_ptr<Socket> transport_;
  const OpenSslPointer<SSL, &SSL_free> ssl_;
  std::string unsent_ciphertext_;
  // A failure of the transport, which is reported after the plaintext that preceded it.
  Status read_status_;
  // Makes the next ReceiveCiphertext() read even if the last poll found no input.
  bool forces_read_ = false;
  // Whether `ssl_` has consumed all complete records.
  bool needs_ciphertext_ = false;
  size_t bytes_since_yield_ = 0;
  bool has_unfinished_write_ = false;
  bool closed_ = false;
};

class OpenSslContext final : public TlsContext {
 public:
  explicit OpenSslContext(ContextPointer context) : context_(std::move(context)) {}

  Result<std::unique_ptr<Socket>> HandshakeAsClient(std::unique_ptr<Socket> socket,
                                                    const std::string& host,
                                                    TimePoint deadline) override {
    auto tls_socket = std::make_unique<TlsSocket>(context_.get(), std::move(socket));
    RETURN_IF_ERROR(tls_socket->HandshakeAsClient(host, predictor_, deadline));
    return tls_socket;
  }

  Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                    TimePoint deadline) override {
    auto tls_socket = std::make_unique<TlsSocket>(context_.get(), std::move(socket));
    RETURN_IF_ERROR(tls_socket->RunHandshake(&SSL_accept, deadline));
    return tls_socket;
  }

 private:
  const ContextPointer context_;
  KeySharePredictor predictor_;
};

std::unexpected<Error> MakeFileError(std::string_view option_name, const std::string& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load TLS {} {:?}: {}", option_name, path,
                   TakeOpenSslError());
}

}  // namespace

Result<std::shared_ptr<TlsContext>> CreateTlsContext(const TlsOptions& options) {
  ERR_clear_error();
  ContextPointer owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  WAKEDB_CHECK(context != nullptr);
  // The system's configuration may require a later version.
  if (SSL_CTX_get_min_proto_version(context) < TLS1_2_VERSION)
    SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadSize);
  if (!options.allows_resumption) {
    SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  }

  if (!options.certificate_file.empty() || !options.private_key_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
      return MakeFileError("certificate_file", options.certificate_file);
    }
    const char* key_path = options.private_key_file.c_str();
    if (SSL_CTX_use_PrivateKey_file(context, key_path, SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context) != 1) {
      return MakeFileError("private_key_file", options.private_key_file);
    }
  }
  if (options.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else if (SSL_CTX_load_verify_file(context, options.ca_file.c_str()) != 1) {
    return MakeFileError("ca_file", options.ca_file);
  }
  return std::make_shared<OpenSslContext>(std::move(owner));
}

}  // namespace wakedb
