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

void ReportRootPageChange(void) {
  if (!IsSpeculating()) CallHost(kHostRecordRootPageChange, 0, 0, 0, 0);
}

int ChooseRowid(VdbeCursor* cursor, Mem* sequence, long long* rowid) {
  BtCursor* const tree = cursor->uc.pCursor;
  if (!IsHostedTable(tree)) return SQLITE_OK;
  const int64_t default_rowid = *rowid;
  const uint32_t schema_cookie = database->aDb[0].pSchema->schema_cookie;
  const uint32_t table_info = schema_cookie << 1 | (sequence != NULL);
  for (bool is_retry = false;; is_retry = true) {
    *rowid = CallHost(kHostChooseRowid, tree->pgnoRoot, table_info, is_retry, default_rowid);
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
