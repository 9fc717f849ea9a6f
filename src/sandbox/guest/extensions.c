// The functions that libSQL has beside SQLite's. REGEXP, uuid() and generate_series are SQLite's
// own extensions. The instances' image has them all, so opening a connection registers nothing.

#include "guest.h"

// They are linked with SQLite, not loaded.
#define SQLITE_CORE 1
#include <regexp.c>                           // NOLINT(bugprone-suspicious-include)
#include <series.c>                           // NOLINT(bugprone-suspicious-include)
#define sqlite3_randomness GenerateSqlRandom  // NOLINT(readability-identifier-naming)
#include <uuid.c>                             // NOLINT(bugprone-suspicious-include)

// The extension returns -1, which is true, if it cannot allocate its states.
static void MatchPattern(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  sqlite3_result_null(context);
  re_sql_func(context, argument_count, arguments);
  if (context->isError <= 0 && sqlite3_value_int(context->pOut) < 0)
    sqlite3_result_error_nomem(context);
}

void DefineExtensions(void) {
  static FuncDef functions[] = {FUNCTION(regexp, 2, /*ignores_case=*/0, 0, MatchPattern),
                                FUNCTION(regexpi, 2, /*ignores_case=*/1, 0, MatchPattern)};
  sqlite3InsertBuiltinFuncs(functions, ArraySize(functions));
  DefineVectorFunctions();
  if (sqlite3_uuid_init(database, NULL, NULL) != SQLITE_OK ||
      sqlite3_series_init(database, NULL, NULL) != SQLITE_OK || DefineVectorSearch() != SQLITE_OK)
    __builtin_trap();
}

bool IsExtensionFunction(const char* name) {
  return sqlite3_strlike("vector%", name, 0) == 0 || sqlite3_strlike("regexp%", name, 0) == 0 ||
         sqlite3_strlike("uuid%", name, 0) == 0;
}
