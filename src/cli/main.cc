#include <mimalloc.h>
#include <sys/resource.h>

#include "cli/commands.h"

namespace {

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void TrimHeap() {
#ifdef WAKEDB_USE_MIMALLOC
  mi_collect(/*force=*/true);
#endif
}

}  // namespace

int main(int argc, char** argv) {
  RaiseOpenFileLimit();

  CLI::App app("SQLite databases that sleep in object storage and wake on demand.", "wakedb");
  app.set_version_flag("--version", "wakedb " WAKEDB_VERSION);
  app.require_subcommand(1);
  // Subcommands inherit this. An option that collects a list sets take_all().
  app.option_defaults()->take_last()->always_capture_default();

  wakedb::AddDevCommand(app);
  wakedb::AddServeCommand(app, TrimHeap);
  wakedb::AddDbCommand(app);
  wakedb::AddShellCommand(app);
  wakedb::AddStoreCommand(app);
  wakedb::AddTokenCommand(app);

  CLI11_PARSE(app, argc, argv);
}
