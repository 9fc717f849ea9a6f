// Keeps what SQLite derives from the file consistent with the pinned snapshot: the parsed schema,
// the instances of virtual tables and the compiled statements.

#include "guest.h"

enum { kMainIndex = 0, kTemporaryIndex = 1, kSchemaCount = 2 };

// What a compilation depends on, apart from the text and the arguments. It has no padding.
typedef struct {
  uint64_t flags;
  struct {
    int cookie;
    int generation;
  } schemas[kSchemaCount];
} CompilationInputs;

static CompilationInputs compilation_inputs;

// A statement compares the schema cookie only if it uses a table, and SQLite clears
// defer_foreign_keys without expiring any.
void ExpireOutdatedStatements(void) {
  CompilationInputs inputs = {.flags = database->flags};
  for (int index = 0; index < kSchemaCount; ++index) {
    const Schema* const schema = database->aDb[index].pSchema;
    inputs.schemas[index].cookie = schema->schema_cookie;
    inputs.schemas[index].generation = schema->iGeneration;
  }
  if (__builtin_memcmp(&inputs, &compilation_inputs, sizeof(inputs)) == 0) return;
  compilation_inputs = inputs;
  // With 1, the open blob handle of an R*Tree stays valid.
  sqlite3ExpirePreparedStatements(database, 1);
}

static bool UsesVirtualTable(const Op* instructions, int count) {
  for (int index = 0; index < count; ++index) {
    if (instructions[index].p4type == P4_VTAB) return true;
  }
  return false;
}

// A module caches options and structures, and does not notice every change of them. The next
// compilation connects a new instance.
static void DisconnectVirtualTables(void) {
  // An instance that the open transaction has written to buffers its changes.
  if (database->nVTrans > 0) return;
  bool has_disconnected = false;
  for (int index = 0; index < kSchemaCount; ++index) {
    const Hash* const tables = &database->aDb[index].pSchema->tblHash;
    for (HashElem* entry = sqliteHashFirst(tables); entry != NULL; entry = sqliteHashNext(entry)) {
      Table* const table = sqliteHashData(entry);
      if (!IsVirtual(table) || table->u.vtab.p == NULL) continue;
      sqlite3VtabDisconnect(database, table);
      has_disconnected = true;
    }
  }
  if (!has_disconnected) return;
  for (Vdbe* machine = database->pVdbe; machine != NULL; machine = machine->pVNext) {
    bool is_outdated = UsesVirtualTable(machine->aOp, machine->nOp);
    for (const SubProgram* trigger = machine->pProgram; trigger != NULL; trigger = trigger->pNext)
      is_outdated |= UsesVirtualTable(trigger->aOp, trigger->nOp);
    if (is_outdated) machine->expired = 1;
  }
}

void DiscardSchema(void) {
  // The flag makes a rollback discard the schema that the transaction loads next.
  const uint32_t change_flag = database->autoCommit ? 0 : database->mDbFlags & DBFLAG_SchemaChange;
  sqlite3ResetAllSchemasOfConnection(database);
  database->mDbFlags |= change_flag;
}

static int CompareSchemaCookie(void) {
  Db* const file = &database->aDb[kMainIndex];
  const bool opens_transaction = sqlite3BtreeTxnState(file->pBt) == SQLITE_TXN_NONE;
  int cookie = 0;
  const int code = sqlite3BtreeBeginTrans(file->pBt, /*wrflag=*/0, &cookie);
  if (code != SQLITE_OK) return code;
  if (cookie != file->pSchema->schema_cookie) sqlite3ResetOneSchema(database, kMainIndex);
  return opens_transaction ? sqlite3BtreeCommit(file->pBt) : SQLITE_OK;
}

int RefreshSchema(void) {
  char* message = NULL;
  int code = CompareSchemaCookie();
  DisconnectVirtualTables();
  if (code == SQLITE_OK) code = sqlite3Init(database, &message);
  sqlite3ErrorWithMsg(database, code, message == NULL ? NULL : "%s", message);
  sqlite3DbFree(database, message);
  return sqlite3ApiExit(database, code);
}

bool ReleaseFile(void) {
  if (database->nVdbeActive > 0) return false;
  // A rollback keeps the read transaction if a virtual table has an open blob handle. The next
  // statement would then use the cached pages without comparing the file version.
  for (int index = 0; index < database->nDb; ++index) {
    Btree* const tree = database->aDb[index].pBt;
    if (sqlite3BtreeTxnState(tree) == SQLITE_TXN_READ) sqlite3BtreeCommit(tree);
  }
  return sqlite3_txn_state(database, NULL) == SQLITE_TXN_NONE &&
         database->aDb[kMainIndex].pBt->pBt->pPage1 == NULL && database->nVTrans == 0 &&
         database->nDb == kSchemaCount && database->nDeferredCons == 0 &&
         database->nDeferredImmCons == 0 && !database->mallocFailed;
}

void PublishConnectionState(void) {
  shared_state.is_in_transaction = !database->autoCommit;
  shared_state.is_schema_loaded = DbHasProperty(database, kMainIndex, DB_SchemaLoaded);
  shared_state.has_stale_indexes = HasStaleIndexes();
  shared_state.has_temporary_database = database->aDb[kTemporaryIndex].pBt != NULL;
}
