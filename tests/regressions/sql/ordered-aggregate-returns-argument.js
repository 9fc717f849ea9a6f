// `group_concat(a.x ORDER BY b.y)` returns the values of b.y if x and y have the same column index in their tables.
// CONTROL=1 swaps two columns in CREATE TABLE.
// Bug id: sql-141.
import { checkSqlCases } from "../support/sql_cases.js";

const CASES = [
  {
    name: "a join of two tables",
    statements: [
      ["CREATE TABLE stop(minute, city_id)", "CREATE TABLE stop(city_id, minute)"],
      "CREATE TABLE city(name, id)",
      "INSERT INTO city VALUES ('Oslo', 1), ('Bergen', 2)",
      "INSERT INTO stop(minute, city_id) VALUES (400, 1), (15, 2)",
      "SELECT group_concat(name ORDER BY minute) FROM stop JOIN city ON id = city_id",
    ],
    expected: [["Bergen,Oslo"]],
  },
];

await checkSqlCases(CASES);
