# Inserts the hooks of hooks.h into the amalgamation. insert-hooks checks that each one applied.

/Begin file vdbeaux\.c/ i\
int AllocateTreePage(BtShared* b, Pgno* n) { MemPage* p = 0; int r = allocateBtreePage(b, &p, n, *n, 0); if (!r) releasePage(p); return r; }\
int ComputeFreeSpace(MemPage* p) { return btreeComputeFreeSpace(p); }\
int FindRecord(BtCursor* c, const void* r, int n, int* o) { return btreeMoveto(c, r, n, 0, o); }\
#define sqlite3BtreeFirst(c, ...) COUNT_VISIT(c, sqlite3BtreeFirst(c, __VA_ARGS__))\
#define sqlite3BtreeLast(c, ...) COUNT_VISIT(c, sqlite3BtreeLast(c, __VA_ARGS__))\
#define sqlite3BtreeNext(c, ...) COUNT_VISIT(c, sqlite3BtreeNext(c, __VA_ARGS__))\
#define sqlite3BtreePrevious(c, ...) COUNT_VISIT(c, sqlite3BtreePrevious(c, __VA_ARGS__))\
#define sqlite3BtreeTableMoveto(c, ...) COUNT_VISIT(c, sqlite3BtreeTableMoveto(c, __VA_ARGS__))\
#define sqlite3BtreeIndexMoveto(c, ...) COUNT_VISIT(c, sqlite3BtreeIndexMoveto(c, __VA_ARGS__))

/^SQLITE_PRIVATE int sqlite3VdbeExec\($/,/End of vdbe\.c/ {
  /^    switch\( pOp->opcode \)\{/ i\
    if (IsSpeculating()) { Op* next = InterceptInstruction(p, pOp); if (next) { pOp = next - 1; goto check_for_interrupt; } }
  /^abort_due_to_error:/ a\
  if (IsSpeculating()) { Op* next = RecoverInstruction(p, pOp, rc); if (next) { rc = SQLITE_OK; pOp = next - 1; goto check_for_interrupt; } }
  /rc = sqlite3BtreeCount\(db, pCrsr, &nEntry\);/ a\
    shared_state.visited_row_count += nEntry;
}

s/^    return btreeCellSizeCheck\(pPage\);/    return RECORD_PAGE_CHECK(pPage, btreeCellSizeCheck(pPage));/

# The host may refuse a commit at this lock, which SQLite takes only after FTS5 has written its index.
/^  rc = sqlite3VtabSync\(db, p\);/ i\
  if (db->nVTrans && sqlite3BtreeTxnState(db->aDb[0].pBt) == SQLITE_TXN_WRITE) {\
    const int lock_code = sqlite3PagerExclusiveLock(sqlite3BtreePager(db->aDb[0].pBt));\
    if (lock_code != SQLITE_OK) return lock_code;\
  }

s/rc = balance_nonroot\(pParent, iIdx,/if (LoadSiblings(pParent, iIdx, pCur->hints \& BTREE_BULKLOAD)) &/

/^static .*int (clearDatabasePage|clearCellOverflow)\($/,/^}/ s/if\( rc \) return rc;/if (rc) return IgnoreSpeculativeError(rc);/

/^static void fts5SegIterNextPage\($/,/^}/ s/^  pLeaf = pIter->pLeaf;/SKIP_MISSING_FULL_TEXT_LEAF(p, pIter) &/

/^static void fts5IndexMergeLevel\($/,/^}/ s/^  fts5WriteFinish/PREFETCH_FULL_TEXT_MERGE(p, pIter, pnRem ? nRem : 1024) &/

# An integrity check would end after 100 missing pages.
/^static void checkAppendMsg\($/,/^}/ s/^  checkProgress\(pCheck\);/& if (IgnoreIntegrityError()) return;/
