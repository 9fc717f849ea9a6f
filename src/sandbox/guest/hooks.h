#pragma once

// What the patches of SQLite call. Every source file of the guest starts with this header.

#include <stdbool.h>

#include "abi.h"

extern struct SharedState shared_state;

struct AggInfo;
struct BtCursor;
struct BtShared;
struct Column;
struct Expr;
struct Index;
struct MemPage;
struct Parse;
struct SrcList;
struct Table;
struct Vdbe;
struct VdbeCursor;
struct VdbeOp;
struct sqlite3_value;  // NOLINT(readability-identifier-naming)

// The statement between its first step and its reset, or null. SQLite's own statements are nested.
extern struct Vdbe* running_statement;
// Whether a statement that is nested in the latest running_statement has used the main database.
extern bool has_nested_main_access;
// Whether `machine` or one of its triggers selects from a view of the main database.
bool ExpandsMainView(const struct Vdbe* machine);

static inline bool IsSpeculating(void) {
  return __builtin_expect(shared_state.speculation.is_active, 0);
}

// These return the instruction to continue with, or null for SQLite's own behavior.
struct VdbeOp* InterceptInstruction(struct Vdbe* machine, struct VdbeOp* instruction);
struct VdbeOp* RecoverInstruction(struct Vdbe* machine, struct VdbeOp* instruction, int code);

// Reads the pages that balancing a child of `parent` needs. Returns false if speculation lacks one.
bool LoadSiblings(struct MemPage* parent, int child_index, int is_bulk_load);

// Whether `index` is the primary key of a WITHOUT ROWID table.
bool IsStoredTable(const struct Index* index);
// Whether queries must not use `index`. They can still scan a stored table.
bool IsStaleIndex(const struct Index* index);
bool MayHaveDuplicateKeys(const struct Index* index);
// Precedes a search of the unique `index` that no scan can replace. Generates an instruction that
// fails the statement if the index may have wrong entries.
void RequireValidIndex(struct Parse* parser, const struct Index* index);
// Returns whether INSERT ... SELECT * may copy the entries of `source` instead of computing them.
bool PrepareIndexCopy(struct Parse* parser, const struct Index* source);
// Fails the statement if the file header has the name of `table` in its mask of unbuilt tables.
void PrepareTableRename(struct Parse* parser, const struct Table* table);
// For the header of a new file, which VACUUM creates too.
void WriteFunctionRevision(uint8_t* header);
// For the header of each commit, which may have computed entries with this node's math library.
void ClearOtherMathFingerprint(uint8_t* header);
void LoadFunctionRevision(struct BtShared* file, struct MemPage* first_page);
// Stores the current revision unless an index is stale. Returns a SQLite result code.
int AdoptFunctionRevision(void);

// Whether a key of `index` is libsql_vector_idx(). Such an index has no entries.
bool IsVectorIndex(const struct Index* index);
// Completes a new `index` whose keys are resolved. These two return false after an error.
bool PrepareVectorIndex(struct Parse* parser, struct Index* index);
bool PermitIndexBuild(struct Parse* parser, const struct Index* index);
// Whether `index` has a WHERE clause, apart from the condition that PrepareVectorIndex() adds.
bool HasDeclaredCondition(const struct Index* index);
// Whether `instruction` opens vector_top_k(), whose nested statement may then scan `table`.
bool MaySearchTable(const struct VdbeOp* instruction, const struct Table* table);

// Generates a program that returns "ok", or why the index is invalid.
void CodeIndexComparison(struct Parse* parser, const char* index_name);
// For integrity_check, which may report `max_error_count` errors. Returns a register that is true
// only if its lookups in the indexes of `table` would find none.
int CodeIndexPrecheck(struct Parse* parser, int schema_index, struct Table* table,
                      int max_error_count);
// Precedes the computation of a row's entry in a scan, which then needs no more memory than the
// row's insertion did. The JSON functions would retain four documents.
void CodeFunctionCacheReset(struct Parse* parser, const struct Index* index);

// Whether a query may read the expression or virtual column at `key_index` from `index`.
bool StoresExpressionValue(const struct Index* index, int key_index);
// Copies register `source` to `target` as a read of the stored `column` would yield it, and returns
// `target`. While `codes_stored_values` is set, expressions read the row of a write this way.
int CodeStoredValue(struct Parse* parser, const struct Column* column, int source, int target);
extern bool codes_stored_values;
#define WITH_STORED_VALUES(is_enabled, call)      \
  ({                                              \
    const bool was_enabled = codes_stored_values; \
    codes_stored_values = (is_enabled);           \
    (call);                                       \
    codes_stored_values = was_enabled;            \
  })
