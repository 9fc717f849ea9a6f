// Compares vectors, REGEXP, uuid() and generate_series with the libsql package. SEED selects other
// inputs.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { inspect } from "node:util";

import { createClient } from "@libsql/client";

import {
  createDatabase,
  exportAndCheckDatabase,
  importDatabase,
  openClient,
  selectColumn,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { Generator } from "./support/generator.js";

const COLUMN_TYPES = {
  vector32: "F32_BLOB",
  vector64: "F64_BLOB",
  vector1bit: "F1BIT_BLOB",
  vector8: "F8_BLOB",
  vector16: "F16_BLOB",
  vectorb16: "FB16_BLOB",
};
const CONVERSIONS = Object.keys(COLUMN_TYPES);
const FAILURE = "failure";
// libSQL is wrong for a second quantifier, a term after "$", a final backslash, and a named class in
// brackets. function_references.test.js covers those.
const FAULTY_LIBSQL_PATTERN = /[*+?}][*+?{]|\$.|\\$|\[[^\]]*\\[dw]/;

function openFile(context, path) {
  const client = createClient({ url: `file:${path}` });
  context.after(() => client.close());
  return client;
}

// An error of a statement is a result. Any other, such as a trap of the sandbox, fails the test.
function evaluate(client, sql, args = []) {
  return selectColumn(client, { sql, args }).catch((error) => {
    assert.match(error.code, /^SQLITE_ERROR/, `${sql} ${args}: ${error.message}`);
    return FAILURE;
  });
}

// libSQL does not initialize the padding of a FLOAT8 vector.
function clearPadding(hex) {
  const bytes = Buffer.from(hex, "hex");
  if (bytes.length % 2 === 0 || bytes.at(-1) !== 4) return hex;
  return bytes.fill(0, bytes.length - 11 - bytes.at(-2), bytes.length - 11).toString("hex");
}

test("libSQL's functions", async (context) => {
  const { nodes, directory } = await startCluster(context, "--regions=us");
  await createDatabase(nodes[0], "app");
  const client = openClient(context, nodes[0], "app", "ws");
  const reference = openFile(context, ":memory:");
  const evaluateBoth = (sql, args) =>
    Promise.all([evaluate(client, sql, args), evaluate(reference, sql, args)]);
  async function compare(sql, args, normalize = (value) => value) {
    const [actual, expected] = (await evaluateBoth(sql, args)).map((values) =>
      values === FAILURE ? values : values.map(normalize),
    );
    assert.deepEqual(actual, expected, `${sql} with ${inspect(args)}`);
    return expected;
  }

  await context.test("each conversion stores the same bytes", async () => {
    const generator = new Generator();
    for (let length = 0; length < 20; ++length) {
      const text = generator.drawVector(length, () => generator.drawWideElement());
      for (const source of CONVERSIONS) {
        for (const target of CONVERSIONS)
          await compare(`SELECT hex(${target}(${source}(?)))`, [text], clearPadding);
        await compare(`SELECT vector_extract(${source}(?))`, [text]);
      }
    }
  });

  await context.test("decimal text is rounded in the same way", async () => {
    const generator = new Generator();
    const drawDigits = (length) => Array.from({ length }, () => generator.drawInteger(10)).join("");
    const drawExponent = (limit) => generator.drawInteger(2 * limit) - limit;
    for (const drawElement of [
      () => `-0.${drawDigits(1 + generator.drawInteger(18))}`,
      () => `${drawDigits(1 + generator.drawInteger(25))}.${drawDigits(3)}e${drawExponent(340)}`,
      // These are halfway between two results of vector_extract().
      () => `${drawDigits(6)}5e${drawExponent(12)}`,
      () => `${drawDigits(6)}5e${drawExponent(330)}`,
    ]) {
      const args = [generator.drawVector(30000, drawElement)];
      for (const name of ["vector32", "vector64"]) {
        for (const sql of [`SELECT hex(${name}(?))`, `SELECT vector_extract(${name}(?))`]) {
          const [actual, expected] = (await evaluateBoth(sql, args)).map(([text]) =>
            text.match(/[^,]{1,16}/g),
          );
          assert.ok(expected.length >= 15000);
          assert.deepEqual(
            expected.flatMap((text, index) =>
              actual[index] === text ? [] : [[actual[index], text]],
            ),
            [],
            `${sql} with ${drawElement}`,
          );
        }
      }
    }
    for (const text of "1.7976931348623157e308 1.7976931348623158e308 2.5e-324 2.4e-324 -1e-99999999999 1e99999999999 +.5 5. -0e9".split(
      " ",
    ))
      await compare("SELECT hex(vector64(?1)) || vector_extract(vector64(?1))", [`[${text}]`]);
  });

  await context.test("distances have the same bits", async () => {
    const generator = new Generator();
    for (const length of [0, 1, 3, 15, 16, 17, 31, 32, 100, 1536]) {
      for (const drawElement of [undefined, () => generator.drawWideElement()]) {
        const args = [1, 2].map(() => generator.drawVector(length, drawElement));
        for (const name of CONVERSIONS) {
          for (const metric of ["cos", "l2"])
            await compare(`SELECT vector_distance_${metric}(${name}(?), ${name}(?))`, args);
        }
      }
    }
    for (const operands of [
      "'[0, 0]', '[1, 2]'",
      "'[1]', '[1, 2]'",
      "'[1]', vector64('[1]')",
      "'[1]', NULL",
      "1, '[1]'",
      "zeroblob(8), x'0000803f0000803f01'",
    ]) {
      await compare(`SELECT vector_distance_cos(${operands})`);
      await compare(`SELECT vector_distance_l2(${operands})`);
    }
  });

  await context.test("the same text and BLOBs are valid", async () => {
    const generator = new Generator();
    const parts = ["1", "23", "0.5", "-", "+", ".", "e", ",", ",", ", ", "[", "]", "x"];
    let validCount = 0;
    for (let index = 0; index < 600; ++index) {
      const text = `${generator.drawItem(["[", "[", " [ ", ""])}${generator.drawText(parts, 5)}${generator.drawItem(["]", "]", " ] ", ""])}`;
      validCount += (await compare("SELECT hex(vector64(?))", [text])) !== FAILURE;
    }
    for (let index = 0; index < 600; ++index) {
      const type = generator.drawInteger(8);
      const size = 4 * generator.drawInteger(4) + generator.drawItem([0, 2]);
      // libSQL reads out of bounds if the trailer gives a negative dimension count.
      const body = Array(size + (type === 4 ? 14 : 2)).fill(0x3c);
      const trailer = type === 7 ? [] : [type];
      const blob = Buffer.from([...body.slice(1), generator.drawInteger(5), ...trailer]);
      validCount += (await compare("SELECT hex(vector64(?))", [blob])) !== FAILURE;
    }
    assert.ok(validCount > 300 && validCount < 900, `${validCount} valid inputs`);
    for (const length of [65536, 65537])
      await compare("SELECT length(vector(?))", [generator.drawVector(length, () => 1)]);
  });

  await context.test("the same indexes are valid", async () => {
    const cases = [
      ...["FLOAT32(2)", "f16_blob ( 2 )", "FLOAT1BIT(9)", "FLOATB16(1)", "FLOAT8(3)", "FLOAT64(3)"]
        .concat(
          "BLOB",
          "F32_BLOB",
          "F32_BLOB(0)",
          "F32_BLOB(65537)",
          "F32_BLOB(1, 2)",
          "F32_BLOB(+2)",
        )
        .map((type) => [`(v ${type})`, "libsql_vector_idx(v)"]),
      ...[
        "metric=l2",
        "METRIC=cos",
        "metric=dot",
        "metric",
        "type=diskann",
        "type=flat",
        "alpha=1.5",
      ]
        .concat("alpha=x", "search_l=9", "insert_l=0", "max_neighbors=-1", "other=1")
        .concat("compress_neighbors=float8", "compress_neighbors=float64")
        .map((option) => ["(v F32_BLOB(2))", `libsql_vector_idx(v, '${option}')`]),
      ...["(v), a", "(v) COLLATE NOCASE", "(v || '')", "(a)", "(v, 1)", "(v) DESC"].map(
        (suffix) => ["(a INTEGER PRIMARY KEY, v F32_BLOB(2))", `libsql_vector_idx${suffix}`],
      ),
      ["(a TEXT PRIMARY KEY, v F32_BLOB(2)) WITHOUT ROWID", "libsql_vector_idx(v)"],
      ["(a, b, v F32_BLOB(2), PRIMARY KEY (a, b)) WITHOUT ROWID", "libsql_vector_idx(v)"],
    ];
    for (const [index, [columns, key]] of cases.entries()) {
      await compare(`CREATE TABLE t${index} ${columns}`);
      await compare(`CREATE INDEX i${index} ON t${index} (${key})`);
      if (columns.endsWith("ROWID")) continue;
      for (const value of ["'[1, 2]'", "vector16('[1, 2]')", "'[1]'", "NULL", "7"])
        await compare(`INSERT INTO t${index} (v) VALUES (${value})`);
    }
  });

  const checkTopK = async (dimensionCount) => {
    const generator = new Generator();
    for (const [name, type] of Object.entries(COLUMN_TYPES)) {
      for (const metric of name === "vector1bit" ? ["cos"] : ["cos", "l2"]) {
        const table = `${name}_${metric}_${dimensionCount}`;
        const script = [`CREATE TABLE ${table} (v ${type}(${dimensionCount}))`].concat(
          Array.from(
            { length: 100 },
            () =>
              `INSERT INTO ${table} VALUES (${name}('${generator.drawVector(dimensionCount)}'))`,
          ),
          `INSERT INTO ${table} SELECT v FROM ${table} UNION ALL SELECT NULL`,
        );
        await reference.batch(script);
        await client.batch([
          ...script,
          `CREATE INDEX ${table}_index ON ${table} (libsql_vector_idx(v, 'metric=${metric}'))`,
        ]);
        for (const count of [0, 1, 7, 300]) {
          const args = [generator.drawVector(dimensionCount), count];
          const expected = await evaluate(
            reference,
            `SELECT rowid FROM ${table} WHERE v IS NOT NULL
             ORDER BY vector_distance_${metric}(v, ${name}(?)), rowid LIMIT ?`,
            args,
          );
          assert.equal(expected.length, Math.min(count, 200));
          for (const column of ["id", "rowid"]) {
            const sql = `SELECT ${column} FROM vector_top_k('${table}_index', ${name}(?), ?)`;
            assert.deepEqual(await evaluate(client, sql, args), expected, sql);
          }
        }
      }
    }
  };

  await context.test("vector_top_k is exact", async () => {
    for (const dimensionCount of [12, 40]) await checkTopK(dimensionCount);
    for (const args of [
      "'i0', '[1, 2]', 1.0",
      "'main.i0', '[1, 2]', 1",
      "'i0', '[1, 2]', 1.5",
      "'i0', '[1, 2]', -1",
      "'i0', '[1, 2]', '1'",
      "'i0', '[1]', 1",
      "'i0', vector64('[1, 2]'), 1",
      "'i0', NULL, 1",
      "'absent', '[1, 2]', 1",
      "0, '[1, 2]', 1",
      "'i0', '[1, 2]'",
    ])
      await compare(`SELECT id FROM vector_top_k(${args})`);
  });

  await context.test("REGEXP, generate_series and UUIDs have the same results", async () => {
    const generator = new Generator();
    const parts = "a b é A . * + ? | ( ) [ab] [^a] {2} {1,2} \\d \\w \\b $ \\ [".split(" ");
    for (let comparisonCount = 0; comparisonCount < 500;) {
      const name = generator.drawItem(["regexp", "regexpi"]);
      const pattern = generator.drawItem(["", "^"]) + generator.drawText(parts, 4);
      const text = generator.drawText([..."abéA1 "], 5);
      if (FAULTY_LIBSQL_PATTERN.test(pattern)) continue;
      await compare(`SELECT ${name}(?, ?)`, [pattern, text]);
      ++comparisonCount;
    }
    for (let index = 0; index < 100; ++index) {
      const args = Array.from({ length: 3 }, () => BigInt(generator.drawInteger(13) - 6));
      await compare("SELECT value FROM generate_series(?, ?, ?)", args);
    }
    const id = await selectValue(client, "SELECT uuid()");
    assert.match(id, /^[\da-f]{8}-[\da-f]{4}-4[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
    for (const text of [id, `{${id.toUpperCase()}}`, id.slice(1)])
      await compare("SELECT uuid_str(uuid_blob(?))", [text]);
  });

  await context.test("a concurrent transaction commits the UUID that it returned", async () => {
    await client.execute("CREATE TABLE member (id TEXT PRIMARY KEY DEFAULT (uuid()))");
    const insertion = "INSERT INTO member DEFAULT VALUES RETURNING id";
    await sendAdminRequest(nodes[0], "PATCH", "databases/app", { transaction_mode: "concurrent" });
    const transaction = await client.transaction("write");
    const ids = [await selectValue(transaction, insertion), await selectValue(client, insertion)];
    await transaction.commit();
    assert.deepEqual(await selectColumn(client, "SELECT id FROM member ORDER BY id"), ids.sort());
  });

  for (const writerName of ["wakedb", "libsql"]) {
    await context.test(
      `distances that ${writerName} has stored are valid in the other`,
      async () => {
        const generator = new Generator();
        const drawVectorSql = () => `vector32('${generator.drawVector(100)}')`;
        const cosine = `vector_distance_cos(embedding, ${drawVectorSql()})`;
        const euclidean = `vector_distance_l2(vector16(embedding), vector16(${drawVectorSql()}))`;
        const insertion = "INSERT INTO item (embedding, distance) SELECT embedding";
        const script = [
          `CREATE TABLE item (embedding F32_BLOB(100), distance REAL CHECK (distance = ${cosine}),
           stored_distance REAL AS (${euclidean}) STORED)`,
          `CREATE INDEX by_cosine ON item (${cosine})`,
          "CREATE INDEX by_stored_distance ON item (stored_distance)",
          `CREATE INDEX partial ON item (distance) WHERE ${euclidean} - stored_distance = 0`,
          ...Array.from(
            { length: 50 },
            () => `${insertion}, ${cosine} FROM (SELECT ${drawVectorSql()} AS embedding)`,
          ),
        ];
        const path = join(directory, `${writerName}.db`);
        const isExport = writerName === "wakedb";
        if (isExport) {
          await createDatabase(nodes[0], writerName);
          await openClient(context, nodes[0], writerName).batch(script);
          await exportAndCheckDatabase(nodes[0], writerName, path);
        } else {
          await openFile(context, path).batch(script);
          await importDatabase(nodes[0], writerName, path);
        }
        const reader = isExport
          ? openFile(context, path)
          : openClient(context, nodes[0], writerName);
        for (const source of [
          `item INDEXED BY by_cosine WHERE ${cosine} IN (SELECT ${cosine} FROM item NOT INDEXED)`,
          `item INDEXED BY partial WHERE ${euclidean} - stored_distance = 0`,
          `item NOT INDEXED WHERE ${euclidean} = stored_distance AND ${cosine} = distance`,
        ])
          assert.equal(await selectValue(reader, `SELECT count(*) FROM ${source}`), 50);
        await reader.batch([
          "UPDATE item SET distance = distance",
          `${insertion}, distance FROM item`,
          "DELETE FROM item WHERE rowid % 2 = 0",
        ]);
        assert.deepEqual(await selectColumn(reader, "PRAGMA integrity_check"), ["ok"]);
      },
    );
  }

  await context.test("libSQL never searches a stale graph of an export", async () => {
    const search = "SELECT id FROM vector_top_k('similar', '[1, 0]', 2)";
    const createIndex = "CREATE INDEX similar ON movies (libsql_vector_idx(embedding))";
    const sourcePath = join(directory, "source.db");
    await openFile(context, sourcePath).executeMultiple(`
      CREATE TABLE movies (embedding F32_BLOB(2)); ${createIndex};
      INSERT INTO movies VALUES (vector('[0, 1]')), (vector('[1, 1]')), (vector('[2, 1]'))`);
    await importDatabase(nodes[0], "films", sourcePath);
    await sendAdminRequest(nodes[0], "POST", "databases/films/verify");
    const imported = openClient(context, nodes[0], "films");
    assert.equal(await selectValue(imported, "SELECT count(*) FROM movies"), 3);
    assert.deepEqual(await selectColumn(imported, search), [3, 2]);
    const exportFile = async (name) => {
      await exportAndCheckDatabase(nodes[0], "films", join(directory, name));
      return openFile(context, join(directory, name));
    };
    assert.deepEqual(await selectColumn(await exportFile("unchanged.db"), search), [3, 2]);

    await imported.execute("INSERT INTO movies VALUES (vector('[1, 0]'))");
    assert.deepEqual(await selectColumn(imported, search), [4, 3]);
    const changed = await exportFile("changed.db");
    await importDatabase(nodes[0], "copy", join(directory, "changed.db"));
    assert.deepEqual(await selectColumn(openClient(context, nodes[0], "copy"), search), [4, 3]);
    assert.equal(await selectValue(changed, "SELECT count(*) FROM movies"), 4);
    await assert.rejects(changed.execute(search), /vector index/);
    await assert.rejects(changed.execute("INSERT INTO movies VALUES (vector('[1, 0]'))"));
    await changed.executeMultiple(`DROP INDEX similar; ${createIndex}`);
    assert.deepEqual(await selectColumn(changed, search), [4, 3]);
  });
});
