#include "cli/reloading_tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "cli/serve_config.h"
#include "runtime/openssl_pointer.h"

namespace wakedb {
namespace {

constexpr Duration kReloadInterval = 2s;

// Of the first certificate, in seconds since 1970. Zero if there is none.
time_t ParseExpiryTime(std::string_view pem) {
  const OpenSslPointer<BIO, &BIO_free_all> bio(BIO_new_mem_buf(pem.data(), pem.size()));
  const OpenSslPointer<X509, &X509_free> certificate(
      PEM_read_bio_X509(bio.get(), nullptr, nullptr, nullptr));
  tm time{};
  const bool is_valid =
      certificate && ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time) == 1;
  ERR_clear_error();
  return is_valid ? timegm(&time) : 0;
}

}  // namespace

Result<std::shared_ptr<ReloadingTlsContext>> ReloadingTlsContext::LoadFiles(
    std::string setting_prefix, TlsOptions options) {
  auto context =
      std::make_shared<ReloadingTlsContext>(std::move(setting_prefix), std::move(options));
  RETURN_IF_ERROR(context->ReloadIfChanged());
  return context;
}

void ReloadingTlsContext::ReloadPeriodically() {
  for (std::string previous_error;;) {
    SleepFor(kReloadInterval);
    Result<bool> has_changed;
    RunBlocking([&] { has_changed = ReloadIfChanged(); });
    if (has_changed.value_or(false)) spdlog::info("tls_reloaded setting={}", setting_prefix_);
    const std::string error = has_changed ? "" : has_changed.error().message;
    if (std::exchange(previous_error, error) != error && !error.empty())
      spdlog::warn("tls_reload_failed setting={} error={:?}", setting_prefix_, error);
  }
}

std::shared_ptr<TlsContext> ReloadingTlsContext::GetContext() {
  const std::lock_guard lock(mutex_);
  return context_;
}

Result<bool> ReloadingTlsContext::ReloadIfChanged() {
  // Before the load, so that the next call sees a change during it. The load reports any error.
  std::string contents;
  for (const std::string& path :
       {options_.certificate_file, options_.private_key_file, options_.ca_file}) {
    if (!path.empty()) contents += ReadConfigFile(path).value_or("") + '\n';
  }
  if (contents == contents_) return false;
  ASSIGN_OR_RETURN(std::shared_ptr<TlsContext> context, CreateTlsContext(options_));
  contents_ = std::move(contents);
  RegisterGauge("wakedb_certificate_expiry_timestamp_seconds",
                "When the TLS certificate in use expires, in seconds since 1970.",
                {{"setting", setting_prefix_}})
      .Set(static_cast<double>(ParseExpiryTime(contents_)));
  const std::lock_guard lock(mutex_);
  context_.swap(context);
  return true;
}

}  // namespace wakedb
