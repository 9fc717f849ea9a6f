// The guest's only export, and the configuration of its connection for untrusted SQL.

#include "guest.h"

enum { kPageCacheKiB = 2000 };

struct SharedState shared_state;
sqlite3* database;
bool is_configured;
bool has_nested_main_access;

void DefineFunction(const char* name, int argument_count, SqlFunction* function) {
  if (sqlite3_create_function(database, name, argument_count, SQLITE_UTF8 | SQLITE_INNOCUOUS, NULL,
                              function, NULL, NULL) != SQLITE_OK) {
    __builtin_trap();
  }
}

static void RejectCall(sqlite3_context* context, int, sqlite3_value**) {
  sqlite3_result_error(context, "load_extension() and fts3_tokenizer() are not allowed", -1);
  sqlite3_result_error_code(context, SQLITE_AUTH);
}

static int AuthorizeAction(void*, int action, const char* first, const char* second,
                           const char* schema, const char* trigger) {
  if (trigger != NULL) action |= kTriggerActionFlag;
  return (int)CallHost(kHostAuthorize, action, (uintptr_t)first, (uintptr_t)second,
                       (uintptr_t)schema);
}

static int CheckProgress(void*) {
  // SQLite also calls this after a statement has halted. An interrupt would then report a failure
  // for a statement that took effect.
  const bool is_interruptible =
      running_statement == NULL || sqlite3_stmt_busy((sqlite3_stmt*)running_statement);
  return (int)CallHost(kHostCheckProgress, is_interruptible, 0, 0, 0);
}

bool IsWriteOverLimit(const Vdbe* machine) {
  return machine == running_statement && !machine->readOnly && !IsSpeculating() &&
         CallHost(kHostHasExceededLimit, 0, 0, 0, 0) != 0;
}

// Runs once per process. Every instance starts as a copy of the resulting memory.
static void OpenDatabase(void) {
  ConfigureAllocator();
  ConfigurePageCache();
  // These statements load the schema of the still empty file, and the last one unloads it.
  if (sqlite3_open("main", &database) != SQLITE_OK ||
      sqlite3_exec(database,
                   "PRAGMA synchronous = OFF; PRAGMA foreign_keys = ON;"
                   "PRAGMA cell_size_check = ON; PRAGMA writable_schema = RESET",
                   NULL, NULL, NULL) != SQLITE_OK) {
    __builtin_trap();
  }
  sqlite3_db_config(database, SQLITE_DBCONFIG_DEFENSIVE, 1, NULL);
  // Unlike the authorizer, a replacement also covers calls in the schema of an imported file.
  for (int argument_count = 1; argument_count <= 2; ++argument_count) {
    DefineFunction("load_extension", argument_count, RejectCall);
    DefineFunction("fts3_tokenizer", argument_count, RejectCall);
  }
  DefineExtensions();
  ObserveModules();
  sqlite3_limit(database, SQLITE_LIMIT_EXPR_DEPTH, 1000);
  sqlite3_limit(database, SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 4096);
  sqlite3_limit(database, SQLITE_LIMIT_VARIABLE_NUMBER, 32766);
  sqlite3_limit(database, SQLITE_LIMIT_ATTACHED, 1);  // For VACUUM.
  // Otherwise the first error message would allocate it, at a different address in each instance.
  if (database->pErr == NULL) database->pErr = sqlite3ValueNew(database);
  sqlite3_set_authorizer(database, AuthorizeAction, NULL);
  sqlite3_progress_handler(database, kInstructionsPerProgressCheck, CheckProgress, NULL);
}

