// The first writes of a pass really run, so that later statements see their rows. After those, a
// write only reads the pages that it would change: each changed page would have to stay in memory.

#include "speculation.h"

enum { kMaxAppliedWriteCount = 512 };

static u32 write_count;

bool ShouldSkipWrite(const VdbeCursor* cursor) {
  return cursor->eCurType == CURTYPE_BTREE && !cursor->isEphemeral && cursor->iDb == 0 &&
         cursor->pgnoRoot != SCHEMA_ROOT && ++write_count > kMaxAppliedWriteCount;
}

static bool IsTreeRequested(const VdbeCursor* cursor) {
  for (int index = 0; index < kMaxRequestedTreeCount; ++index) {
    if (shared_state.speculation.requested_trees[index] == cursor->pgnoRoot) return true;
  }
  return false;
}

// Reads the siblings of the cursor's leaf if `added_bytes` would make SQLite balance it.
static void LoadSiblingsForChange(BtCursor* tree, int added_bytes) {
  if (tree->eState != CURSOR_VALID || tree->iPage < 1) return;
  MemPage* const page = tree->pPage;
  if (page->nFree < 0 && ComputeFreeSpace(page) != SQLITE_OK) return;
  const int free_bytes = page->nFree - added_bytes;
  // The changes add up for as long as the page is cached. None of them is applied to it.
  if (write_count > kMaxAppliedWriteCount) page->nFree = MAX(0, free_bytes);
  if (added_bytes > 0 ? free_bytes < 0 : 3 * free_bytes > 2 * (int)tree->pBt->usableSize)
    LoadSiblings(tree->apPage[tree->iPage - 1], tree->aiIdx[tree->iPage - 1], /*is_bulk_load=*/0);
}

static int FindIndexEntry(Vdbe* machine, const Op* instruction) {
  const VdbeCursor* const cursor = GetCursor(machine, instruction);
  BtCursor* const tree = cursor->uc.pCursor;
  Mem* const key = &machine->aMem[instruction->p2];
  int order;
  if (instruction->opcode == OP_IdxInsert) return FindRecord(tree, key->z, key->n, &order);
  UnpackedRecord record = {.pKeyInfo = cursor->pKeyInfo, .aMem = key, .nField = instruction->p3};
  const int code = sqlite3BtreeIndexMoveto(tree, &record, &order);
  // The preceding entry replaces a deleted divider.
  const bool is_divider = code == SQLITE_OK && tree->eState == CURSOR_VALID && !tree->pPage->leaf;
  return is_divider ? sqlite3BtreePrevious(tree, 0) : code;
}

Op* SkipWrite(Vdbe* machine, Op* instruction) {
  // A cell's pointer and header.
  enum { kCellOverheadBytes = 6 };
  VdbeCursor* const cursor = GetCursor(machine, instruction);
  BtCursor* const tree = cursor->uc.pCursor;
  const u8 opcode = instruction->opcode;
  if (IsTreeRequested(cursor)) return instruction + 1;
  if (opcode == OP_IdxInsert || opcode == OP_IdxDelete) {
    cursor->cacheStatus = CACHE_STALE;
    const int code = FindIndexEntry(machine, instruction);
    if (code != SQLITE_OK) return RecoverInstruction(machine, instruction, code) ?: instruction + 1;
  }
  if (tree->eState != CURSOR_VALID || !tree->pPage->leaf) return instruction + 1;
  const bool is_insert = opcode == OP_Insert || opcode == OP_IdxInsert;
  int added_bytes = is_insert ? machine->aMem[instruction->p2].n + kCellOverheadBytes : 0;
  if (!is_insert || (opcode == OP_Insert && (instruction->p5 & OPFLAG_ISUPDATE)))
    added_bytes -= (int)sqlite3BtreePayloadSize(tree) + kCellOverheadBytes;
  if (!is_insert || added_bytes > 0) LoadSiblingsForChange(tree, added_bytes);
  return instruction + 1;
}

void AllocateRowPages(const VdbeCursor* cursor, const Mem* record) {
  BtShared* const file = cursor->uc.pCursor->pBt;
  const u32 size_bytes = record->n + ((record->flags & MEM_Zero) ? record->u.nZero : 0);
  if (cursor->isEphemeral || size_bytes <= file->maxLeaf) return;
  const u32 bytes_per_page = file->usableSize - sizeof(Pgno);
  const u32 overflow_bytes = size_bytes - file->minLeaf;
  const u32 local_bytes = file->minLeaf + overflow_bytes % bytes_per_page;
  const u32 overflow_count = overflow_bytes / bytes_per_page + (local_bytes > file->maxLeaf);
  const bool splits_leaf = local_bytes <= file->maxLeaf && 2 * local_bytes > bytes_per_page;
  enum { kFreePageCountOffset = 36 };
  const u32 free_count = get4byte(&file->pPage1->aData[kFreePageCountOffset]);
  Pgno page_number = 0;
  for (u32 index = 0; index < MIN(overflow_count + splits_leaf, free_count); ++index) {
    // Only the pages of the chain are allocated near each other.
    if (index == overflow_count) page_number = 0;
    if (AllocateTreePage(file, &page_number) != SQLITE_OK) return;
  }
}
