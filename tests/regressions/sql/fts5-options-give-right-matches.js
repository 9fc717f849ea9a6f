// With secure-delete, an UPDATE leaves a long position list in the index. LIKE finds nothing in an UNINDEXED trigram
// column. CONTROL=1 omits the option.
// Bug id: sql-148.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "secure-delete",
    statements: [
      "CREATE VIRTUAL TABLE log USING fts5(message)",
      ["INSERT INTO log(log, rank) VALUES ('secure-delete', 1)", "SELECT 1"],
      "INSERT INTO log VALUES ('retry later'), ('retry now')",
      "UPDATE log SET message = replace(hex(zeroblob(140)), '00', 'retry ') WHERE rowid = 2",
      "UPDATE log SET message = 'sent' WHERE rowid = 2",
      "SELECT rowid FROM log('retry')",
    ],
    expected: [[1]],
  },
  {
    name: "LIKE on an UNINDEXED trigram column",
    statements: [
      [
        "CREATE VIRTUAL TABLE log USING fts5(message, host UNINDEXED, tokenize = trigram)",
        "CREATE VIRTUAL TABLE log USING fts5(message, host UNINDEXED)",
      ],
      "INSERT INTO log VALUES ('started', 'eu-north-1')",
      "SELECT message FROM log WHERE host LIKE '%north%'",
    ],
    expected: [["started"]],
  },
  {
    name: "secure-delete with detail = none",
    statements: [
      "CREATE VIRTUAL TABLE log USING fts5(message, detail = none)",
      ["INSERT INTO log(log, rank) VALUES ('secure-delete', 1)", "SELECT 1"],
      "INSERT INTO log VALUES ('first retry'), ('started')",
      "UPDATE log SET message = 'last retry'",
      "SELECT rowid FROM log('retry')",
    ],
    expected: [[1], [2]],
  },
];

await checkSqlCases(CASES);
