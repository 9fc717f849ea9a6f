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

# A statement that is compiled again can depend on more of its arguments than before.
s/^  pB->expmask = pA->expmask;/  pB->expmask |= pA->expmask;/

# The statements that load the schema or connect a virtual table must not end defer_foreign_keys.
s/^          (db->flags &= ~\(u64\)SQLITE_DeferFKs;)/if (!db->pParse \&\& !db->init.busy) \1/

# Other connections load the statistics only with the schema, so ANALYZE changes its cookie.
s/^    sqlite3VdbeAddOp1\(v, OP_LoadAnalysis, iDb\);/sqlite3ChangeCookie(pParse, iDb); &/

# After case_sensitive_like = OFF, an index may use LIKE again.
/^SQLITE_PRIVATE void sqlite3RegisterLikeFunctions\(.*\{$/,/^}/ s/^    pDef->funcFlags \|= flags;/& if (!caseSensitive) pDef->funcFlags |= SQLITE_FUNC_CONSTANT;/

# PRAGMA optimize and module_list would depend on the connection's earlier statements.
s/^        \}else if\( opMask & 0x10000 \)\{/} else if (true \/* every table *\/) {/
s/^      sqlite3VdbeMultiLoad\(v, 1, "s", pMod->zName\);/if (sqlite3_strnicmp(pMod->zName, "pragma_", 7) \&\& sqlite3_strnicmp(pMod->zName, "json", 4)) &/

# Unlike PRAGMA query_only, this expires no statement.
/^  if\( pOp->p2 && \(db->flags & \(SQLITE_QueryOnly/ i\
  if (pOp->p2 && shared_state.rejects_writes) { rc = SQLITE_READONLY; goto abort_due_to_error; }

# The file header keeps kFunctionRevision, and the query planner ignores stale indexes.
s/^  put32bits\(\(\(char\*\)pPg->pData\)\+96, SQLITE_VERSION_NUMBER/if (!(((u8*)pPg->pData)[kFunctionRevisionOffset] \& kHasUnbuiltUniqueIndex)) & | (u32)((u8*)pPg->pData)[kFunctionRevisionOffset] << 24/
s/^  memset\(&data\[24\], 0, 100-24\);/& WriteFunctionRevision(data);/
/^static int lockBtree\(.*\{$/,/^}/ s/^  pBt->nPage = nPage;/& LoadFunctionRevision(pBt, pBt->pPage1);/
/^static void btreeSetNPage\(.*\{$/,/^}/ s/^  pBt->nPage = nPage;/& LoadFunctionRevision(pBt, pPage1);/
s/^  rc = sqlite3BtreeCreateTable\(pDb->pBt, &pgno, pOp->p3\);/& if (rc == SQLITE_OK) rc = AdoptFunctionRevision();/
s/^    if\( pProbe->bNoQuery /&|| (IsStaleIndex(pProbe) \&\& !IsStoredTable(pProbe))/
s/^    rc = whereLoopAddBtreeIndex\(pBuilder, pSrc, pProbe, 0\);/if (!IsStoredTable(pProbe) || !IsStaleIndex(pProbe)) & \/* stale lookup *\//
s/^      \}else if\( \(pIndex = pLoop->u.btree.pIndex\)==0 /&|| IsStaleIndex(pIndex) \/* stale order *\/ /
s/^            if\( pIdx->bUnordered==0$/& \&\& !IsStaleIndex(pIdx)/
s/^          if\( pIdx->pPartIdxWhere!=0 \) continue;/& if (IsStaleIndex(pIdx)) continue; \/* stale IN *\//
s/^    if\( pIdx->pPartIdxWhere \) continue;/& if (IsStaleIndex(pIdx)) continue; \/* stale DISTINCT *\//
s/^       \|\| pIdx->pPartIdxWhere!=0$/& || IsStaleIndex(pIdx)/
/^  pFrom->u2.pIBIndex = pIdx;/ i\
  if (IsStaleIndex(pIdx)) { sqlite3DbFree(pParse->db, zIndexedBy); pFrom->u1.zIndexedBy = 0; pFrom->fg.isIndexedBy = 0; return SQLITE_OK; }

# With duplicate keys, only all its columns identify an entry of a unique index.
/^static void sqlite3RefillIndex\(.*\{$/,/^}/ s/^  if\( IsUniqueIndex\(pIndex\)/& \&\& !(shared_state.permits_duplicate_keys \&\& MayHaveDuplicateKeys(pIndex))/
s/^  if\( pIdx->uniqNotNull/& \&\& !MayHaveDuplicateKeys(pIdx) \/* KeyInfo *\//
s/^( {8}pIdx->uniqNotNull)( \?)/\1 \&\& !MayHaveDuplicateKeys(pIdx) \/* IdxDelete *\/\2/
s/^ {25}pIdx->uniqNotNull/& \&\& !MayHaveDuplicateKeys(pIdx) \/* IdxInsert *\//
s/^  nCol = \(prefixOnly && pIdx->uniqNotNull/& \&\& !MayHaveDuplicateKeys(pIdx) \/* IndexKey *\//

# The key of a stale WITHOUT ROWID table may not identify a row, so only a plain scan is safe. RIGHT
# JOIN searches for each row by that key, and an automatic index merges rows with equal keys.
s/^        sqlite3VdbeAddOp2\(v, OP_OpenEphemeral, pRJ->iMatch, pPk/RequireValidIndex(pParse, pPk); \/* stale RIGHT JOIN *\/ &/
s/^   && !pSrc->fg.isRecursive  /& \&\& (HasRowid(pTab) || !IsStaleIndex(sqlite3PrimaryKeyIndex(pTab))) \/* stale automatic index *\//

# A stale index may lack the entry of a deleted row. SQLite would scan it and report corruption.
/^    rc = sqlite3VdbeFindIndexKey\(pCrsr, pOp->p4.pIdx, &r, &res, 0\);/ i\
    if (IsStaleIndex(pOp->p4.pIdx)) { pC->cacheStatus = CACHE_STALE; pC->seekResult = 0; break; }

# These read an index without the query planner.
s/^    onError = pIdx->onError;/& if (onError != OE_None) RequireValidIndex(pParse, pIdx); \/* stale uniqueness *\//
s/^      \*piDataCur = iIdxCur;/& if (op == OP_OpenWrite) RequireValidIndex(pParse, pIdx); \/* stale row *\//
s/^      sqlite3VdbeAddOp4Int\(v, OP_Found, iCur, iOk,/RequireValidIndex(pParse, pIdx); \/* stale parent *\/ &/
s/^ {10}sqlite3VdbeAddOp4Int\(v, OP_Found, i, addrOk,/RequireValidIndex(pParse, pIdx); \/* stale foreign_key_check *\/ &/
/^    if\( pSrcIdx->tnum==pDestIdx->tnum / i\
    if (!PrepareIndexCopy(pParse, pSrcIdx)) return 0;
s/^  zTabName = pTab->zName;/PrepareTableRename(pParse, pTab); &/

# SQLITE_LIKE_DOESNT_MATCH_BLOBS, decided at run time. A search for a prefix also finds BLOBs, so it
# then does not replace the call.
s/^    if\( isComplete \)\{/    if (isComplete \&\& shared_state.like_matches_blobs) {/
/^static void likeFunc\($/,/^}/ s/^#ifdef SQLITE_LIKE_DOESNT_MATCH_BLOBS/#if 1\nif (!shared_state.like_matches_blobs)/

/^  case PragTyp_INTEGRITY_CHECK: \{/ a\
    if (shared_state.compares_indexes && zRight) { CodeIndexComparison(pParse, zRight); break; }
s/^  sqlite3GenerateIndexKey\(pParse,pIndex,iTab,regRecord,/CodeFunctionCacheReset(pParse, pIndex); &/

# The registers of a write have a JSON subtype, an encoding and a numeric form that its row loses.
s/^ {8}(sqlite3ExprCodeCopy\(pParse, pIdx->aColExpr->a\[i\].pExpr, regIdx\+i\));/WITH_STORED_VALUES(true, \1);/
/^      sqlite3ExprIfFalseDup\(pParse, pIdx->pPartIdxWhere, addrUniqueOk,$/{
  N
  s/^ *(.*);$/WITH_STORED_VALUES(true, \1);/
}
s/^  (sqlite3ExprCodeCopy\(pParse, sqlite3ColumnExpr\(pTab,pCol\), regOut\));/WITH_STORED_VALUES(pCol->colFlags \& COLFLAG_VIRTUAL, \1);/
/^          iSrc = sqlite3TableColumnToStorage\(pTab, iCol\) - pParse->iSelfTab;/ a\
          if (codes_stored_values && !(pCol->colFlags & (COLFLAG_VIRTUAL | COLFLAG_NOTAVAIL))) return CodeStoredValue(pParse, pCol, iSrc, target);
/^case OP_ClrSubtype:/,/^}/ s/^  break;/if (pOp->p2) ConvertToStoredValue(pIn1, pOp->p2); &/
# A column that a row lacks has the value that it would have after an UPDATE has stored it.
s/^      sqlite3VdbeAppendP4\(v, pValue, P4_MEM\);/ConvertToStoredValue(pValue, pCol->affinity); &/
# An index entry has no subtype, and can have another numeric type than its expression.
s/^    if\( sqlite3ExprIsConstant\(0,pExpr\) \) continue;/& if (!StoresExpressionValue(pIdx, i)) continue;/
/^static int exprNodeCanReturnSubtype\(/,/^}/ s/^  if\( pExpr->op!=TK_FUNCTION \)/if ((pExpr->op == TK_COLUMN || pExpr->op == TK_AGG_COLUMN) \&\& pExpr->iColumn >= 0 \&\& pExpr->y.pTab \&\& (pExpr->y.pTab->aCol[pExpr->iColumn].colFlags \& COLFLAG_VIRTUAL)) pWalker->eCode = 1; \/* virtual subtype *\/ if (ForwardsSubtype(pExpr)) return WRC_Continue; &/
/^static int resolveExprStep\(.*\{$/ a\
  MarkSubtypeOperands(pExpr);
s/^      if\( pParse->pIdxEpr==0 \) break;/& if (NEEDS_SUBTYPE(pParse, pExpr)) break;/
/^static Expr \*substExpr\($/,/^}/ s/ExprClearProperty\(pNew, EP_Collate\);/& if (pNew->op == TK_COLUMN) pNew->flags |= pExpr->flags \& EP_SubtArg; \/* view subtype *\//
/^expr_code_doover:/ a\
  if (pExpr && pParse->pIdxEpr && NEEDS_SUBTYPE(pParse, pExpr)) {\
    IndexedExpr* const indexed_expressions = pParse->pIdxEpr;\
    pParse->pIdxEpr = 0;\
    inReg = sqlite3ExprCodeTarget(pParse, pExpr, target);\
    pParse->pIdxEpr = indexed_expressions;\
    return inReg;\
  }

# An ordered aggregate reuses its only sort key as its only argument if they are equal.
s/^ {10}resolveSetExprSubtypeArg\(pList\);/& if (n == 1 \&\& pExpr->pLeft \&\& pExpr->pLeft->x.pList \&\& pExpr->pLeft->x.pList->nExpr == 1) resolveSetExprSubtypeArg(pExpr->pLeft->x.pList);/
# Equal aggregate calls are computed once.
s/^          if\( sqlite3ExprCompare\(0, pItem->pFExpr, pExpr, -1\)==0/& \&\& !NEEDS_OWN_ARGUMENT(pParse, pExpr, pItem->pFExpr)/

# A REAL that is not read from a record must keep its type when it is sorted or stored.
/^case OP_RealAffinity:/,/^}/ s/\(MEM_Int\|MEM_IntReal\)/(pOp->p2 ? MEM_IntReal : &)/
s/^ {31}pExpr->op2\);/& CodeVirtualRealConversion(pParse, pExpr, iReg);/
/^      if\( iCol>=0 && pTab->aCol\[iCol\].affinity==SQLITE_AFF_REAL \)\{/ i\
      CodeVirtualRealConversion(pParse, pExpr, target);
s/^ {24}\(const char\*\)&p->aff, 1\);/& if (p->aff == SQLITE_AFF_REAL) CodeRealConversion(pParse, ret);/
/^  \/\* excluded\.\* columns of type REAL/,/^  }/ s/^    \}$/& else if (pTab->aCol[i].colFlags \& COLFLAG_VIRTUAL) CodeRealConversion(pParse, pTop->regData + sqlite3TableColumnToStorage(pTab, i));/

# An UPDATE computes every STORED column again, and can get another value from unassigned inputs.
s/^        if\( indexColumnIsBeingUpdated\(pIdx, i, aXRef, chngRowid\)/& || (i == 0 \&\& DependsOnStoredColumn(pIdx))/
# Such a value must not replace another row.
/^    addrConflictCk =$/ i\
    if (onError == OE_Replace && aiChng && !pkChng && IsKeyOnlyRecomputed(pIdx, aiChng)) onError = OE_Abort;

# ALTER TABLE must not change what an identifier in an index means.
/^  \/\* Modify the CREATE TABLE statement\. \*\// i\
  CheckNewColumnName(pParse, pTab, pCol->zCnName, false);
s/^  if\( !zNew \) goto exit_rename_column;/& CheckNewColumnName(pParse, pTab, zNew, true);/
/^  \/\* Do not allow the number of columns to go to zero \*\// i\
  if (!CheckDroppedColumn(pParse, pTab, iCol)) goto exit_drop_column;

# An aggregate needs the operands of an indexed expression in a subquery or an outer join.
/^static int analyzeAggregate\(/,/^}/ s/^      if\( pIEpr==0 \) break;/& if (pWalker->walkerDepth > 0 || pIEpr->bMaybeNullRow) break;/
# The entry of a virtual column replaces its expression only if both have the same affinity.
/^static int analyzeAggregate\(/,/^}/ s/pIEpr->pExpr, iDataCur\)==0/& \&\& pIEpr->aff == MIN(MAX(sqlite3ExprAffinity(pExpr), SQLITE_AFF_BLOB), SQLITE_AFF_NUMERIC)/

# A virtual column keeps its subtype whether GROUP BY sorts the rows or reads them in order.
/^fix_up_expr:/ a\
  PropagateSubtypeUse(pAggInfo, k, pExpr);
s/^( {44}0, pAggInfo->nColumn)\);/\1 + CountSubtypeFields(pAggInfo, pAggInfo->nColumn));/
/^        groupBySort = 1;/,/^        pAggInfo->useSortingIdx = 1;/ {
  s/regBase = sqlite3GetTempRange/nCol += CountSubtypeFields(pAggInfo, pAggInfo->nColumn); &/
  s/regRecord = sqlite3GetTempReg/CodeSubtypeFields(v, pAggInfo, regBase); &/
}
s/^ {30}pCol->iSorterColumn, target\);/& CodeSubtypeRestore(pParse, pAggInfo, pExpr->iAgg, target);/

# A temporary virtual table can read the main database. Loading the schema does not count.
/^case OP_Transaction: \{/ a\
  if (p != running_statement && pOp->p1 == 0 && !db->init.busy) has_nested_main_access = true;
# A view of the main database can produce rows without opening a table.
s/^  bft haveEqpOps:1;/& bft expands_main_view:1;/
/^SQLITE_API int sqlite3_stmt_readonly\(sqlite3_stmt \*pStmt\)\{/ i\
bool ExpandsMainView(const Vdbe* machine) { return machine->expands_main_view; }
/^ {10}sqlite3SrcItemAttachSubquery\(pParse, pFrom, pTab->u.view.pSelect, 1\);/ a\
          if (pTab->pSchema == db->aDb[0].pSchema && sqlite3ParseToplevel(pParse)->pVdbe) sqlite3ParseToplevel(pParse)->pVdbe->expands_main_view = true;

# At a savepoint, FTS3 and FTS4 write their buffered terms with an INSERT of their own.
/^static int fts3SavepointMethod\(/,/^}/ s/rc = sqlite3_exec\(.*;/const i64 saved_rowid = pTab->db->lastRowid; & pTab->db->lastRowid = saved_rowid;/
# The writes of a module at a savepoint must not set changes() either.
s/rc = xMethod\(pVTab->pVtab, iSavepoint\);/const i64 saved_change_count = db->nChange; & db->nChange = saved_change_count;/

# Some modules ignore the failure of a nested statement. The write is then rolled back at its end,
# also if that is OR FAIL, which would keep its changes.
/^  if\( p->pFrame && pOp->p1==SQLITE_OK \)\{/ i\
  if ((pOp->p1 == SQLITE_OK ? !p->pFrame : pOp->p2 == OE_Fail) && IsWriteOverLimit(p)) { rc = SQLITE_INTERRUPT; goto abort_due_to_error; }
/^    if\( \(rc&0xff\)==SQLITE_CONSTRAINT && pOp->p4.pVtab->bConstraint / i\
    if ((rc & 0xff) == SQLITE_CONSTRAINT && pOp->p5 == OE_Fail && IsWriteOverLimit(p)) rc = SQLITE_INTERRUPT;
# An R*Tree with auxiliary columns would be connected without its statements.
s/^  if\( pRtree->nAux && rc!=SQLITE_NOMEM \)/  if( pRtree->nAux \&\& rc==SQLITE_OK )/

# A full-text index with external content, or with none, does not own the table NAME_content.
s/^  return pMod->pModule->xShadowName\(zName\+nName\+1\)/& \&\& !IsUnusedShadowName(pTab, zName+nName+1)/
s/^     && pMod->pModule->xShadowName\(pOther->zName\+nName\+1\)/& \&\& !IsUnusedShadowName(pTab, pOther->zName+nName+1)/

# Columns that are equal under one collation can differ under that of an index.
s/^           && pScan->nEquiv<ArraySize\(pScan->aiCur\)/& \&\& IMPLIES_EQUALITY(sqlite3ExprCompareCollSeq(pWC->pWInfo->pParse, pTerm->pExpr), pScan->zCollName ? pScan->zCollName : pWC->pWInfo->order_collation)/
# The search that proves an ORDER BY term constant has no index, and uses the term's collation.
s/^  WhereClause sWC; +\/\* Decomposition/  const char *order_collation;\n&/
/^      pTerm = sqlite3WhereFindTerm\(&pWInfo->sWC, iCur, pOBExpr->iColumn,$/{
  N
  s/.*;$/      pWInfo->order_collation = sqlite3ExprNNCollSeq(pWInfo->pParse, pOrderBy->a[i].pExpr)->zName;\n&\n      pWInfo->order_collation = 0;/
}
# An OR of equalities becomes an IN, which compares with the collation of its left operand.
s/^(          if\( )(affRight!=0 && affRight!=affLeft)/\1(\2) || !PRESERVES_COLLATION(pParse, pOrTerm->pExpr, pLeft)/
# The first elements of two row values decide which index their comparison can search.
s/^ {16}pColl = sqlite3ExprCompareCollSeq\(pParse, pX\);/& if( sqlite3ExprIsVector(pX->pLeft) \&\& !USES_COLLATION(pParse, GET_FIRST_COMPARISON(pX), pScan->zCollName) ) continue;/
# The result column of a subquery can decide the collation of IN.
s/^(    CollSeq \*pRet = )(sqlite3ExprCompareCollSeq\(pParse, pX\);)/\1ExprUseXSelect(pX) ? sqlite3BinaryCompareCollSeq(pParse, pX->pLeft, pX->x.pSelect->pEList->a[0].pExpr) \/* IN collation *\/ : \2/

# SQLite omits the statement journal unless it expects an error, but does not expect every error.
# Nested statements are exempt, because their journal would flush a full-text index recursively.
# A new bit must follow those of SQLite, because the other files of the guest use the unchanged struct.
s/^  bft haveEqpOps:1;/& bft has_multiple_writes:1;/
s/^  p->usesStmtJournal = /  p->has_multiple_writes |= pParse->isMultiWrite; &/
s/^ {8}nConflictCk = sqlite3VdbeCurrentAddr/sqlite3ParseToplevel(pParse)->pVdbe->has_multiple_writes = true; &/
s/^    if\( p->usesStmtJournal$/    if ((p->usesStmtJournal || (p->has_multiple_writes \&\& p == running_statement))/

# A commit without changes writes nothing, so the dirty pages of a temporary file stay dirty.
s/pagerFlushOnCommit\(pPager, bCommit/& \&\& pPager->eState >= PAGER_WRITER_CACHEMOD/

# With a last argument of 0, a column of cursor 0 would equal that column of every table.
s/^( {31}pExpr->x.pList->a\[0\].pExpr),0\)==0$/\1, -1 \/* sort key *\/)==0/
# The order of a subquery can have another direction or collation, or be omitted later.
s/OptimizationEnabled\(db, SQLITE_OrderBySubq\)/IsSubqueryOrderReliable(pWInfo->pTabList, pWInfo->wctrlFlags)/
# The subqueries of a trigger have positive ids from the schema. Those of its views need others.
s/^  sSubParse.pTriggerTab = pTab;/& sSubParse.nSelect = INT32_MIN;/
# A seek-scan needs its keys in index order. Terms of an OR and row values can have another.
s/pNew->wsFlags \|= WHERE_IN_SEEKSCAN;/\/* no seek-scan *\//
# A NULL in a row value skips the conversion of the key prefix, which the early exit of IN compares.
/^ {14}sqlite3VdbeJumpHere\(v, pIn->addrInTop\+1\);/ a\
              for (int field_index = 1; j + field_index <= pLevel->u.in.nIn && pIn[field_index].eEndLoopOp == OP_Noop; ++field_index)\
                sqlite3VdbeJumpHere(v, pIn[field_index].addrInTop + 1);
# The NULL row of an outer join must not resume an IN loop that an earlier row has left unfinished.
/^      addr = sqlite3VdbeAddOp1\(v, OP_IfPos, pLevel->iLeftJoin\);/ a\
      for (int loop_index = 0; (ws & WHERE_IN_ABLE) && loop_index < pLevel->u.in.nIn; ++loop_index) {\
        const struct InLoop* const in_loop = &pLevel->u.in.aInLoop[loop_index];\
        if (in_loop->eEndLoopOp == OP_Noop || in_loop->nPrefix == 0) continue;\
        sqlite3VdbeAddOp2(v, OP_IfNotOpen, in_loop->iCur, sqlite3VdbeCurrentAddr(v) + 2);\
        sqlite3VdbeAddOp1(v, OP_NullRow, in_loop->iCur);\
      }
# The plan of a DISTINCT aggregate may skip duplicates, although FILTER rejects the first of them.
s/pAggInfo->aFunc\[0\].iDistinct>=0/& \&\& !ExprHasProperty(pAggInfo->aFunc[0].pFExpr, EP_WinFunc)/
# A self-join checks only the last SELECT of a compound view for omitted columns.
s/^      pX->selFlags \|= SF_PushDown;/& pSub->selFlags |= SF_PushDown;/

# FTS5 ignores a rowid that is not an INTEGER, and clients send whole numbers as REALs.
/^        bSeenEq = 1;/,/^      }/ s/omit = 1;/omit = 0; \/* rowid check *\//
/^static i64 fts5GetRowidLimit\(/,/^}/ s/eType==SQLITE_INTEGER/& || (eType == SQLITE_FLOAT \&\& sqlite3IntFloatCompare(sqlite3_value_int64(pVal), sqlite3_value_double(pVal)) == 0)/
# The trigram index lacks UNINDEXED columns.
s/iCol<nCol && fts5UsePatternMatch\(pConfig, p\)/& \&\& !pConfig->abUnindexed[iCol]/
# The flag of a deletion is in the last byte of a varint, but secure-delete tests the first.
/^static void fts5FlushOneHash\(/,/^}/ s/\(pDoclist\[iOff\] & 0x01\)/({ int list_bytes, is_deletion; fts5GetPoslistSize(\&pDoclist[iOff], \&list_bytes, \&is_deletion); is_deletion; })/
# With detail=none, it would also drop a term's rows after a replaced one.
/^static void fts5FlushOneHash\(/,/^}/ s/^ {20}nDoclist = 0;/\/* remaining rows *\//

# REPLACE of a rowid deletes index entries, so it follows all other checks, also in an upsert.
s/^      if\( pUpsertClause!=pUpsert/& \&\& (onError != OE_Replace || overrideError == OE_Replace)/
s/^    if\( pUpsert && pUpsertClause!=pUpsert/& \&\& upsertIpkDelay/
# An upsert does not conflict with that row, except in the target of one of its clauses.
/^    \/\* Generate code to handle collisions \*\// i\
    if (ipkTop && pUpsert && !pUpsertClause && onError != OE_Replace) CodeReplacedRowExemption(pParse, iThisCur, regNewData, addrUniqueOk);
# The triggers and actions of its deletion can write a key that was already checked.
/^    sqlite3VdbeAddOp2\(v, OP_IfNot, regTrigCnt, lblRecheckOk\);/ a\
    if (ipkTop && !isUpdate) CodeUniquenessRecheck(pParse, pTab, iIdxCur, aRegIdx);
# INSERT ... SELECT * copies records without decoding or checking them.
/^  if\( pDest->iPKey!=pSrc->iPKey \)\{/ i\
  if (!CanCopyRecords(pSrc, pDest)) return 0;
# SQLite omits the parent lookup after it has compiled a SET NULL action, not only inside it.
s/ && !isSetNullAction\(pParse, pFKey\)/ \/* parent lookup *\//
# Only a statement journal undoes the deferred violation of a row that an immediate key refuses.
/^    sqlite3HaltConstraint\(pParse, SQLITE_CONSTRAINT_FOREIGNKEY,$/ i\
    for (const FKey* other_key = pFKey->pFrom->u.tab.pFKey; other_key != pFKey; other_key = other_key->pNextFrom)\
      v->has_multiple_writes |= other_key->isDeferred;
# NULL satisfies a CHECK constraint, also when ALTER TABLE adds it.
s/(FROM %Q.%Q WHERE )(\(%\.\*s\)) IS NOT TRUE"/\1NOT \2"/
# The deletion of a conflicting row can change the row that an UPDATE is about to write.
s/^    \/\* Do constraint checks\. \*\//    const int row_snapshot = CodeRowSnapshot(pParse, pTab, iDataCur, onError);/
s/^    \/\* Do FK constraint checks\. \*\//    if (bReplace) CodeRowSnapshotCheck(pParse, pTab, iDataCur, row_snapshot, aXRef);/
# The affinity of the parent key also applies if a row references itself.
/^        int iJump = sqlite3VdbeCurrentAddr\(v\) \+ nCol \+ 1;/ i\
        sqlite3VdbeAddOp4(v, OP_Affinity, regTemp, nCol, 0, sqlite3IndexAffinityStr(pParse->db, pIdx), nCol); /* self-reference */
s/OP_Ne, iChild, iJump, iParent/OP_Ne, regTemp + i, iJump, iParent/
# It also applies in the searches that count the children of a row and run its actions.
/^static void fkScanChildren\($/,/^}/ s/^    pWhere = sqlite3ExprAnd\(pParse, pWhere, pEq\);/pEq = ApplyParentAffinity(pParse, pEq, pIdx, i, pFKey->pFrom->aCol + iCol, false); &/
/^static Trigger \*fkActionTrigger\($/,/^}/ s/^      pWhere = sqlite3ExprAnd\(pParse, pWhere, pEq\);/pEq = ApplyParentAffinity(pParse, pEq, pIdx, i, pFKey->pFrom->aCol + iFromCol, true); &/
/^SQLITE_PRIVATE int sqlite3ExprCodeTarget\(.*\{$/,/^}/ s/^    case TK_CAST: \{/& if (pExpr->op2) return CodeKeyOperation(pParse, pExpr, target);/
