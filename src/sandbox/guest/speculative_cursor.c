// Moves B-tree cursors across missing pages.

#include "speculation.h"

// Rowids may be sparse, so their range is only an upper bound of a leaf's rows.
enum { kMaxDenseRowCount = 1024, kSparseRowCount = 32 };

static Pgno last_missing_page;
static u32 failed_read_count;

u32 GetFailedReadCount(void) { return failed_read_count; }

void RecordSpeculativeRead(int64_t offset, int code) {
  // The rest of the program is one transaction, so that no statement resets the page cache.
  database->autoCommit = 0;
  if (code == SQLITE_OK) return;
  ++failed_read_count;
  last_missing_page = offset / sqlite3BtreeGetPageSize(database->aDb[0].pBt) + 1;
}

static u8* GetCell(const MemPage* page, int index) {
  return page->aData + (page->maskPage & get2byte(&page->aCellIdx[2 * index]));
}

static Pgno GetChild(const MemPage* page, int index) {
  enum { kLastChildOffset = 8 };
  return get4byte(index < page->nCell ? GetCell(page, index)
                                      : &page->aData[page->hdrOffset + kLastChildOffset]);
}

static bool IsOutline(const MemPage* page) {
  return !page->leaf && page->aData[page->hdrOffset + kOutlineMarkerOffset] == kOutlineMarker;
}

static bool LoadPage(const BtShared* file, Pgno page_number) {
  DbPage* page = NULL;
  const bool is_loaded = page_number <= file->nPage &&
                         sqlite3PagerGet(file->pPager, page_number, &page, 0) == SQLITE_OK;
  sqlite3PagerUnref(page);
  return is_loaded;
}

bool LoadSiblings(MemPage* parent, int child_index, int is_bulk_load) {
  if (parent->nOverflow > 0) return true;
  const int span = MIN(2 - is_bulk_load, parent->nCell);
  const int first_index = MAX(0, MIN(child_index - 1, parent->nCell - span));
  bool has_all = !IsOutline(parent);
  for (int index = first_index; index <= first_index + span; ++index) {
    if (index != child_index) has_all &= LoadPage(parent->pBt, GetChild(parent, index));
  }
  return has_all || !IsSpeculating();
}

void LoadRootPage(const VdbeCursor* cursor) {
  if (cursor->eCurType == CURTYPE_BTREE && !cursor->isEphemeral && cursor->uc.pCursor->iPage < 0)
    LoadPage(cursor->uc.pCursor->pBt, cursor->pgnoRoot);
}

static bool IsOnPage(const VdbeCursor* cursor) {
  return cursor->eCurType == CURTYPE_BTREE && cursor->uc.pCursor->eState == CURSOR_VALID &&
         cursor->uc.pCursor->iPage >= 0;
}

bool HasUnknownRow(const VdbeCursor* cursor) {
  if (cursor == NULL) return false;
  if (cursor->nullRow != 0) return cursor->nullRow >= kUnknownPosition;
  return !cursor->isTable && IsOnPage(cursor) && IsOutline(cursor->uc.pCursor->pPage);
}

void ForgetPosition(VdbeCursor* cursor) {
  cursor->nullRow = kUnknownPosition;
  cursor->deferredMoveto = 0;
  cursor->cacheStatus = CACHE_STALE;
  cursor->seekResult = cursor->seekHit = 0;
}

void RecordFailedMove(VdbeCursor* cursor, int code) {
  ForgetPosition(cursor);
  if (IsOnPage(cursor)) {
    const BtCursor* const tree = cursor->uc.pCursor;
    const MemPage* const page = tree->pPage;
    const int index = tree->aiIdx[tree->iPage];
    if (!page->leaf && index <= page->nCell) {
      const Pgno child = GetChild(page, index);
      if (IsOutline(page) && child >= kEstimatedPageOffset)
        CallHost(kHostRecordEstimate, page->pgno, child - kEstimatedPageOffset, 0, 0);
      // SQLite reports an estimated child, and one that speculation has emptied, as corrupt.
      if (child == last_missing_page || code == SQLITE_CORRUPT) cursor->nullRow = kMissingChild;
    }
  }
  if (cursor->nullRow == kUnknownPosition) MarkDependentRead();
}

void DeferUnknownSeek(const VdbeCursor* index, VdbeCursor* table) {
  ForgetPosition(table);
  LoadRootPage(table);
  MarkDependentRead();
  if (index->nullRow != kMissingChild || !IsOnPage(index) || table->iDb != 0) return;
  const BtCursor* const tree = index->uc.pCursor;
  table->seekHit = kHasMissingEntry;
  table->movetoTarget = (i64)((u64)tree->pPage->pgno << 32 | tree->aiIdx[tree->iPage]);
}

