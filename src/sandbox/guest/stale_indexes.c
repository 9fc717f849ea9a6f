// An index is stale if the file header does not show that this build would compute the same
// entries. No result depends on them: a query scans, a deletion tolerates a missing entry, and a
// constraint that must search it fails (docs/sql.md, "Computed indexes").

#include "guest.h"

static_assert(SQLITE_VERSION_NUMBER / 1000 == 3053,
              "another SQLite can compute other index keys: increment kFunctionRevision");

enum {
  kAllDependencies = kUsesLike | kDependsOnVersion | kUsesRedefinableName | kUsesAmbiguousDefault
};
enum { kTableMaskBitCount = 24, kTableHashCount = 8 };

// The dependencies that make an index stale.
static int stale_dependencies;
// The union of ComputeTableMask() of the tables that have an unbuilt unique index.
static uint32_t unbuilt_table_mask;
// What the header has if its indexes with math functions are valid on this node.
static uint32_t expected_math_fingerprint;

// Part of the file format. Unlike its root page, a table's name survives VACUUM.
static uint32_t ComputeTableMask(const Table* table) {
  uint64_t hash = 0;
  for (const char* character = table->zName; *character != '\0'; ++character)
    hash = MixHash(hash, sqlite3UpperToLower[(uint8_t)*character]);
  uint32_t mask = 0;
  for (int count = 0; count < kTableHashCount; ++count, hash /= kTableMaskBitCount)
    mask |= 1u << hash % kTableMaskBitCount;
  return mask;
}

static bool MayHaveUnbuiltUniqueIndex(const Table* table) {
  return unbuilt_table_mask != 0 && (ComputeTableMask(table) & ~unbuilt_table_mask) == 0;
}

static int GetExpectedRevision(int stored_revision) {
  return shared_state.permits_blob_like || stored_revision == kFunctionRevision ? kFunctionRevision
                                                                                : kTextLikeRevision;
}

static int GetStaleDependencies(int stored_revision) {
  if (stored_revision == GetExpectedRevision(stored_revision)) return 0;
  if (stored_revision == kImportedRevision)
    return kUsesAmbiguousDefault | (shared_state.permits_blob_like ? kUsesLike : 0);
  return stored_revision == kTextLikeRevision && shared_state.rebuild_failures == 0
             ? kUsesLike
             : kAllDependencies;
}

bool IsStoredTable(const Index* index) {
  return IsPrimaryKeyIndex(index) && !HasRowid(index->pTable);
}

static bool NeedsRebuild(const Index* index, int dependencies) {
  if (dependencies == 0 || index->pSchema != database->aDb[0].pSchema || IsVectorIndex(index))
    return false;
  const int flags = ClassifyIndex(index);
  return (flags & dependencies) != 0 && (flags & kUsesUnknownFunction) == 0;
}

bool IsStaleIndex(const Index* index) {
  if (index->aColExpr != NULL || index->pPartIdxWhere != NULL) {
    if ((ClassifyIndex(index) & kUsesUnknownFunction) != 0) return true;
  }
  const uint32_t failures = shared_state.rebuild_failures;
  if ((failures & kHasUnbuiltIndex) != 0 ||
      (failures != 0 && IsUniqueIndex(index) && !IsStoredTable(index)))
    return NeedsRebuild(index, kAllDependencies);
  return !shared_state.plans_with_stale_indexes &&
         NeedsRebuild(index, stale_dependencies | (int)shared_state.ignored_dependencies);
}

bool MayHaveDuplicateKeys(const Index* index) {
  if (!shared_state.permits_duplicate_keys &&
      (shared_state.rebuild_failures & kHasDuplicateKeys) == 0)
    return false;
  // Besides the main schema, this covers the copy that VACUUM makes.
  return index->pSchema != database->aDb[1].pSchema && !IsStoredTable(index) &&
         (ClassifyIndex(index) & kAllDependencies) != 0;
}

static bool MayHaveWrongEntries(const Index* unique_index) {
  return NeedsRebuild(unique_index, MayHaveUnbuiltUniqueIndex(unique_index->pTable)
                                        ? kAllDependencies
                                        : stale_dependencies);
}

