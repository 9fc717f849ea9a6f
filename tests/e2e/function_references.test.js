// Compares REGEXP with JavaScript's RegExp, generate_series with a table of its rows, and the other
// added functions with the libsql package, on values of every type. SEED selects other inputs.
import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { createClient } from "@libsql/client";

import { createDatabase, getDatabaseUrl, selectColumn, selectValue } from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { Generator } from "./support/generator.js";

const CHARACTERS = [..."abABZ_09 \n-+].^é€😀"];
const NAMED_CLASSES = ["\\d", "\\s", "\\w", "\\D", "\\S", "\\W"];
const QUANTIFIERS = "* + ? {2} {0} {0,} {2,} {0,2} {1,3} *? +? ?? {1,2}?".split(" ");
const MIN_INTEGER = "(-9223372036854775807 - 1)";
const MAX_INTEGER = "9223372036854775807";
const LITERALS = [
  ..."NULL 0 1 3 -2 7 3.0 2.5 -0.5 1e300 -1e999 '3' '2.5' '2b' 'a' '' x'' x'33'".split(" "),
  ...[MIN_INTEGER, MAX_INTEGER, "-9223372036854775808.0", "9223372036854775808.0"],
];

function drawCharacter(generator, character = generator.drawItem(CHARACTERS)) {
  const code = character.codePointAt(0);
  if (code < 0x100 && generator.drawInteger(4) === 0)
    return `\\x${code.toString(16).padStart(2, "0")}`;
  if (code < 0x10000 && ("-+].^".includes(character) || generator.drawInteger(8) === 0))
    return `\\u${code.toString(16).padStart(4, "0")}`;
  return character;
}

function drawClass(generator) {
  const drawRange = () =>
    [1, 2]
      .map(() => generator.drawItem(CHARACTERS))
      .sort((left, right) => left.codePointAt(0) - right.codePointAt(0))
      .map((character) => drawCharacter(generator, character))
      .join("-");
  const members = Array.from({ length: 1 + generator.drawInteger(3) }, () =>
    generator.drawItem([
      drawCharacter(generator),
      drawRange(),
      generator.drawItem([...NAMED_CLASSES, "+", "."]),
    ]),
  );
  return `[${generator.drawItem(["", "", "^"])}${members.join("")}${generator.drawItem(["", "-"])}]`;
}

function drawPattern(generator, depth) {
  function drawTerm() {
    const kind = generator.drawInteger(depth > 0 ? 10 : 8);
    if (kind === 0) return generator.drawItem(["^", "$", "\\b"]);
    let atom;
    if (kind === 1) atom = generator.drawItem([".", ...NAMED_CLASSES]);
    else if (kind < 5) atom = drawCharacter(generator);
    else if (kind < 8) atom = drawClass(generator);
    else atom = `(${drawPattern(generator, depth - 1)})`;
    return atom + generator.drawItem(["", generator.drawItem(QUANTIFIERS)]);
  }
  const drawSequence = () => Array.from({ length: generator.drawInteger(4) }, drawTerm).join("");
  return Array.from({ length: generator.drawItem([1, 1, 2, 3]) }, drawSequence).join("|");
}

