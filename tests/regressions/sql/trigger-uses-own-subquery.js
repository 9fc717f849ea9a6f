// In a trigger, an IN subquery reuses the result of another IN subquery of a view. CONTROL=1 omits the trigger's WHEN
// clause.
// Bug id: sql-144.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "a trigger that reads a view with IN",
    statements: [
      "CREATE TABLE member(id, country)",
      "CREATE TABLE market(code)",
      "CREATE TABLE consent(member_id)",
      "CREATE TABLE campaign(title)",
      "CREATE TABLE outbox(member_id)",
      "INSERT INTO member VALUES (501, 'no'), (502, 'no'), (503, 'se')",
      "INSERT INTO market VALUES ('no')",
      "INSERT INTO consent VALUES (502), (503)",
      "CREATE VIEW reachable AS SELECT id FROM member WHERE country IN (SELECT code FROM market)",
      [
        "CREATE TRIGGER notify AFTER INSERT ON campaign WHEN (SELECT count(*) FROM market) BEGIN INSERT INTO outbox SELECT id FROM reachable WHERE id IN (SELECT member_id FROM consent); END",
        "CREATE TRIGGER notify AFTER INSERT ON campaign BEGIN INSERT INTO outbox SELECT id FROM reachable WHERE id IN (SELECT member_id FROM consent); END",
      ],
      "INSERT INTO campaign VALUES ('spring')",
      "SELECT * FROM outbox",
    ],
    expected: [[502]],
  },
];

await checkSqlCases(CASES);
