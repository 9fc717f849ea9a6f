#pragma once

// The whole interface between the node (the host) and sandboxed SQLite (the guest). Both compile
// this header, so its structures have the same layout with 32-bit and 64-bit pointers. An address
// is an offset in the guest's linear memory. The host trusts no value that the guest can write.

#include <stdint.h>  // NOLINT(modernize-deprecated-headers)

// Calls of the host, with their arguments and results. A "code" is a SQLite result code.
enum GuestCall : uint32_t {
  kGuestInitialize,  // () -> address of the SharedState; fills `input_buffer` with the hot ranges
  kGuestConfigure,   // (page size, max page count) -> code
  kGuestSetLimit,    // (SQLITE_LIMIT_*, value)
  kGuestSetOption,   // (SQLITE_DBCONFIG_*, value) -> current value
  kGuestSaveViolationCounts,     // (); those of deferred foreign keys
  kGuestRestoreViolationCounts,  // (); raises them to the saved ones
  kGuestEndedWithOrFail,         // (statement) -> whether OR FAIL resolved its constraint error
  kGuestAllocate,                // (size) -> address
  kGuestFree,                    // (address)
  kGuestPrepare,   // (address of SQL) -> code; sets the fields of a compiled statement
  kGuestFinalize,  // (statement)
  kGuestBind,      // (statement, address of GuestValues, count) -> code
  kGuestStep,      // (statement, whether to fill `row_address`) -> code
  kGuestReset,     // (statement) -> code; aborts it if it has not finished
  kGuestGetErrorCode,
  kGuestGetErrorMessage,        // () -> address of text
  kGuestGetColumnName,          // (statement, index) -> address of text
  kGuestGetColumnType,          // (statement, index) -> address of text
  kGuestGetParameterName,       // (statement, number) -> address of text
  kGuestRefreshSchema,          // () -> code; also disconnects the virtual tables
  kGuestDiscardSchema,          // (); no virtual table may have buffered changes
  kGuestReleaseFile,            // () -> whether SQLite holds nothing of a transaction any more
  kGuestGetStaleIndexName,      // (count of stale indexes to skip) -> address of text, or 0
  kGuestStoreFunctionRevision,  // (rebuild failures, table mask) -> code; in a write transaction
  kGuestSpeculateStatement,     // (statement); only in speculation
  kGuestSpeculateCommit,        // (); only in speculation
  kGuestEnableFaults,           // (); defines the SQL functions of fault_functions.c
  kGuestEnterClone,             // (); the first call of a clone, which lacks the `page_slabs`
  // (statement) -> whether it writes only temporary tables, and may read the main database
  kGuestIsTemporaryWriteFromMain,
  kGuestSetPageLimit,  // (max page count); that of kGuestConfigure still applies
  kGuestSeedRandom,    // (); replaces the generators' states through kHostGenerateRandom
  // () -> address of the name of a vector index that has libSQL's shadow table, or 0
  kGuestFindIndexWithGraph,
};

// Calls of the guest.
enum HostCall : uint32_t {
  kHostOpenScratchFile,  // () -> file, or kMainFile after an error
  kHostCloseFile,        // (file)
  kHostReadFile,         // (file, address, size, offset) -> code
  kHostWriteFile,        // (file, address, size, offset) -> code
  kHostTruncateFile,     // (file, 0, 0, size) -> code
  kHostGetFileSize,      // (file) -> size
  kHostLockFile,         // (file, SQLITE_LOCK_*) -> code
  kHostCommitFile,       // (file)
  kHostGetUnixMilliseconds,
  kHostGenerateRandom,
  kHostAuthorize,         // (action, addresses of two arguments and the schema name) -> code
  kHostCheckProgress,     // (whether the statement can be interrupted) -> whether to interrupt it
  kHostRecordEstimate,    // (outlined page, estimated child); only in speculation
  kHostLoadRange,         // (address, size); only in a clone: copies it from the original
  kHostHasExceededLimit,  // () -> whether the host has refused the statement time, memory or space
  // (interior page of an index, index of its missing child, root page of the table); only in
  // speculation
  kHostPredictRows,
  // (root page, 2 * schema cookie + whether the table has AUTOINCREMENT, whether the previous
  // result is in use, SQLite's own choice) -> rowid
  kHostChooseRowid,
  // (root page, 0, 0, rowid); for a new row of a table with AUTOINCREMENT, unless the host chose it
  kHostRecordExplicitRowid,
  kHostRecordRootPageChange,  // (); the transaction may give a table another root page
  kHostCallCount,
};

