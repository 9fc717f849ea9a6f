#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "runtime/tls.h"

namespace wakedb {

// Uses changed certificate, key and authority files for new connections. Thread-safe.
class ReloadingTlsContext final : public TlsContext {
 public:
  // `setting_prefix` names it in the log and in its metric. It needs no runtime.
  static Result<std::shared_ptr<ReloadingTlsContext>> LoadFiles(std::string setting_prefix,
                                                                TlsOptions options);

  ReloadingTlsContext(std::string setting_prefix, TlsOptions options)
      : setting_prefix_(std::move(setting_prefix)), options_(std::move(options)) {}

  // Runs forever. While the files are invalid, the previous ones stay in use.
  void ReloadPeriodically();

  Result<std::unique_ptr<Socket>> HandshakeAsClient(std::unique_ptr<Socket> socket,
                                                    const std::string& host,
                                                    TimePoint deadline) override {
    return GetContext()->HandshakeAsClient(std::move(socket), host, deadline);
  }
  Result<std::unique_ptr<Socket>> HandshakeAsServer(std::unique_ptr<Socket> socket,
                                                    TimePoint deadline) override {
    return GetContext()->HandshakeAsServer(std::move(socket), deadline);
  }

 private:
  std::shared_ptr<TlsContext> GetContext();
  // Blocks. Returns whether the files had changed.
  Result<bool> ReloadIfChanged();

  const std::string setting_prefix_;
  const TlsOptions options_;
  // Of the files from which `context_` was loaded.
  std::string contents_;
  std::mutex mutex_;
  std::shared_ptr<TlsContext> context_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace wakedb
