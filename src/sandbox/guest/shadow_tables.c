// SQLite recognizes a shadow table by its name alone.

#include "guest.h"

static bool HasOption(const Table* table, const char* name) {
  enum { kFirstOptionIndex = 3 };
  const int name_length = sqlite3Strlen30(name);
  for (int index = kFirstOptionIndex; index < table->u.vtab.nArg; ++index) {
    const char* text = table->u.vtab.azArg[index];
    if (sqlite3_strnicmp(text, name, name_length) != 0) continue;
    text += name_length;
    while (sqlite3Isspace(*text)) ++text;
    if (*text == '=') return true;
  }
  return false;
}

bool IsUnusedShadowName(const Table* table, const char* suffix) {
  const char* const module = table->u.vtab.azArg[0];
  return sqlite3_stricmp(suffix, "content") == 0 &&
         (sqlite3_stricmp(module, "fts4") == 0 || sqlite3_stricmp(module, "fts5") == 0) &&
         HasOption(table, "content") && !HasOption(table, "contentless_unindexed");
}