// The tables of the main file for which SQLite calls kHostChooseRowid.
enum RowidScope : uint32_t { kNoTables, kAutoincrementTables, kAllTables };

enum : uint32_t {
  kMainFile = 0,
  // Added to an action that a trigger or view takes.
  kTriggerActionFlag = 0x100,
  kInstructionsPerProgressCheck = 500,
  // Looking up more changed pages costs about as much as filling SQLite's cache again.
  kMaxChangedPageCount = 2048,
  kMaxRequestedTreeCount = 8,
  kInputBufferBytes = 1024,
  // The parts of the memory that every statement uses, at the same addresses in all instances.
  kHotRangeCount = 16,
  kMaxStatementRangeCount = 20,
  kMaxPageSlabCount = 64,
  // Added to each estimated child of an outline.
  kEstimatedPageOffset = 0x80000000,
  // An outline has this count of fragmented bytes, which no valid page has.
  kOutlineMarker = 0xff,
  kOutlineMarkerOffset = 7,
  // Identifies the results of this build's SQL functions. The file header has it in the high byte
  // of SQLite's version number, which every other build clears when it commits.
  kFunctionRevision = 2,
  kFunctionRevisionOffset = 96,
  // The same functions, but as in release 0.2.0, LIKE and GLOB match no BLOB.
  kTextLikeRevision = 1,
  // In an export and its import: every computed index is stale.
  kUnknownRevision = 3,
  // Like kTextLikeRevision, but an index may have 2 for a column's default of 2.0.
  kImportedRevision = 4,
  // Added to the revision if the rebuild of the stale indexes has left duplicate keys in a unique
  // one, or has failed for one. kHasUnbuiltUniqueIndex implies kHasUnbuiltIndex, and that the next
  // three bytes hold a Bloom filter of the names of such indexes' tables.
  kHasUnbuiltUniqueIndex = 0x20,
  kHasDuplicateKeys = 0x40,
  kHasUnbuiltIndex = 0x80,
  // Four of the header's reserved bytes hold the `math_fingerprint` of the node that has computed
  // the indexes with math functions, or 0 if no node at format level 4 has recorded one.
  kMathFingerprintOffset = 72,
  // Equals no node's.
  kUnknownMathFingerprint = 1,
  // Those bytes hold `math_fingerprint ^ kExtensionRevision` if the indexes have the results of
  // REGEXP and the vector functions that format level 5 has introduced.
  kExtensionRevision = 0x50000,
};

struct GuestRange {
  uint32_t address;
  uint32_t size_bytes;
};

struct GuestValue {
  // SQLITE_INTEGER, SQLITE_FLOAT, SQLITE_TEXT, SQLITE_BLOB or SQLITE_NULL.
  uint32_t type;
  uint32_t size_bytes;
  // The bits of a number, or the address of the bytes.
  uint64_t payload;
};

// The parameters and findings of one speculative pass. Only a clone has nonzero ones.
struct SpeculationState {
  // Set by the host.
  uint32_t is_active;
  // Assumes that conditions on unknown values reject the row.
  uint32_t rejects_unknown_rows;
  // Whether a read that depends on an assumed condition would no longer be fetched.
  uint32_t refuses_guesses;
  // The root pages of B-trees whose every page has been requested, then zeros.
  uint32_t requested_trees[kMaxRequestedTreeCount];

  // Set by the guest.
  // Whether the current instruction runs only if an assumed condition holds.
  uint32_t is_guessing;
  // Whether the contents of the missing pages can lead to other pages.
  uint32_t has_dependent_reads;
};

// Replaces calls for values that every statement needs.
struct SharedState {
  struct SpeculationState speculation;
  // Whether the node has the memory for page caches to exceed their capacity in a transaction.
  uint32_t may_extend_caches;

  // The session's counters. The host sets them before a statement, and kGuestReset updates them.
  int64_t last_insert_rowid;
  int64_t change_count;
  int64_t total_change_count;
  // Entries of tables and indexes that cursors have moved to. The host resets it.
  uint64_t visited_row_count;
  // Selects the streams of GenerateSqlRandom(). With one seed, the host never returns to a value.
  uint64_t statement_position;

