// The functions that libSQL has beside SQLite's. The instances' image has them all, so opening a
// connection registers nothing.

#include "guest.h"

// SQLite's own extension is linked with it, not loaded.
#define SQLITE_CORE 1
#define sqlite3_randomness GenerateSqlRandom  // NOLINT(readability-identifier-naming)
#include <uuid.c>                             // NOLINT(bugprone-suspicious-include)

void DefineExtensions(void) {
  DefineRegexpFunctions();
  DefineVectorFunctions();
  if (sqlite3_uuid_init(database, NULL, NULL) != SQLITE_OK || DefineSeries() != SQLITE_OK ||
      DefineVectorSearch() != SQLITE_OK)
    __builtin_trap();
}

bool IsExtensionFunction(const char* name) {
  return sqlite3_strlike("vector%", name, 0) == 0 || sqlite3_strlike("regexp%", name, 0) == 0 ||
         sqlite3_strlike("uuid%", name, 0) == 0;
}
