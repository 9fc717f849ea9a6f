#include "allocator/allocator.h"
#include "cli/commands.h"
#include "runtime/real/descriptor_limits.h"
#include "sandbox/memory_clone.h"

namespace {

wakedb::AllocatorHooks InitializeAllocator() {
#ifdef WAKEDB_USE_MIMALLOC
  wakedb::ConfigureHeap();
  const auto trim_thread_memory = [] {
    wakedb::MemoryClone::FreeRetainedMemories();
    wakedb::TrimHeap();
  };
  return {trim_thread_memory, wakedb::TuneHeap, wakedb::ReservePinnedHeap};
#else
  return {};
#endif
}

}  // namespace

int main(int argc, char** argv) {
  wakedb::ReserveDescriptors();

  CLI::App app("SQLite databases that sleep in object storage and wake on demand.", "wakedb");
  app.set_version_flag("--version", "wakedb " WAKEDB_VERSION);
  app.require_subcommand(1);
  // Subcommands inherit this. An option that collects a list sets take_all().
  app.option_defaults()->take_last()->always_capture_default();

  wakedb::AddDevCommand(app);
  wakedb::AddServeCommand(app, InitializeAllocator());
  wakedb::AddDbCommand(app);
  wakedb::AddTopCommand(*app.get_subcommand("db"));
  wakedb::AddBackupCommand(app);
  wakedb::AddJobCommand(app);
  wakedb::AddShellCommand(app);
  wakedb::AddStoreCommand(app);
  wakedb::AddTokenCommand(app);

  CLI11_PARSE(app, argc, argv);
}