static void PublishHotRanges(void) {
  enum { kHotStackBytes = 768, kSmallTypeCount = 128 };
  Btree* const tree = database->aDb[0].pBt;
  Pager* const pager = tree->pBt->pPager;
#define RANGE_OF(object) {(uintptr_t)&(object), sizeof(typeof(object))}
  const struct GuestRange ranges[kHotRangeCount] = {
      {(uintptr_t)__builtin_frame_address(0) - kHotStackBytes, kHotStackBytes + 256},
      GetAllocatorRange(),
      {(uintptr_t)sqlite3SmallTypeSizes, kSmallTypeCount},
      RANGE_OF(database),
      RANGE_OF(*database),
      RANGE_OF(running_statement),
      RANGE_OF(call_faults),
      RANGE_OF(*database->pErr),
      RANGE_OF(*database->aDb[0].pSchema),
      RANGE_OF(*database->pVfs),
      RANGE_OF(*tree),
      RANGE_OF(*tree->pBt),
      {(uintptr_t)pager, sqlite3_msize(pager)},
      RANGE_OF(*sqlite3PagerFile(pager)->pMethods),
      RANGE_OF(sqlite3Config),
      GetMainCacheRange()};
  memcpy(shared_state.input_buffer, ranges, sizeof(ranges));
}

static Pgno configured_page_limit;

// The pager must be able to read a larger file. It raises the limit when a transaction starts.
static void SetPageLimit(Pgno max_page_count) {
  Btree* const tree = database->aDb[0].pBt;
  const Pgno page_count =
      sqlite3BtreeTxnState(tree) == SQLITE_TXN_NONE ? 0 : sqlite3BtreeLastPage(tree);
  sqlite3BtreeMaxPageCount(tree, MAX(MIN(max_page_count, configured_page_limit), page_count));
}

static int ConfigureInstance(int page_size, Pgno max_page_count) {
  SeedRandom();
  Btree* const tree = database->aDb[0].pBt;
  const int code = sqlite3BtreeSetPageSize(tree, page_size, 0, 0);
  sqlite3BtreeSetCacheSize(tree, -kPageCacheKiB);
  configured_page_limit = max_page_count;
  SetPageLimit(max_page_count);
  is_configured = true;
  return code;
}

static bool IsTemporaryVirtualTable(const VTable* connection) {
  for (HashElem* entry = sqliteHashFirst(&database->aDb[1].pSchema->tblHash); entry != NULL;
       entry = sqliteHashNext(entry)) {
    const Table* const table = sqliteHashData(entry);
    if (IsVirtual(table) && table->u.vtab.p == connection) return true;
  }
  return false;
}

struct TableAccess {
  bool adds_column;
  bool uses_main_schema;
  bool opens_main_table;
  bool opens_argument_table;
  bool writes_main;
  bool writes_temporary;
};

static void AddTableAccess(const Op* instructions, int count, struct TableAccess* access) {
  for (const Op* instruction = instructions; instruction < instructions + count; ++instruction) {
    if (instruction->opcode == OP_Transaction) {
      access->uses_main_schema |= instruction->p1 == 0;
      access->writes_main |= instruction->p1 == 0 && instruction->p2 != 0;
      access->writes_temporary |= instruction->p1 != 0 && instruction->p2 != 0;
    } else if (instruction->opcode == OP_OpenRead || instruction->opcode == OP_ReopenIdx) {
      access->opens_main_table |= instruction->p3 == 0;
    } else if (instruction->opcode == OP_ParseSchema) {
      access->adds_column |= instruction->p5 == INITFLAG_AlterAdd;
    } else if (instruction->opcode == OP_VOpen) {
      const VTable* const table = instruction->p4.pVtab;
      const bool reads_arguments = sqlite3_strglob("json*", table->pMod->zName) == 0 ||
                                   strcmp(table->pMod->zName, "generate_series") == 0;
      access->opens_argument_table |= reads_arguments;
      access->opens_main_table |= !reads_arguments && !IsTemporaryVirtualTable(table);
    }
  }
}

static bool IsTemporaryWriteFromMain(const Vdbe* machine) {
  struct TableAccess access = {};
  AddTableAccess(machine->aOp, machine->nOp, &access);
  for (const SubProgram* trigger = machine->pProgram; trigger != NULL; trigger = trigger->pNext)
    AddTableAccess(trigger->aOp, trigger->nOp, &access);
  // ADD COLUMN opens pragma_quick_check of the main schema, but reads only the altered table.
  if (access.adds_column && !has_nested_main_access) return false;
  // json_each, json_tree and generate_series belong to the main schema, but read only their
  // arguments.
  const bool reads_main = has_nested_main_access || access.opens_main_table ||
                          ExpandsMainView(machine) ||
                          (access.uses_main_schema && !access.opens_argument_table);
  return reads_main && access.writes_temporary && !access.writes_main;
}

