#include <sys/resource.h>

#include "cli/commands.h"

#ifdef WAKEDB_USES_MIMALLOC
#include <mimalloc.h>
#endif

namespace {

void RaiseOpenFileLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) {
  RaiseOpenFileLimit();
#ifdef WAKEDB_USES_MIMALLOC
  // Huge pages save TLB misses and page faults. MIMALLOC_LARGE_OS_PAGES=0 turns them off, for a
  // lower RSS (journal/warm-path.md).
  mi_option_set_default(mi_option_large_os_pages, 1);
#endif

  CLI::App app("SQLite databases that sleep in object storage and wake on demand.", "wakedb");
  app.set_version_flag("--version", "wakedb " WAKEDB_VERSION);
  app.require_subcommand(1);
  // Subcommands inherit this. An option that collects a list sets take_all().
  app.option_defaults()->take_last()->always_capture_default();

  wakedb::AddDevCommand(app);
  wakedb::AddServeCommand(app);
  wakedb::AddDbCommand(app);
  wakedb::AddShellCommand(app);
  wakedb::AddStoreCommand(app);
  wakedb::AddTokenCommand(app);

  CLI11_PARSE(app, argc, argv);
}
