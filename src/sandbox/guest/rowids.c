// Lets the host choose the rowids of new rows (journal/interactive-transactions.md).

#include "guest.h"

// The latest result of ChooseRowid().
static struct {
  const VdbeCursor* cursor;
  int64_t rowid;
} chosen;

static bool IsHostedTable(const BtCursor* tree) {
  return tree->pBtree == database->aDb[0].pBt && tree->pgnoRoot != SCHEMA_ROOT && !IsSpeculating();
}

void ForgetChosenRowid(void) { chosen.cursor = NULL; }

void ReportInsertedRowid(const VdbeCursor* cursor, long long rowid) {
  const BtCursor* const tree = cursor->uc.pCursor;
  if ((cursor != chosen.cursor || rowid != chosen.rowid) && IsHostedTable(tree))
    CallHost(kHostRecordExplicitRowid, tree->pgnoRoot, 0, 0, rowid);
  ForgetChosenRowid();
}

int ChooseRowid(VdbeCursor* cursor, Mem* sequence, long long* rowid) {
  BtCursor* const tree = cursor->uc.pCursor;
  if (!IsHostedTable(tree)) return SQLITE_OK;
  const int64_t default_rowid = *rowid;
  for (bool is_retry = false;; is_retry = true) {
    *rowid = CallHost(kHostChooseRowid, tree->pgnoRoot, sequence != NULL, is_retry, default_rowid);
    if (*rowid >= default_rowid) break;
    int order;
    const int code = sqlite3BtreeTableMoveto(tree, *rowid, 0, &order);
    cursor->seekResult = 0;
    if (code != SQLITE_OK) return code;
    if (order != 0) break;
  }
  chosen.cursor = cursor;
  chosen.rowid = *rowid;
  if (sequence != NULL) sequence->u.i = MAX(*rowid, default_rowid - 1);
  return SQLITE_OK;
}