// That conversion, in place. `value` already has its column's `affinity`.
void ConvertToStoredValue(struct sqlite3_value* value, int affinity);

// REAL affinity only flags a whole number as a REAL, and a record stores it as an INTEGER. These
// convert such a value in register `target`, the second only if `reference` is a virtual column.
void CodeRealConversion(struct Parse* parser, int target);
void CodeVirtualRealConversion(struct Parse* parser, const struct Expr* reference, int target);

// Whether a query of `sources` with the WHERE_* `flags` may rely on the ORDER BY of its subquery.
bool IsSubqueryOrderReliable(const struct SrcList* sources, int flags);
// The conditions that SQLite lacks for copying the records of `source` to `destination`, which has
// as many columns.
bool CanCopyRecords(const struct Table* source, const struct Table* destination);
// Whether a new row of `table` can be the missing parent of a counted foreign key violation.
bool MayResolveViolations(const struct Parse* parser, struct Table* table);

// Copies the row at `cursor` to new registers and returns the first, or 0 if no REPLACE of an
// UPDATE with the OE_* `conflict_resolution` can change that row.
int CodeRowSnapshot(struct Parse* parser, struct Table* table, int cursor, int conflict_resolution);
// Fails the statement if the row differs from `snapshot`. `changes` is negative for each
// unassigned column.
void CodeRowSnapshotCheck(struct Parse* parser, struct Table* table, int cursor, int snapshot,
                          const int* changes);
// Jumps to `success_label` if the index entry at `cursor` has the rowid in `rowid_register`.
void CodeReplacedRowExemption(struct Parse* parser, int cursor, int rowid_register,
                              int success_label);
// Fails a write if another row has a unique key of its new row. Each index of `table` has a cursor
// from `first_cursor` on, and an element of `record_registers`, which its key's registers follow,
// or which is 0 if it is unchanged. `old_row` is the rowid register of an UPDATE, or 0.
void CodeUniquenessRecheck(struct Parse* parser, struct Table* table, int first_cursor,
                           const int* record_registers, int old_row);

// Lets the host replace SQLite's choice `rowid` for a new row of the table at `cursor`. `sequence`
// is null without AUTOINCREMENT. Moves the cursor, and returns a SQLite result code.
int ChooseRowid(struct VdbeCursor* cursor, struct sqlite3_value* sequence, long long* rowid);
// Precedes the insertion of a row into a table with AUTOINCREMENT.
void ReportInsertedRowid(const struct VdbeCursor* cursor, long long rowid);
// In P5 of OP_Insert: an UPDATE that assigns the rowid counts as such an insertion.
enum { kUpdateAssignsRowid = 0x100 };
// Precedes a commit in which tables of the main database can have other root pages.
void ReportRootPageChange(void);

// Replaces sqlite3_randomness() for the values that SQL can observe.
void GenerateSqlRandom(int size_bytes, void* output);
// repeatable-random.patch exports it.
void chacha_block(uint32_t* output,
                  const uint32_t* input);  // NOLINT(readability-identifier-naming)

// Applies the affinities of the columns of `table` to the registers from `row` on.
void CodeRowAffinity(struct Parse* parser, const struct Table* table, int row);
// Copies the rowid that the virtual `table` has assigned to register `row`, which its columns
// follow, and to a column that is another name of it.
void CodeAssignedRowid(struct Parse* parser, struct Table* table, int rowid_register, int row);

// Consumes `equality`, which is `parent = child` for column `key_index` of a foreign key, and
// returns a condition that compares with the parent's affinity. `parent_key` is null for a rowid.
struct Expr* ApplyParentAffinity(struct Parse* parser, struct Expr* equality,
                                 const struct Index* parent_key, int key_index,
                                 const struct Column* child_column, bool is_action);
// Computes a CAST of such a condition in register `target`, and returns `target`.
int CodeKeyOperation(struct Parse* parser, const struct Expr* cast, int target);