void RequireValidIndex(Parse* parser, const Index* index) {
  if (!MayHaveWrongEntries(index)) return;
  const bool has_failed = MayHaveUnbuiltUniqueIndex(index->pTable);
  shared_state.requires_stale_index = true;
  char* const message = sqlite3MPrintf(
      database, "cannot use index %s: %s", index->zName,
      has_failed ? "the rebuild of a unique index of its table has failed; drop the index that "
                   "verify reports, or remove the cause, and run REINDEX"
                 : "another SQLite build computed it, and its rebuild has not finished");
  // These two calls give the statement a journal, which undoes its earlier changes.
  sqlite3MultiWrite(parser);
  sqlite3MayAbort(parser);
  sqlite3VdbeAddOp4(sqlite3GetVdbe(parser), OP_Halt, SQLITE_ERROR, OE_Abort, 0, message,
                    P4_DYNAMIC);
}

bool PrepareIndexCopy(Parse* parser, const Index* source) {
  if ((database->mDbFlags & DBFLAG_Vacuum) == 0) return !IsStaleIndex(source);
  // The copy stays stale, but it would merge the rows of a stored table that have equal keys.
  if (IsStoredTable(source)) RequireValidIndex(parser, source);
  return true;
}

void PrepareTableRename(Parse* parser, const Table* table) {
  for (const Index* index = table->pIndex; index != NULL; index = index->pNext) {
    if (IsUniqueIndex(index)) RequireValidIndex(parser, index);
  }
}

// Returns the stale index after the first `skipped_count`, among those with `root_page` unless that
// is 0. Stored tables come first, because the rebuild of their indexes relies on their order.
static const Index* FindStaleIndex(int dependencies, uint32_t skipped_count, Pgno root_page) {
  const Hash* const indexes = &database->aDb[0].pSchema->idxHash;
  for (int pass = 0; pass < 2; ++pass) {
    for (HashElem* entry = sqliteHashFirst(indexes); entry != NULL; entry = sqliteHashNext(entry)) {
      const Index* const index = sqliteHashData(entry);
      if (IsStoredTable(index) != (pass == 0) || (root_page != 0 && index->tnum != root_page))
        continue;
      if (NeedsRebuild(index, dependencies) && skipped_count-- == 0) return index;
    }
  }
  return NULL;
}

const char* GetStaleIndexName(uint32_t skipped_count) {
  const Index* const index = FindStaleIndex(
      shared_state.rebuild_failures != 0 ? kAllDependencies : stale_dependencies, skipped_count, 0);
  if (index == NULL) return NULL;
  shared_state.unique_table_mask = IsUniqueIndex(index) ? ComputeTableMask(index->pTable) : 0;
  return index->zName;
}

bool HasStaleIndexes(void) {
  static struct {
    bool is_valid;
    bool has_stale_indexes;
    int cookie;
    int generation;
  } cache;
  if (stale_dependencies == 0 || !DbHasProperty(database, 0, DB_SchemaLoaded)) return false;
  const Schema* const schema = database->aDb[0].pSchema;
  if (!cache.is_valid || cache.cookie != schema->schema_cookie ||
      cache.generation != schema->iGeneration) {
    cache = (typeof(cache)){true, FindStaleIndex(stale_dependencies, 0, 0) != NULL,
                            schema->schema_cookie, schema->iGeneration};
  }
  return cache.has_stale_indexes;
}

bool ReadsStaleIndex(const Vdbe* machine) {
  for (const Op* instruction = machine->aOp; instruction < machine->aOp + machine->nOp;
       ++instruction) {
    if ((instruction->opcode == OP_OpenRead || instruction->opcode == OP_ReopenIdx) &&
        instruction->p3 == 0 && FindStaleIndex(stale_dependencies, 0, instruction->p2) != NULL)
      return true;
  }
  return false;
}

static int GetFunctionRevisionByte(void) {
  return (int)((shared_state.like_matches_blobs ? kFunctionRevision : kTextLikeRevision) |
               shared_state.rebuild_failures);
}