test("added functions", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us");
  await createDatabase(nodes[0], "app");
  const client = createClient({ url: getDatabaseUrl(nodes[0], "app", "ws"), intMode: "bigint" });
  context.after(() => client.close());

  await context.test("REGEXP matches as RegExp does", async () => {
    const generator = new Generator();
    const cases = [];
    for (let index = 0; index < 3000; ++index) {
      const body = drawPattern(generator, 2);
      const pattern = generator.drawItem([`(${body})`, `^(${body})$`, body.replace(/^\^+/, "")]);
      const ignoresCase = index % 2;
      const reference = new RegExp(pattern, ignoresCase ? "isu" : "su");
      for (let count = 0; count < 10; ++count) {
        const text = generator.drawText(CHARACTERS, 4);
        cases.push([pattern, text, ignoresCase, Number(reference.test(text))]);
      }
    }
    const matchCount = cases.filter((testCase) => testCase[3]).length;
    assert.ok(matchCount > cases.length / 4 && matchCount < (cases.length * 3) / 4);
    const differences = await selectColumn(client, {
      sql: `SELECT value FROM json_each(?) WHERE value ->> 3 IS NOT
            iif(value ->> 2, regexpi(value ->> 0, value ->> 1), regexp(value ->> 0, value ->> 1))`,
      args: [JSON.stringify(cases)],
    });
    assert.deepEqual(differences.slice(0, 10), []);
  });

  await context.test("a second quantifier of REGEXP repeats the quantified term", async () => {
    const cases = [];
    for (const atom of ["a", "(ab?)", "(a|b)"]) {
      for (const first of QUANTIFIERS) {
        // A "?" would make the first one lazy.
        for (const second of QUANTIFIERS.filter((quantifier) => !quantifier.startsWith("?"))) {
          const reference = new RegExp(`^(${atom}${first})${second}$`);
          for (const text of ["", "a", "b", "aa", "ab", "aaa", "aaba", "aaaaa", "aaaaaaaaaa"])
            cases.push([`^${atom}${first}${second}$`, text, Number(reference.test(text))]);
        }
      }
    }
    const differences = await selectColumn(client, {
      sql: "SELECT value FROM json_each(?) WHERE value ->> 2 IS NOT regexp(value ->> 0, value ->> 1)",
      args: [JSON.stringify(cases)],
    });
    assert.deepEqual(differences.slice(0, 10), []);
  });

  await context.test("REGEXP accepts long repetitions, and names a syntax error", async () => {
    for (const [pattern, text, expected] of [
      ["^[a-zA-Z0-9._]{1,128}$", "a".repeat(128), 1n],
      ["^[a-z0-9]{1,255}$", "a".repeat(256), 0n],
      ["^[]a]{,2}$", "]a", 1n],
      ["^(ab){2}{2}$", "abababab", 1n],
      ["^[^a]?*$", "bc", 1n],
      ["^a|b", "cb", 0n],
      [`${"(".repeat(2047)}a${")".repeat(2047)}`, "a", 1n],
      ["a\\x00", "a", 0n],
    ]) {
      const statement = { sql: "SELECT ? REGEXP ?", args: [text, pattern] };
      assert.equal(await selectValue(client, statement), expected, pattern);
    }
    for (const [pattern, message] of [
      ["a{3,2}", /n less than m/],
      ["a{}", /without a number/],
      ["a{2", /unmatched '\{'/],
      ["(a", /unmatched '\('/],
      ["(".repeat(4096), /unmatched '\('/],
      ["a)", /unrecognized character/],
      ["[a-", /unclosed '\['/],
      ["a\\", /unknown \\ escape/],
      ["a|*", /without operand/],
      ["a{99999999999}", /too big/],
      ["a".repeat(4097), /too big/],
    ])
      await assert.rejects(client.execute({ sql: "SELECT '' REGEXP ?", args: [pattern] }), message);
  });

  await context.test("generate_series has the rows of a table", async () => {
    const generator = new Generator();
    await client.batch([
      // A lookup of a real rowid would miss the smallest integer if the operand is a REAL.
      "CREATE TABLE series (value, step, rowid INTEGER)",
      "CREATE TABLE operand (untyped, number INTEGER, real REAL, text TEXT)",
      `INSERT INTO operand SELECT column1, column1, column1, column1 FROM
       (VALUES ${LITERALS.map((literal) => `(${literal})`)})`,
    ]);
    const drawLiteral = () => generator.drawItem(LITERALS);
    const drawColumn = () => generator.drawItem(["untyped", "number", "real", "text"]);
    const drawOperator = () => generator.drawItem(["=", "IS", "<", "<=", ">", ">=", "!="]);
    const drawKey = () => generator.drawItem(["value", "value", "source.rowid"]);
    const drawCondition = () =>
      generator.drawItem([
        `${drawKey()} ${drawOperator()} ${drawLiteral()}`,
        `${drawLiteral()} ${drawOperator()} ${drawKey()}`,
        `${drawKey()} BETWEEN ${drawLiteral()} AND ${drawLiteral()}`,
        `${drawKey()} IN (${drawLiteral()}, ${drawLiteral()}, ${drawLiteral()})`,
        `${drawKey()} IN (SELECT ${drawColumn()} FROM operand)`,
        `(${drawKey()} = ${drawLiteral()} OR ${drawKey()} ${drawOperator()} ${drawLiteral()})`,
        "true",
      ]);
    const drawOrder = () =>
      generator.drawItem(["", "step, "]) + drawKey() + generator.drawItem(["", " DESC"]);
    const drawLimit = () =>
      generator.drawItem(["", "LIMIT 3", "LIMIT 2 OFFSET 1", "LIMIT -1 OFFSET 2", "LIMIT 0"]);
    const drawQuery = () =>
      generator.drawItem([
        `SELECT value FROM SOURCE WHERE ${drawCondition()} AND ${drawCondition()}
         ORDER BY ${drawOrder()} ${drawLimit()}`,
        `SELECT value FROM SOURCE WHERE ${drawCondition()} ORDER BY ${drawOrder()} ${drawLimit()}`,
        `SELECT value FROM SOURCE ORDER BY ${drawOrder()} ${drawLimit()}`,
        `SELECT count(*) FROM (SELECT value FROM SOURCE WHERE ${drawCondition()} ${drawLimit()})`,
        `SELECT operand.rowid || ':' || quote(value) FROM operand LEFT JOIN SOURCE
         ON ${drawKey()} ${drawOperator()} ${drawColumn()} ORDER BY 1`,
      ]);
    for (let round = 0; round < 40; ++round) {
      const base = generator.drawItem([-4n, -4n, -4n, -(2n ** 63n), 2n ** 63n - 13n]);
      const ends = [0n, 12n].map((offset) => base + offset);
      const step = BigInt(generator.drawItem([1, 1, 2, 5, -1, -3]));
      const [start, stop] = step > 0 ? ends : ends.reverse();
      const statements = ["DELETE FROM series"];
      for (let value = start; value >= base && value <= base + 12n; value += step)
        statements.push(`INSERT INTO series (rowid, value, step) VALUES (${[value, value, step]})`);
      await client.batch(statements);
      const queries = Array.from({ length: 50 }, drawQuery);
      const call = `generate_series(${start}, ${stop}, ${step})`;
      const [actual, expected] = await Promise.all(
        [call, "series"].map((source) =>
          client.batch(queries.map((sql) => sql.replace("SOURCE", `${source} AS source`))),
        ),
      );
      const listValues = ({ rows }) => rows.map((row) => row[0]);
      for (const [index, sql] of queries.entries())
        assert.deepEqual(listValues(actual[index]), listValues(expected[index]), `${call}: ${sql}`);
    }
    for (const [sql, expected] of [
      ["generate_series(1) WHERE value <= 10 ORDER BY value DESC LIMIT 3", [10n, 9n, 8n]],
      ["generate_series(1) WHERE value > 5 LIMIT 2", [6n, 7n]],
      ["generate_series(1, 1e18) LIMIT 1 OFFSET 100000000000000000", [100000000000000001n]],
      // A sort of these series would exceed the statement's timeout.
      ["generate_series(1) ORDER BY value LIMIT 2", [1n, 2n]],
      ["generate_series(1) ORDER BY value DESC LIMIT 1 OFFSET 1", [2n ** 32n - 2n]],
      ["generate_series(1) WHERE value > 5 ORDER BY value LIMIT 2", [6n, 7n]],
      ["generate_series(1, 1e18) ORDER BY rowid DESC LIMIT 1", [10n ** 18n]],
      ["generate_series WHERE value >= 5 ORDER BY 1 LIMIT 2", [5n, 6n]],
      ["generate_series WHERE value BETWEEN 2 AND 3", [2n, 3n]],
      ["generate_series WHERE value = 'a'", []],
    ])
      assert.deepEqual(await selectColumn(client, `SELECT value FROM ${sql}`), expected, sql);
  });

  await context.test("each scalar function reads every type as libSQL does", async () => {
    const generator = new Generator();
    const reference = createClient({ url: "file::memory:", intMode: "bigint" });
    context.after(() => reference.close());
    const drawDigits = (length) =>
      Array.from({ length }, () => generator.drawItem([..."0123456789abcdefABCDEF"])).join("");
    const drawOperand = () =>
      generator.drawItem([
        // The two versions of SQLite print other REALs with different digits.
        generator.drawItem(LITERALS.slice(0, -2)),
        `'${generator.drawItem(["", "{"])}${drawDigits(8)}${generator.drawItem(["", "-", "--"])}${drawDigits(generator.drawItem([23, 24, 24, 25]))}${generator.drawItem(["", "}"])}'`,
        `x'${drawDigits(generator.drawItem([8, 16, 32]))}'`,
        `'${generator.drawVector(2)}'`,
        `vector('${generator.drawVector(2)}')`,
      ]);
    const drawCall = () =>
      generator.drawItem([
        `${generator.drawItem(["uuid_str", "uuid_blob"])}(${drawOperand()})`,
        `${generator.drawItem(["vector", "vector64", "vector1bit", "vector_extract"])}(${drawOperand()})`,
        `vector_distance_${generator.drawItem(["cos", "l2"])}(${drawOperand()}, ${drawOperand()})`,
        `regexp(${generator.drawItem(["'3'", "3", "2.5", "x'61'", "NULL", "'^\\W'", "'^.{4}$'"])}, ${drawOperand()})`,
      ]);
    for (let index = 0; index < 1000; ++index) {
      const sql = `SELECT ${drawCall()}`;
      const [actual, expected] = await Promise.all(
        [client, reference].map((target) => selectValue(target, sql).catch(({ code }) => code)),
      );
      assert.deepEqual(actual, expected, `${sql}: ${inspect(actual)}, not ${inspect(expected)}`);
    }
  });
});
