#pragma once

namespace wakedb {

// Keeps SIGINT and SIGTERM pending until WaitForTerminationSignal() takes them. Call it before the
// process starts any thread. A child process inherits the mask, so it must call this pair too or
// be spawned with an empty mask.
void BlockTerminationSignals();

// Suspends a fiber of the real runtime until SIGINT or SIGTERM arrives, and returns its number.
// Each call takes one signal.
int WaitForTerminationSignal();

}  // namespace wakedb
