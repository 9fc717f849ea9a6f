#include <spdlog/spdlog.h>

#include <thread>

#include "cli/commands.h"
#include "localstore/server.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/signals.h"
#include "server/authenticator.h"
#include "store/profile.h"

namespace wakedb {
namespace {

struct StoreCommandOptions {
  LocalStoreOptions store;
  std::string listen = "127.0.0.1:9000";
  std::string tls_listen;
  size_t thread_count = std::min(std::thread::hardware_concurrency(), 8U);
};

Status RunStore(StoreCommandOptions options) {
  ASSIGN_OR_RETURN(options.store.address, Address::ParseHostPort(options.listen));
  if (!options.tls_listen.empty()) {
    ASSIGN_OR_RETURN(options.store.tls_address, Address::ParseHostPort(options.tls_listen));
  }
  BlockTerminationSignals();
  Result<std::unique_ptr<LocalStore>> store;
  RunOnRealRuntime({.worker_count = options.thread_count}, [&] {
    if (IsLoopbackHost(options.store.address.host)) {
      // Keeps web pages from reaching the store by DNS rebinding.
      options.store.authorize_request = std::bind_front(&Authenticator::CheckRequestOrigin,
                                                        Authenticator({.is_insecure_dev = true}));
    }
    store = StartLocalStore(options.store);
    if (!store) return;
    spdlog::info("store_listening url={} profile={}", (*store)->GetUrl(), options.store.profile);
    WaitForTerminationSignal();
  });
  RETURN_IF_ERROR(std::move(store));
  return {};
}

}  // namespace

void AddStoreCommand(CLI::App& app) {
  const auto options = std::make_shared<StoreCommandOptions>();
  CLI::App& command = *app.add_subcommand("store", "Run a local S3-compatible object store");
  command.add_option("--data-dir", options->store.directory, "Directory for the objects")
      ->required();
  command.add_option("--listen", options->listen, "HOST:PORT. The store checks no credentials");
  command.add_option("--profile", options->store.profile,
                     "Latency and faults: " + StoreProfile::FormatNames());
  static const std::map<std::string, TimestampRounding> kRoundings = {
      {"none", TimestampRounding::kNone},
      {"down", TimestampRounding::kDown},
      {"up", TimestampRounding::kUp}};
  command
      .add_option_function<std::string>(
          "--timestamp-rounding",
          [options](const std::string& name) {
            options->store.timestamp_rounding = kRoundings.at(name);
          },
          "Rounds LastModified to seconds. The default is up for the s3 profiles, otherwise none")
      ->check(CLI::IsMember(kRoundings));
  command.add_option(
      "--tls-listen", options->tls_listen,
      "HOST:PORT for HTTPS, which the s3 profiles need. Clients trust DATA_DIR/ca.pem");
  command
      .add_option("--tls-name", options->store.tls_host_names,
                  "Host name or IP address for the certificate, besides loopback (repeatable)")
      ->take_all();
  command.add_option("--bucket", options->store.buckets, "Bucket to create (repeatable)")
      ->take_all();
  command.add_option("--threads", options->thread_count, "Worker threads")
      ->check(CLI::Range(1, 256));
  SetCommandAction(command, [options] { return RunStore(*options); });
}

}  // namespace wakedb