static void WriteRevisionWord(uint8_t* header, uint32_t rebuild_failures, uint32_t table_mask) {
  const uint32_t revision = GetFunctionRevisionByte() & ~shared_state.rebuild_failures;
  sqlite3Put4byte(header + kFunctionRevisionOffset,
                  (revision | rebuild_failures) << kTableMaskBitCount | table_mask);
  sqlite3Put4byte(header + kMathFingerprintOffset, expected_math_fingerprint);
}

void WriteFunctionRevision(uint8_t* header) {
  WriteRevisionWord(header, shared_state.rebuild_failures, unbuilt_table_mask);
}

void ClearOtherMathFingerprint(uint8_t* header) {
  const uint32_t fingerprint = sqlite3Get4byte(header + kMathFingerprintOffset);
  if (fingerprint != 0 && fingerprint != expected_math_fingerprint)
    sqlite3Put4byte(header + kMathFingerprintOffset, kUnknownMathFingerprint);
}

// Selects the extensions' revision, and returns the dependency that the fingerprint in `header`
// makes stale. An empty file has no header.
static int LoadMathFingerprint(const uint8_t* header) {
  const uint32_t stored = header == NULL ? 0 : sqlite3Get4byte(header + kMathFingerprintOffset);
  const uint32_t revised = shared_state.math_fingerprint ^ kExtensionRevision;
  // The file's writer can have seen the format level rise before this node.
  shared_state.uses_revised_extensions =
      shared_state.permits_revised_extensions || stored == revised;
  const uint32_t own =
      shared_state.uses_revised_extensions ? revised : shared_state.math_fingerprint;
  expected_math_fingerprint = shared_state.requires_math_fingerprint || stored != 0 ? own : 0;
  return header == NULL || stored == expected_math_fingerprint ? 0 : kUsesMathLibrary;
}

void LoadFunctionRevision(BtShared* file, MemPage* first_page) {
  const Db* const main_file = &file->db->aDb[0];
  if (main_file->pBt == NULL || main_file->pBt->pBt != file) return;
  const int previous_byte = GetFunctionRevisionByte();
  const int byte =
      file->nPage > 0 ? first_page->aData[kFunctionRevisionOffset] : GetExpectedRevision(0);
  shared_state.rebuild_failures =
      byte & (kHasDuplicateKeys | kHasUnbuiltIndex | kHasUnbuiltUniqueIndex);
  const int revision = byte & ~(int)shared_state.rebuild_failures;
  shared_state.like_matches_blobs = GetExpectedRevision(revision) == kFunctionRevision;
  const int dependencies = GetStaleDependencies(revision) |
                           LoadMathFingerprint(file->nPage > 0 ? first_page->aData : NULL);
  const uint32_t table_mask = (byte & kHasUnbuiltUniqueIndex) == 0
                                  ? 0
                                  : sqlite3Get4byte(first_page->aData + kFunctionRevisionOffset) %
                                        (1u << kTableMaskBitCount);
  if (dependencies == stale_dependencies && GetFunctionRevisionByte() == previous_byte &&
      table_mask == unbuilt_table_mask)
    return;
  shared_state.stale_dependencies = stale_dependencies = dependencies;
  unbuilt_table_mask = table_mask;
  ++main_file->pSchema->iGeneration;  // Every statement is compiled again.
}

int StoreFunctionRevision(uint32_t rebuild_failures, uint32_t table_mask) {
  Btree* const tree = database->aDb[0].pBt;
  if (sqlite3BtreeTxnState(tree) != SQLITE_TXN_WRITE) return SQLITE_OK;
  MemPage* const first_page = tree->pBt->pPage1;
  const int code = sqlite3PagerWrite(first_page->pDbPage);
  if (code != SQLITE_OK) return code;
  WriteRevisionWord(first_page->aData, rebuild_failures, table_mask);
  LoadFunctionRevision(tree->pBt, first_page);
  return SQLITE_OK;
}

int AdoptFunctionRevision(void) {
  if (stale_dependencies == 0 || GetStaleIndexName(0) != NULL) return SQLITE_OK;
  return StoreFunctionRevision(0, 0);
}
