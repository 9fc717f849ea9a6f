// Makes the JSON subtype of a value independent of the query plan. Neither an index entry nor a
// record that GROUP BY sorts stores it.

#include "guest.h"

bool ForwardsSubtype(const Expr* expression) {
  return expression->op == TK_CASE || expression->op == TK_CAST || expression->op == TK_COLLATE ||
         expression->op == TK_UPLUS;
}

void MarkSubtypeOperands(Expr* expression) {
  if (!ExprHasProperty(expression, EP_SubtArg) || !ForwardsSubtype(expression)) return;
  if (expression->op == TK_CASE) {
    const ExprList* const operands = expression->x.pList;
    for (int index = 0; operands != NULL && index < operands->nExpr; ++index) {
      if (operands->a[index].pExpr != NULL) ExprSetProperty(operands->a[index].pExpr, EP_SubtArg);
    }
  } else if (expression->pLeft != NULL) {
    ExprSetProperty(expression->pLeft, EP_SubtArg);
  }
}

static bool IsVirtualColumn(const struct AggInfo_col* column) {
  return column->pTab != NULL && column->iColumn >= 0 &&
         (column->pTab->aCol[column->iColumn].colFlags & COLFLAG_VIRTUAL) != 0;
}

void PropagateSubtypeUse(AggInfo* aggregate, int column_index, const Expr* reference) {
  const struct AggInfo_col* const column = &aggregate->aCol[column_index];
  if (!ExprHasProperty(reference, EP_SubtArg) || !IsVirtualColumn(column)) return;
  ExprSetProperty(column->pCExpr, EP_SubtArg);
  if (aggregate->pGroupBy != NULL && column->iSorterColumn < aggregate->pGroupBy->nExpr)
    ExprSetProperty(aggregate->pGroupBy->a[column->iSorterColumn].pExpr, EP_SubtArg);
}

int CountSubtypeFields(const AggInfo* aggregate, int column_count) {
  int field_count = 0;
  for (int index = 0; index < column_count; ++index)
    field_count += IsVirtualColumn(&aggregate->aCol[index]);
  return field_count;
}

void CodeSubtypeFields(Vdbe* machine, const AggInfo* aggregate, int first_register) {
  int target = first_register + (int)aggregate->nSortingColumn;
  for (int index = 0; index < aggregate->nColumn; ++index) {
    const struct AggInfo_col* const column = &aggregate->aCol[index];
    if (IsVirtualColumn(column))
      sqlite3VdbeAddOp2(machine, OP_GetSubtype, first_register + column->iSorterColumn, target++);
  }
}

void CodeSubtypeRestore(Parse* parser, const AggInfo* aggregate, int column_index, int target) {
  if (!IsVirtualColumn(&aggregate->aCol[column_index])) return;
  const int field_index =
      (int)aggregate->nSortingColumn + CountSubtypeFields(aggregate, column_index);
  const int subtype = ++parser->nMem;
  sqlite3VdbeAddOp3(parser->pVdbe, OP_Column, aggregate->sortingIdxPTab, field_index, subtype);
  sqlite3VdbeAddOp2(parser->pVdbe, OP_SetSubtype, subtype, target);
}