// Whether a key or the condition of `index` uses a STORED column, also through virtual columns.
bool DependsOnStoredColumn(const struct Index* index);
// Whether that holds, but `changes` is negative for every column that `index` uses.
bool IsKeyOnlyRecomputed(const struct Index* index, int* changes);
// Whether `expression` uses a STORED column of `table`, also through virtual columns.
bool UsesStoredColumn(struct Table* table, struct Expr* expression);
// Fails an UPDATE if such a column of a foreign key has no assigned input in `changes`, but differs
// between the row at `cursor` and the registers from `new_row` on.
void CodeRecomputedKeyCheck(struct Parse* parser, struct Table* table, int cursor, int new_row,
                            const int* changes);
// Generates instructions that fail the statement if `table` has rows, and a column `name` would
// change the meaning of an index.
void CheckNewColumnName(struct Parse* parser, struct Table* table, const char* name,
                        bool is_rename);
// Fails the statement and returns false if an index uses the column, but would still parse without
// it because its name also means the rowid, TRUE or FALSE.
bool CheckDroppedColumn(struct Parse* parser, struct Table* table, int dropped_index);

// Whether a function reads the subtype of `expression`, which an index does not store.
#define NEEDS_SUBTYPE(parser, expression) \
  (ExprHasProperty(expression, EP_SubtArg) && sqlite3ExprCanReturnSubtype(parser, expression))

// Whether the aggregate `call` needs the subtype of its argument, and `equal_call` does not.
#define NEEDS_OWN_ARGUMENT(parser, call, equal_call)                                             \
  ((call)->x.pList != NULL && !ExprHasProperty((equal_call)->x.pList->a[0].pExpr, EP_SubtArg) && \
   NEEDS_SUBTYPE(parser, (call)->x.pList->a[0].pExpr))

// Whether `expression` is an operator whose result can have the subtype of an operand.
bool ForwardsSubtype(const struct Expr* expression);
// If the subtype of such an operator is read, so are those of its operands.
void MarkSubtypeOperands(struct Expr* expression);
// An aggregate query computes a column once, with its subtype if any `reference` needs that.
void PropagateSubtypeUse(struct AggInfo* aggregate, int column_index, const struct Expr* reference);

// The records that GROUP BY sorts end with one field for the subtype of each virtual column.
// Counts those of the first `column_count` columns.
int CountSubtypeFields(const struct AggInfo* aggregate, int column_count);
// The record's registers start at `first_register`, and its other fields are computed.
void CodeSubtypeFields(struct Vdbe* machine, const struct AggInfo* aggregate, int first_register);
// `target` has the value of that column in the current sorted record.
void CodeSubtypeRestore(struct Parse* parser, const struct AggInfo* aggregate, int column_index,
                        int target);

// Whether `machine` must not end successfully, because it may have ignored an error of the host.
bool IsWriteOverLimit(const struct Vdbe* machine);

// Whether the virtual table `table` has no shadow table with `suffix`, although its module can.
bool IsUnusedShadowName(const struct Table* table, const char* suffix);

// export-btree-functions.patch defines these.
int AllocateTreePage(struct BtShared* file, uint32_t* nearby_page_number);
int ComputeFreeSpace(struct MemPage* page);
int FindRecord(struct BtCursor* cursor, const void* record, int size_bytes, int* order);

// For loops that free pages: speculation continues with the next page.
static inline int IgnoreSpeculativeError(int code) { return IsSpeculating() ? 0 : code; }

static inline bool IgnoreIntegrityError(void) {
  if (IsSpeculating()) shared_state.speculation.has_dependent_reads = true;
  return IsSpeculating();
}

// Whether values that are equal under `collation` are equal under the collation `name`, which is
// null if it is unknown.
#define IMPLIES_EQUALITY(collation, name) \
  (sqlite3IsBinary(collation) || sqlite3_stricmp((collation)->zName, name) == 0)

// Whether `comparison` uses the collation `name`.
#define USES_COLLATION(parser, comparison, name)                                                   \
  (sqlite3StrICmp(                                                                                 \
       (sqlite3ExprCompareCollSeq(parser, comparison) ?: (parser)->db->pDfltColl)->zName, name) == \
   0)

// Whether `equality`, its left operand and `operand` all have the same collation.
#define PRESERVES_COLLATION(parser, equality, operand)            \
  (sqlite3ExprCollSeqMatch(parser, (equality)->pLeft, operand) && \
   USES_COLLATION(parser, equality, sqlite3ExprNNCollSeq(parser, operand)->zName))