  // The size of the main file while the host has pinned a snapshot without a write set, or 0.
  uint64_t snapshot_bytes;

  // Whether a function that writes, such as optimize(), fails also for a temporary table and in a
  // write transaction. The host sets it before a statement.
  uint32_t rejects_writes;
  // A RowidScope. The host sets it before a program.
  uint32_t rowid_scope;

  // As of the last call.
  uint32_t is_in_transaction;
  uint32_t is_schema_loaded;
  uint32_t has_temporary_database;
  // False while the schema is not loaded.
  uint32_t has_stale_indexes;
  // As of the last read of the main file: the page size less the reserved bytes.
  uint32_t usable_page_bytes;
  // As of that read: whether SQLite was loading the schema or compiling a statement.
  uint32_t is_compiling;
  // As of the last kGuestPrepare or kGuestStep.
  uint32_t column_count;
  uint32_t is_read_only;
  // As of the last kGuestStep.
  uint32_t compilation_count;
  uint32_t row_address;
  // As of the last kGuestPrepare.
  uint32_t statement;
  uint32_t statement_bytes;
  uint32_t consumed_sql_bytes;
  uint32_t parameter_count;
  uint32_t is_explain;

  // The host sets this before SQLite reads the file header: whether no node that lacks
  // kFunctionRevision can open the file.
  uint32_t permits_blob_like;
  // Likewise, whether every node maintains the header's math fingerprint.
  uint32_t requires_math_fingerprint;
  // Likewise, whether a node that lacks the functions of extensions.c can open the file.
  uint32_t may_have_older_nodes;
  // Likewise, whether every node has kExtensionRevision.
  uint32_t permits_revised_extensions;
  // Whether any schema of this connection has had a vector index.
  uint32_t has_vector_indexes;
  // That of this process.
  uint32_t math_fingerprint;
  // As of that read.
  uint32_t like_matches_blobs;
  // If 0, REGEXP and the vector functions have the results of release 0.4.0.
  uint32_t uses_revised_extensions;
  uint32_t rebuild_failures;
  uint32_t stale_dependencies;
  // An earlier value of `stale_dependencies`, whose indexes queries ignore too.
  uint32_t ignored_dependencies;
  // As of the last kGuestGetStaleIndexName: the table's bits in the Bloom filter of
  // kHasUnbuiltUniqueIndex, or 0 if the index is not unique.
  uint32_t unique_table_mask;
  // Whether REINDEX accepts duplicate keys in a computed index.
  uint32_t permits_duplicate_keys;
  // If set, kGuestPrepare sets `reads_stale_index`, and its statement must not run.
  uint32_t plans_with_stale_indexes;
  uint32_t reads_stale_index;
  // Set when a statement is compiled that fails instead of searching a stale index.
  uint32_t requires_stale_index;
  // SqlOptions::compares_indexes.
  uint32_t compares_indexes;

  // Whether the main file's page cache may grow towards its capacity for any page. Otherwise it
  // grows only for one that it has recently evicted.
  uint32_t may_grow_page_cache;
  // Whether the connection holds a write set. A page that it uses meanwhile may differ from the
  // file afterwards, because SQLite does not write the pages that it has freed.
  uint32_t is_writing;
  // If set, the next request to clear the page cache resets it. That request then drops only page
  // 1, `changed_pages`, those above `common_page_count` and those used while `is_writing` was set.
  uint32_t has_changed_pages;
  uint32_t common_page_count;
  uint32_t changed_page_count;

  // What the last statement has used besides the hot ranges. Only for prefetching.
  uint32_t statement_range_count;
  struct GuestRange statement_ranges[kMaxStatementRangeCount];

  // Holds small arguments, which then need no allocation.
  uint64_t input_buffer[kInputBufferBytes / sizeof(uint64_t)];
  // The memory from the stack to this address is constant.
  uint32_t constant_end_address;
  // The allocations that hold cached pages of the main file. Unused entries are empty.
  struct GuestRange page_slabs[kMaxPageSlabCount];
  uint32_t changed_pages[kMaxChangedPageCount];
};