void PredictRow(VdbeCursor* cursor) {
  if (cursor->nullRow != kUnknownPosition || cursor->seekHit != kHasMissingEntry) return;
  cursor->seekHit = 0;
  if (shared_state.speculation.is_guessing) return;
  const u64 entry = cursor->movetoTarget;
  CallHost(kHostPredictRows, entry >> 32, (u32)entry, cursor->pgnoRoot, 0);
}

static bool FinishMove(VdbeCursor* cursor, int code) {
  cursor->cacheStatus = CACHE_STALE;
  cursor->nullRow = code == SQLITE_DONE;
  if (code != SQLITE_OK && code != SQLITE_DONE) RecordFailedMove(cursor, code);
  return cursor->nullRow == 0 || cursor->nullRow == kMissingChild;
}

bool SkipMissingChild(VdbeCursor* cursor, bool is_forward) {
  if (cursor->nullRow != kMissingChild || !IsOnPage(cursor)) return FinishMove(cursor, SQLITE_DONE);
  BtCursor* const tree = cursor->uc.pCursor;
  while (tree->aiIdx[tree->iPage] == (is_forward ? tree->pPage->nCell : 0)) {
    if (tree->iPage == 0) {
      tree->eState = CURSOR_INVALID;
      return FinishMove(cursor, SQLITE_DONE);
    }
    sqlite3PagerUnrefNotNull(tree->pPage->pDbPage);
    tree->pPage = tree->apPage[--tree->iPage];
  }
  tree->ix = tree->aiIdx[tree->iPage] - !is_forward;
  // The divider of an index is an entry. From that of a table, SQLite descends to the next child.
  if (!tree->pPage->intKey) return FinishMove(cursor, SQLITE_OK);
  return FinishMove(cursor, is_forward ? sqlite3BtreeNext(tree, 0) : sqlite3BtreePrevious(tree, 0));
}

void VisitRemainingPages(VdbeCursor* cursor) {
  BtCursor* const tree = cursor->uc.pCursor;
  while (SkipMissingChild(cursor, /*is_forward=*/true)) {
    while (cursor->nullRow == 0) {
      if (tree->pPage->leaf) tree->ix = tree->pPage->nCell - 1;
      FinishMove(cursor, sqlite3BtreeNext(tree, 0));
    }
  }
}

void GuessOverflowPages(const VdbeCursor* cursor) {
  if (!IsOnPage(cursor) || (cursor->uc.pCursor->curFlags & BTCF_ValidOvfl) == 0) return;
  const BtCursor* const tree = cursor->uc.pCursor;
  const u32 bytes_per_page = tree->pBt->usableSize - sizeof(Pgno);
  const u32 page_count = (tree->info.nPayload - tree->info.nLocal - 1) / bytes_per_page + 1;
  const Pgno first_page = tree->aOverflow[0];
  // Only a chain whose pages have been consecutive so far.
  const u32 missing_index = last_missing_page - first_page;
  if (missing_index >= page_count || tree->aOverflow[missing_index] != last_missing_page) return;
  for (u32 index = missing_index + 1; index < page_count; ++index)
    LoadPage(tree->pBt, first_page + index);
}

bool FindRowidBound(const VdbeCursor* cursor, bool is_lower, i64* rowid) {
  if (cursor->nullRow != kMissingChild || !IsOnPage(cursor)) return false;
  const BtCursor* const tree = cursor->uc.pCursor;
  for (int depth = (u8)tree->iPage; depth >= 0; --depth) {
    const MemPage* const page = depth == tree->iPage ? tree->pPage : tree->apPage[depth];
    const int index = tree->aiIdx[depth] - is_lower;
    if (index < 0 || index >= page->nCell) continue;
    u64 divider;
    sqlite3GetVarint(GetCell(page, index) + sizeof(Pgno), &divider);
    *rowid = (i64)(divider + is_lower);
    return true;
  }
  return false;
}

u32 EstimateChildRowCount(const VdbeCursor* cursor) {
  if (cursor->nullRow != kMissingChild) return 1;
  MemPage* const page = cursor->uc.pCursor->pPage;
  if (!page->intKey) {
    // Pages are about two thirds full.
    return MAX(1, page->pBt->usableSize * 2 / 3 / page->xCellSize(page, GetCell(page, 0)));
  }
  i64 lower;
  i64 upper;
  if (!FindRowidBound(cursor, true, &lower) || !FindRowidBound(cursor, false, &upper)) return 1;
  const u64 range = (u64)upper - lower;
  return range < kMaxDenseRowCount ? range + 1 : kSparseRowCount;
}