// Reduces `comparison` of two row values to their first elements, for USES_COLLATION().
#define GET_FIRST_COMPARISON(comparison)                               \
  (&(Expr){.flags = (comparison)->flags & EP_Commuted,                 \
           .pLeft = sqlite3VectorFieldSubexpr((comparison)->pLeft, 0), \
           .pRight = sqlite3VectorFieldSubexpr((comparison)->pRight, 0)})

// Evaluates `move`, which moves `cursor`, and counts the entry unless the tree is a transient one.
#define COUNT_VISIT(cursor, move)                                                     \
  ({                                                                                  \
    const int move_code = (move);                                                     \
    shared_state.visited_row_count += move_code == SQLITE_OK &&                       \
                                      (cursor)->eState == CURSOR_VALID &&             \
                                      ((cursor)->pBt->openFlags & BTREE_SINGLE) == 0; \
    move_code;                                                                        \
  })

// SQLite marks a page as initialized even if `check` fails, so it would report the corruption only
// when the page enters its cache. Speculation needs no check, because its clone is discarded.
#define RECORD_PAGE_CHECK(page, check)                            \
  ({                                                              \
    const int check_code = IsSpeculating() ? SQLITE_OK : (check); \
    (page)->isInit = check_code == SQLITE_OK;                     \
    check_code;                                                   \
  })

// Reads at most `count` leaves of an FTS5 segment after that of `iterator`, ignoring errors.
#define READ_FULL_TEXT_LEAVES(index, iterator, count)                                  \
  ({                                                                                   \
    const Fts5StructureSegment* const segment = (iterator)->pSeg;                      \
    const int last_leaf = MIN(segment->pgnoLast, (iterator)->iLeafPgno + (count));     \
    for (int leaf = (iterator)->iLeafPgno + 1; leaf <= last_leaf; ++leaf) {            \
      (index)->rc = SQLITE_OK;                                                         \
      fts5DataRelease(fts5DataRead(index, FTS5_SEGMENT_ROWID(segment->iSegid, leaf))); \
    }                                                                                  \
    (index)->rc = SQLITE_OK;                                                           \
  })

// Ends an FTS5 segment at a missing leaf, so that speculation reaches the other segments. A doclist
// that has left its first leaf probably needs the following ones too.
#define SKIP_MISSING_FULL_TEXT_LEAF(index, iterator)                                     \
  if (IsSpeculating() && (index)->rc != SQLITE_OK) {                                     \
    const int term_leaf = (iterator)->iTermLeafPgno;                                     \
    READ_FULL_TEXT_LEAVES(index, iterator,                                               \
                          term_leaf == 0 ? 0 : 8 * ((iterator)->iLeafPgno - term_leaf)); \
  }

// Follows a merge of FTS5 segments that may write `leaf_count` leaves. If it has missed a leaf,
// this reads the next leaves of every input and fails the merge, which would otherwise take the
// inputs as finished and delete them.
#define PREFETCH_FULL_TEXT_MERGE(index, iterator, leaf_count)                                     \
  if (IsSpeculating() && (iterator) != NULL) {                                                    \
    const Fts5SegIter* const end = (iterator)->aSeg + (iterator)->nSeg;                           \
    bool is_incomplete = (index)->rc != SQLITE_OK;                                                \
    for (const Fts5SegIter* input = (iterator)->aSeg; input < end; ++input)                       \
      is_incomplete |= input->pSeg && !input->pLeaf && input->iLeafPgno <= input->pSeg->pgnoLast; \
    for (const Fts5SegIter* input = (iterator)->aSeg; is_incomplete && input < end; ++input) {    \
      if (input->pSeg) READ_FULL_TEXT_LEAVES(index, input, MIN(leaf_count, 1024));                \
      (index)->rc = SQLITE_EMPTY;                                                                 \
    }                                                                                             \
  }

// The host's C library computes these. An index on such an expression needs the same last bit as
// the SQLite that built it. ComputeMathFingerprint() and IsMathLibraryFunction() list them too.
#define acos NativeAcos
#define acosh NativeAcosh
#define asin NativeAsin
#define asinh NativeAsinh
#define atan NativeAtan
#define atan2 NativeAtan2
#define atanh NativeAtanh
#define cos NativeCos
#define cosh NativeCosh
#define exp NativeExp
#define log NativeLog
#define log10 NativeLog10
#define log2 NativeLog2
#define pow NativePow
#define sin NativeSin
#define sinh NativeSinh
#define tan NativeTan
#define tanh NativeTanh
