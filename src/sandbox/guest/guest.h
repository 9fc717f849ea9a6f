#pragma once

// What the source files of the guest share. An instance has one connection.

#include "sqliteInt.h"

// These need sqliteInt.h.
#include "btreeInt.h"
#include "vdbeInt.h"

static_assert(SQLITE_VERSION_NUMBER >= 3053000, "the guest needs SQLite 3.53 or later");

extern sqlite3* database;
// Whether kGuestConfigure has run.
extern bool is_configured;
// Whether the latest running_statement has found a child of a numeric parent key that an index
// search for that number would miss.
extern bool has_noncanonical_child_key;
// Null unless the fault functions are defined.
extern struct CallFault* call_faults;

// Imports. The native ones run without leaving the guest's stack.
int64_t CallHost(enum HostCall call, uint32_t first, uint32_t second, uint32_t third,
                 int64_t fourth);
int NativeCompareMemory(const void* left, const void* right, size_t size_bytes);
void NativePrefetchMemory(const void* address, size_t size_bytes);

// Also lets the host prefetch the range before the next statement.
void PrefetchStatementRange(const void* address, size_t size_bytes);

void ConfigureAllocator(void);
void ConfigurePageCache(void);
struct GuestRange GetAllocatorRange(void);
struct GuestRange GetMainCacheRange(void);
// These start loading what the next statement probably uses into the CPU's caches.
void PrefetchFreeBlocks(void);
void PrefetchMainCache(void);
// Loads the pinned pages from the original instance, and later each other page at its first fetch.
void EnterClone(void);

typedef void SqlFunction(sqlite3_context*, int argument_count, sqlite3_value** arguments);
// Defines or replaces a non-deterministic scalar function.
void DefineFunction(const char* name, int argument_count, SqlFunction* function);
void DefineFaultFunctions(void);
void DefineExtensions(void);
void DefineRegexpFunctions(void);
int DefineSeries(void);
void DefineVectorFunctions(void);
int DefineVectorSearch(void);
// Makes the full-text and R*Tree modules report their first use as that of a function.
void ObserveModules(void);
// Whether DefineExtensions() defines the function `name`, if any function has that name.
bool IsExtensionFunction(const char* name);
// Returns the name of a vector index that has libSQL's shadow table, or null.
const char* FindIndexWithGraph(void);
// Returns `result` unless a fault function has replaced it.
uint32_t ApplyCallFault(enum GuestCall call, uint32_t result);

// Replaces the states of SQLite's generator and of GenerateSqlRandom().
void SeedRandom(void);
// Call it when a statement ends, whose last rowid from ChooseRowid() may be unused.
void ForgetChosenRowid(void);

// Call it before a statement starts, and after one is compiled.
void ExpireOutdatedStatements(void);
int RefreshSchema(void);
void DiscardSchema(void);
bool ReleaseFile(void);
void PublishConnectionState(void);

enum IndexDependency {
  kUsesLike = 1,
  // Its entries can differ between SQLite 3.40, which release 0.1.0 could run, and this build.
  kDependsOnVersion = 2,
  // A function or a collation other than BINARY.
  kUsesRedefinableName = 4,
  kUsesUnknownFunction = 8,
  // A column for which HasAmbiguousDefault() holds, or a STORED one. It is stale after an import.
  kUsesAmbiguousDefault = 16,
  // A function that the host's C library computes, or an extension. Either can differ in any
  // imported file, and in one that has not been checked at the current format level.
  kUsesMathLibrary = 32,
  // Only within ClassifyIndex().
  kUsesVirtualColumn = 64,
  kUsesTextColumn = 128,
  kComputesReal = 256,
};
// Returns a combination of IndexDependency.
int ClassifyIndex(const Index* index);

// Whether another build may read the default of `column` as another value. SQLite 3.40 does for an
// untyped 2.0, a TEXT FALSE and 0xFFFFFFFF. Only this build rounds a large integer of a REAL
// column.
bool HasAmbiguousDefault(Table* table, Column* column);
// Whether SQLite can store 5 for 5.0 in that key: it uses such a default, a generated REAL column,
// or a virtual column that may read a REAL one.
bool HasAmbiguousNumericType(const Index* index, int key_index);

// As in SQLite's UPDATE, an array of changes is negative for each column that keeps its value.
enum { kUnchanged = -1, kChanged = 0 };
// Extends `changes` to the virtual columns that depend on a changed column.
void MarkVirtualColumns(Table* table, int* changes);
bool UsesChangedColumn(const Index* index, int* changes);

// After a failed rebuild, this lists every index that it could have affected.
const char* GetStaleIndexName(uint32_t skipped_count);
bool HasStaleIndexes(void);
bool ReadsStaleIndex(const Vdbe* machine);
int StoreFunctionRevision(uint32_t rebuild_failures, uint32_t table_mask);

// The file format depends on it, through ComputeTableMask().
static inline uint64_t MixHash(uint64_t hash, uint64_t word) {
  hash ^= word;
  for (int round = 0; round < 3; ++round) hash = (hash ^ hash >> 32) * 0x9e3779b97f4a7c15 + 1;
  return hash;
}

int PrepareStatement(const char* sql);
int BindArguments(sqlite3_stmt* statement, const struct GuestValue* values, uint32_t count);
int StepStatement(sqlite3_stmt* statement, bool describes_row);
int ResetStatement(sqlite3_stmt* statement);

// Call it after each read of the main file in speculation.
void RecordSpeculativeRead(int64_t offset, int code);
void SpeculateStatement(sqlite3_stmt* statement);
void SpeculateCommit(void);
