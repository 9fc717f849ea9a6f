// Runs the transactions on cells one at a time, in their commit order.

import type { CellStep, CellTransaction, HistoryEvent } from "../history.js";
import type { ReportViolation } from "./checker.js";
import { groupByKeys } from "./timeline.js";

type Cells = ReadonlyMap<number, number>;

/** Returns the state after `steps`, and whether each read has its recorded result. */
function applySteps(initial: Cells, steps: CellStep[]): { cells: Cells; isEquivalent: boolean } {
  const cells = new Map(initial);
  let isEquivalent = true;
  for (const step of steps) {
    if (step.kind === "put") {
      cells.set(step.key, step.value);
    } else if (step.kind === "delete") {
      cells.delete(step.key);
    } else {
      const rows = [...cells].filter(([key]) => key >= step.key && key <= step.lastKey);
      const sum = rows.reduce((total, [, value]) => total + value, 0);
      isEquivalent &&= rows.length === step.count && sum === step.sum;
    }
  }
  return { cells, isEquivalent };
}

function checkDatabase(
  transactions: CellTransaction[],
  committedIds: number[],
  reportViolation: ReportViolation,
): void {
  const uncommitted = new Map(transactions.map((transaction) => [transaction.id, transaction]));
  let state: Cells = new Map();
  const states = [state];
  for (const id of committedIds) {
    const transaction = uncommitted.get(id);
    uncommitted.delete(id);
    if (!transaction) {
      reportViolation("at-most-once", `transaction ${id} is unknown or has committed twice`);
      continue;
    }
    if (transaction.outcome === "rolled back" || transaction.outcome === "conflict")
      reportViolation("no-effect", "a failed transaction took effect", transaction);
    const { cells, isEquivalent } = applySteps(state, transaction.steps);
    if (!isEquivalent)
      reportViolation("serializability", "a commit follows a read of another state", transaction);
    states.push((state = cells));
  }
  for (const transaction of uncommitted.values()) {
    if (transaction.outcome === "committed") {
      reportViolation("durability", "an acknowledged transaction is lost", transaction);
    } else if (!states.some((cells) => applySteps(cells, transaction.steps).isEquivalent)) {
      reportViolation("prefix", "a transaction has read no committed state", transaction);
    }
  }
}

export function checkTransactions(events: HistoryEvent[], reportViolation: ReportViolation): void {
  const transactions = events.filter((event) => event.type === "transaction");
  const orders = events.filter((event) => event.type === "commit-order");
  for (const [database, group] of groupByKeys(transactions, ({ database }) => [database])) {
    const order = orders.find((event) => event.database === database);
    if (order) checkDatabase(group, order.ids, reportViolation);
    else reportViolation("progress", `database ${database} has no commit order`);
  }
}
