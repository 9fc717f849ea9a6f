// Tells the host before the code of a full-text or R*Tree table first runs, so that it does not
// reuse this instance (journal/instance-reuse.md).

#include "guest.h"

typedef struct {
  sqlite3_module methods;
  const sqlite3_module* original;
  const char* name;
} ObservedModule;

static const sqlite3_module* ReportUse(const sqlite3_vtab* table) {
  static bool is_reported;
  const ObservedModule* const module = (const ObservedModule*)table->pModule;
  // A clone is discarded anyway.
  if (!is_reported && !IsSpeculating()) {
    CallHost(kHostAuthorize, SQLITE_FUNCTION, 0, (uintptr_t)module->name, 0);
    is_reported = true;
  }
  return module->original;
}

static int OpenCursor(sqlite3_vtab* table, sqlite3_vtab_cursor** cursor) {
  return ReportUse(table)->xOpen(table, cursor);
}

static int UpdateRow(sqlite3_vtab* table, int argument_count, sqlite3_value** arguments,
                     sqlite3_int64* rowid) {
  return ReportUse(table)->xUpdate(table, argument_count, arguments, rowid);
}

static int CheckIntegrity(sqlite3_vtab* table, const char* schema, const char* name, int flags,
                          char** error) {
  return ReportUse(table)->xIntegrity(table, schema, name, flags, error);
}

void ObserveModules(void) {
  for (HashElem* entry = sqliteHashFirst(&database->aModule); entry != NULL;
       entry = sqliteHashNext(entry)) {
    Module* const module = sqliteHashData(entry);
    const sqlite3_module* const original = module->pModule;
    if (original->xShadowName == NULL && sqlite3_strlike("fts%", module->zName, 0) != 0) continue;
    ObservedModule* const observed = sqlite3_malloc(sizeof(ObservedModule));
    if (observed == NULL) __builtin_trap();
    *observed = (ObservedModule){*original, original, module->zName};
    observed->methods.xOpen = OpenCursor;
    if (original->xUpdate != NULL) observed->methods.xUpdate = UpdateRow;
    if (original->xIntegrity != NULL) observed->methods.xIntegrity = CheckIntegrity;
    module->pModule = &observed->methods;
  }
}