static struct {
  int64_t deferred_count;
  // Of the immediate foreign keys that PRAGMA defer_foreign_keys defers.
  int64_t immediate_count;
} saved_violations;

static uint32_t ExecuteCall(enum GuestCall call, uintptr_t first, uintptr_t second,
                            uint32_t third) {
  sqlite3_stmt* const statement = (sqlite3_stmt*)first;
  int value = (int)second;
  switch (call) {
    case kGuestInitialize:
      OpenDatabase();
      PublishHotRanges();
      return (uintptr_t)&shared_state;
    case kGuestConfigure:
      return ConfigureInstance((int)first, second);
    case kGuestSetPageLimit:
      SetPageLimit(first);
      return 0;
    case kGuestSeedRandom:
      SeedRandom();
      return 0;
    case kGuestSetLimit:
      return sqlite3_limit(database, (int)first, value);
    case kGuestSetOption:
      sqlite3_db_config(database, (int)first, value, &value);
      return value;
    case kGuestSaveViolationCounts:
      saved_violations.deferred_count = database->nDeferredCons;
      saved_violations.immediate_count = database->nDeferredImmCons;
      return 0;
    case kGuestRestoreViolationCounts:
      database->nDeferredCons = MAX(database->nDeferredCons, saved_violations.deferred_count);
      database->nDeferredImmCons =
          MAX(database->nDeferredImmCons, saved_violations.immediate_count);
      return 0;
    case kGuestEndedWithOrFail:
      return ((Vdbe*)statement)->errorAction == OE_Fail;
    case kGuestAllocate:
      return (uintptr_t)sqlite3_malloc64(first);
    case kGuestFree:
      sqlite3_free((void*)first);
      return 0;
    case kGuestPrepare:
      return PrepareStatement((const char*)first);
    case kGuestFinalize:
      ResetStatement(statement);
      return sqlite3_finalize(statement);
    case kGuestBind:
      return BindArguments(statement, (const struct GuestValue*)second, third);
    case kGuestStep:
      return StepStatement(statement, second);
    case kGuestReset:
      return ResetStatement(statement);
    case kGuestGetErrorCode:
      return sqlite3_extended_errcode(database);
    case kGuestGetErrorMessage:
      return (uintptr_t)sqlite3_errmsg(database);
    case kGuestGetColumnName:
      return (uintptr_t)sqlite3_column_name(statement, value);
    case kGuestGetColumnType:
      return (uintptr_t)sqlite3_column_decltype(statement, value);
    case kGuestGetParameterName:
      return (uintptr_t)sqlite3_bind_parameter_name(statement, value);
    case kGuestRefreshSchema:
      return RefreshSchema();
    case kGuestDiscardSchema:
      DiscardSchema();
      return 0;
    case kGuestReleaseFile:
      return ReleaseFile();
    case kGuestGetStaleIndexName:
      return (uintptr_t)GetStaleIndexName(first);
    case kGuestFindIndexWithGraph:
      return (uintptr_t)FindIndexWithGraph();
    case kGuestStoreFunctionRevision:
      return StoreFunctionRevision(first, second);
    case kGuestSpeculateStatement:
      SpeculateStatement(statement);
      return 0;
    case kGuestSpeculateCommit:
      SpeculateCommit();
      return 0;
    case kGuestEnterClone:
      EnterClone();
      return 0;
    case kGuestIsTemporaryWriteFromMain:
      return IsTemporaryWriteFromMain((const Vdbe*)statement);
    case kGuestEnableFaults:
      DefineFaultFunctions();
      return 0;
  }
  __builtin_trap();
}

__attribute__((export_name("DispatchCall"))) uint32_t DispatchCall(enum GuestCall call,
                                                                   uint32_t first, uint32_t second,
                                                                   uint32_t third) {
  const uint32_t result = ExecuteCall(call, first, second, third);
  PublishConnectionState();
  return ApplyCallFault(call, result);
}
