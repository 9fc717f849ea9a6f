// Seeded generators of SQL scripts around the corrections of SQLite. Each script compares the corrected statement with a
// reference: an equivalent statement that takes another code path, `integrity_check` or `foreign_key_check`.

const TYPES = ["", "INTEGER", "TEXT", "REAL", "NUMERIC", "TEXT COLLATE NOCASE"];
const STRICT_TYPES = ["ANY", "INTEGER", "TEXT", "REAL"];
const VALUES = ["NULL", "2", "9", "'9'", "'10'", "3.0", "'3.0'", "2.5", "'a'", "'A'", "x'39'"];
const KEYS = ["1", "2", "3", "'1'", "'a'", "'A'", "'b'", "'a '"];
const INSERT_VERBS = ["INSERT", "INSERT OR REPLACE", "INSERT OR IGNORE"];
const UPDATE_VERBS = ["UPDATE", "UPDATE OR REPLACE", "UPDATE OR IGNORE"];
const ACTIONS = ["NO ACTION", "CASCADE", "SET NULL"];

/** A script under construction. A result is `{ rows, error }`. */
class Script {
  statements = [];
  #checks = [];
  #state;

  constructor(seed) {
    this.#state = Math.imul(seed + 1, 0x9e3779b1);
  }

  drawInteger(count) {
    this.#state = (Math.imul(this.#state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.#state / 2 ** 32) * count);
  }
  drawItem(items) {
    return items[this.drawInteger(items.length)];
  }
  drawOption(text) {
    return this.drawItem(["", text]);
  }
  drawList(count, drawElement) {
    return Array.from({ length: count }, (_, index) => drawElement(index)).join(", ");
  }

  /** Returns the index of the last of `statements`, which may fail. */
  addStatements(...statements) {
    return this.statements.push(...statements) - 1;
  }
  addSetup(...statements) {
    for (const sql of statements) this.addCheck([this.addStatements(sql)], ({ error }) => !error);
  }
  addCheck(indexes, isCorrect) {
    this.#checks.push({ indexes, isCorrect });
  }
  expectEqualResults(firstIndex, secondIndex) {
    this.addCheck([firstIndex, secondIndex], areEqual);
  }
  expectConsistency() {
    this.addCheck([this.addStatements("PRAGMA integrity_check")], ({ rows }) => `${rows}` === "ok");
    this.addCheck([this.addStatements("PRAGMA foreign_key_check")], ({ rows }) => !rows.length);
  }

  /** Describes the first failed check, if there is one. */
  findFailure(results) {
    return this.#checks
      .find(({ indexes, isCorrect }) => !isCorrect(...indexes.map((index) => results[index])))
      ?.indexes.map((index) => `${this.statements[index]} -> ${JSON.stringify(results[index])}`)
      .join("\n");
  }
}

const areEqual = (first, second) => JSON.stringify(first) === JSON.stringify(second);

function generateUpsert(script) {
  const strict = script.drawOption("STRICT");
  const drawType = () => script.drawItem(strict ? STRICT_TYPES : TYPES);
  const generated = script.drawOption(
    `g ${strict && "ANY"} AS (a) ${script.drawOption("STORED")},`,
  );
  const definition = `(a ${drawType()}, id INTEGER PRIMARY KEY, ${generated} b ${drawType()} DEFAULT '7', log TEXT ${script.drawOption("UNIQUE")}) ${strict}`;
  script.addSetup(`CREATE TABLE t${definition}`, `CREATE TABLE reference${definition}`);
  script.addSetup("INSERT INTO t(id) VALUES (1)");
  const describeRow = (row) => `quote(${row}.a) || quote(${row}.b) || quote(max(${row}.a, 10))`;
  for (let round = 0; round < 6; round++) {
    const [a, b] = [script.drawItem(VALUES), script.drawItem(VALUES)];
    const source = script.drawItem([
      `(id, a) VALUES (1, ${a})`,
      `(a, id, b) VALUES (1, 1, 1), (${a}, 1, ${b})`,
      `(id, a, b) SELECT 1, ${a}, ${b} WHERE true`,
    ]);
    const upsert = `INSERT INTO t${source} ON CONFLICT${script.drawOption("(id)")} DO UPDATE SET log = ${describeRow("excluded")}`;
    const indexes = [
      script.addStatements(`REPLACE INTO reference${source}`),
      script.addStatements(upsert, "SELECT log FROM t"),
      script.addStatements(`SELECT ${describeRow("reference")} FROM reference`),
    ];
    script.addCheck(indexes, ({ error }, actual, expected) => error || areEqual(actual, expected));
  }
}

function generateValues(script) {
  const drawExpression = (depth) => {
    if (depth === 0) return script.drawItem([...VALUES, "TRUE", "FALSE", "0"]);
    const [a, b] = [drawExpression(depth - 1), drawExpression(script.drawInteger(depth))];
    const truth = script.drawItem(["TRUE", "FALSE", "(TRUE COLLATE NOCASE)", "NULL", b]);
    return script.drawItem([
      `(${a} IS ${script.drawOption("NOT")} ${truth})`,
      `(${a} IS ${script.drawOption("NOT")} DISTINCT FROM ${truth})`,
      `(${a} ${script.drawItem(["+", "||", "=", "AND", "OR", "LIKE"])} ${b})`,
      `(${a} ${script.drawItem(["ISNULL", "NOTNULL", `IN (${b}, 2)`, `BETWEEN ${b} AND 9`])})`,
      `${script.drawItem(["coalesce", "max", "nullif"])}(${a}, ${b})`,
      `json_array(likely(json_quote(quote(${a}))))`,
      `CASE WHEN ${a} THEN ${b} END`,
      `((${a}, 1) = (${b}, 1))`,
    ]);
  };
  for (let round = 0; round < 6; round++) {
    const rows = ["0", drawExpression(2), drawExpression(3)];
    script.expectEqualResults(
      script.addStatements(`SELECT quote(column1) FROM (VALUES (${rows.join("), (")}))`),
      script.addStatements(rows.map((row) => `SELECT quote(${row})`).join(" UNION ALL ")),
    );
  }
}

function generateGeneratedColumns(script) {
  const drawExpression = (inputs) => {
    const [a, b] = [script.drawItem(inputs), script.drawItem(inputs)];
    return script.drawItem([a, `${a} + ${b}`, `${a} || ${b}`, `coalesce(${a}, ${b})`, `+${a}`]);
  };
  const drawType = () => script.drawItem(["", "", "REAL", "REAL", "TEXT", "INTEGER"]);
  const [gType, hType] = [drawType(), drawType()];
  const [g, h] = [drawExpression(["id", "a", "b"]), drawExpression(["g", "g", "c"])];
  const logRow = (time) =>
    `CREATE TRIGGER log_${time} ${time} UPDATE ON t BEGIN INSERT INTO ${time}_log VALUES (quote(new.g), quote(new.h)); END`;
  script.addSetup(
    `CREATE TABLE t(id INTEGER PRIMARY KEY, h ${hType} AS (${h}) STORED, a ${drawType()}, g ${gType} AS (${g}) ${script.drawOption("STORED")}, b ${drawType()}, c ${drawType()}) ${script.drawOption("WITHOUT ROWID")}`,
    `CREATE INDEX i ON t(${script.drawItem(["h", "typeof(h)", "g, h || ''", "a"])})`,
    `CREATE TABLE reference(h ${hType})`,
    ...["before", "after"].flatMap((time) => [`CREATE TABLE ${time}_log(g, h)`, logRow(time)]),
    `INSERT INTO t VALUES ${script.drawList(3, (id) => `(${id}, ${script.drawList(3, () => script.drawItem(VALUES))})`)}`,
  );
  for (let round = 0; round < 3; round++) {
    script.addSetup(
      `UPDATE t SET ${script.drawItem(["a", "b", "c"])} = ${script.drawItem(VALUES)} WHERE id = ${script.drawInteger(3)}`,
    );
  }
  script.expectEqualResults(
    script.addStatements("SELECT * FROM before_log"),
    script.addStatements("SELECT * FROM after_log"),
  );
  script.addSetup(`INSERT INTO reference SELECT ${h} FROM t ORDER BY id`);
  script.expectEqualResults(
    script.addStatements("SELECT quote(h) FROM t ORDER BY id"),
    script.addStatements("SELECT quote(h) FROM reference"),
  );
  script.expectConsistency();
}

function generateStoredConstraints(script) {
  const key = script.drawItem(["s", "v"]);
  const values = ["json_array(1)", "'[1]'", "2"];
  const drawAction = () => `ON UPDATE ${script.drawItem(ACTIONS)}`;
  script.addSetup(
    "CREATE TABLE parent(k PRIMARY KEY)",
    `INSERT INTO parent VALUES ('[[1]]'), ('[2]') ${script.drawOption(`, ('["[1]"]')`)}`,
    `CREATE TABLE t(id INTEGER PRIMARY KEY, v AS (s || ''), a, n, s AS (json_array(a)) STORED, UNIQUE (${key})
       ${script.drawOption(`, CHECK (${key} NOT LIKE '%"%')`)}
       ${script.drawOption(`, FOREIGN KEY (${key}) REFERENCES parent ${script.drawOption("DEFERRABLE INITIALLY DEFERRED")}`)})
       ${script.drawOption("WITHOUT ROWID")}`,
    `CREATE TABLE child(k REFERENCES t(${key}) ${drawAction()})`,
  );
  for (let round = 0; round < 8; round++) {
    const [id, value] = [script.drawInteger(3), script.drawItem(values)];
    script.addStatements(
      script.drawItem([
        `INSERT INTO t VALUES (${id}, ${value}, 0) ON CONFLICT(id) DO UPDATE SET n = n + 1`,
        `INSERT INTO child SELECT ${key} FROM t WHERE id = ${id}`,
        `${script.drawItem(UPDATE_VERBS)} t SET n = n + 1 ${script.drawOption(`WHERE id = ${id}`)}`,
        `UPDATE t SET a = ${value} WHERE id = ${id}`,
      ]),
    );
    script.expectConsistency();
  }
  // A value that its stored inputs reproduce never prevents an UPDATE.
  script.addSetup("UPDATE t SET n = 0 WHERE s = json_array(a)");
}

function generateTableCopy(script) {
  const definition = `(k ${script.drawItem(["INTEGER PRIMARY KEY", "INT PRIMARY KEY", "UNIQUE"])})`;
  const deferral = script.drawOption("DEFERRABLE INITIALLY DEFERRED");
  const usesTrigger = script.drawInteger(2) === 0;
  const pragma = script.drawItem(["SELECT 1", "PRAGMA defer_foreign_keys = ON"]);
  const childKey = script.drawInteger(3);
  script.addSetup(`CREATE TABLE source${definition}`, "INSERT INTO source VALUES (1), (2)");
  const [actual, expected] = ["", "WHERE true"].map((condition, index) => {
    const copy = `INSERT INTO parent${index} SELECT * FROM source ${condition}`;
    script.addSetup(
      `CREATE TABLE parent${index}${definition}`,
      `CREATE TABLE child${index}(k REFERENCES parent${index}(k) ${deferral})`,
    );
    if (usesTrigger)
      script.addSetup(
        `CREATE TRIGGER copy${index} AFTER INSERT ON child${index} BEGIN ${copy}; END`,
      );
    return script.addStatements(
      "BEGIN",
      pragma,
      `INSERT INTO child${index} VALUES (${childKey})`,
      usesTrigger ? "SELECT 1" : copy,
      "COMMIT",
      "ROLLBACK",
      `SELECT k FROM parent${index} UNION ALL SELECT k FROM child${index}`,
    );
  });
  script.expectEqualResults(actual, expected);
  script.expectConsistency();
}

function generateVirtualReturning(script) {
  const [module, rowidName, columns] = script.drawItem([
    ["fts5(a, b)", "rowid", "a, b"],
    ["fts4(a, b)", "docid", "a, b"],
    ["fts3(a, b)", "docid", "a, b"],
    ["rtree(id, a, b)", "id", "a, b"],
    ["rtree_i32(id, a, b)", "id", "a, b"],
  ]);
  script.addSetup(`CREATE VIRTUAL TABLE t USING ${module}`, "CREATE TABLE earlier(id)");
  const output = `rowid, ${rowidName}, quote(a)`;
  for (let round = 0; round < 6; round++) {
    const hasRowid = script.drawInteger(2) === 0;
    const drawRow = () =>
      `(${hasRowid ? `${script.drawItem(["NULL", "1", "'2'", "3.0", "20"])},` : ""} ${round}, 9)`;
    script.addSetup("DELETE FROM earlier", "INSERT INTO earlier SELECT rowid FROM t");
    const indexes = [
      script.addStatements(
        `INSERT ${script.drawOption("OR IGNORE")} INTO t(${hasRowid ? `${rowidName},` : ""} ${columns}) VALUES ${script.drawList(1 + script.drawInteger(3), drawRow)} RETURNING ${output}`,
      ),
      script.addStatements(`SELECT ${output} FROM t WHERE +rowid NOT IN earlier`),
    ];
    script.addCheck(indexes, (returned, stored) =>
      areEqual((returned.rows ?? []).toSorted(), stored.rows.toSorted()),
    );
  }
}

// Without an action, a write must fail exactly if it leaves an orphan in a table without the foreign key.
function generateSelfReference(script) {
  const drawType = () => script.drawItem(["", "INT", "TEXT", "TEXT"]);
  const collation = script.drawItem(["BINARY", "NOCASE", "RTRIM"]);
  const action = script.drawItem(["NO ACTION", ...ACTIONS]);
  const [keyConstraint, rowConstraint, options] = script.drawItem([
    ["PRIMARY KEY NOT NULL", "UNIQUE", ""],
    ["PRIMARY KEY", "UNIQUE", "WITHOUT ROWID"],
    ["UNIQUE", "PRIMARY KEY", "WITHOUT ROWID"],
    ["UNIQUE", "PRIMARY KEY", ""],
  ]);
  const columns = `n INTEGER ${rowConstraint}, id ${drawType()} COLLATE ${collation} ${keyConstraint}, parent ${drawType()}`;
  script.addSetup(
    `CREATE TABLE t(${columns} REFERENCES t(id) ON DELETE ${action} ON UPDATE ${action} ${script.drawOption("DEFERRABLE INITIALLY DEFERRED")}) ${options}`,
    `CREATE TABLE reference(${columns}) ${options}`,
    script.drawItem(["SELECT 1", "CREATE INDEX i ON t(parent)"]),
  );
  for (let round = 0; round < 14; round++) {
    const [n, id, parent] = [script.drawInteger(4), script.drawItem(KEYS), script.drawItem(KEYS)];
    const update = `${script.drawItem(UPDATE_VERBS)} TABLE SET`;
    const write = script.drawItem([
      `${script.drawItem(INSERT_VERBS)} INTO TABLE VALUES (${n}, ${id}, ${script.drawItem([parent, "NULL"])})`,
      `INSERT INTO TABLE SELECT ${n}, ${id}, max(id) FROM TABLE`,
      `${update} id = ${script.drawItem([id, `coalesce(parent, ${id})`, "upper(id)"])} WHERE n = ${n}`,
      `${update} parent = ${script.drawItem([parent, "id", "upper(id)"])} WHERE n = ${n}`,
      `${update} id = ${id}, parent = ${parent} WHERE n = ${n}`,
    ]);
    script.addSetup("DELETE FROM reference", "INSERT INTO reference SELECT * FROM t");
    const indexes = [
      script.addStatements(write.replaceAll("TABLE", "reference")),
      script.addStatements(
        "SELECT n FROM reference child WHERE parent NOTNULL AND NOT EXISTS (SELECT 1 FROM reference WHERE id = +child.parent)",
      ),
      script.addStatements(write.replaceAll("TABLE", "t")),
    ];
    if (action === "NO ACTION") {
      script.addCheck(
        indexes,
        (reference, orphans, actual) =>
          Boolean(actual.error) === (Boolean(reference.error) || orphans.rows.length > 0),
      );
    }
    script.expectConsistency();
  }
}

function generateReplaceTriggers(script) {
  const drawConflict = () => script.drawItem(["", "ON CONFLICT REPLACE", "ON CONFLICT IGNORE"]);
  const drawValue = () => 1 + script.drawInteger(5);
  const drawColumn = () => script.drawItem(["a", "b", "c"]);
  const drawAssignment = () => `${drawColumn()} = ${drawValue()}`;
  const usesCascade = script.drawInteger(2) === 0;
  script.addSetup(
    `PRAGMA recursive_triggers = ${!usesCascade}`,
    `CREATE TABLE t(a UNIQUE ${drawConflict()}, id INTEGER PRIMARY KEY ${drawConflict()}, b UNIQUE ${drawConflict()}, c) ${script.drawOption("WITHOUT ROWID")}`,
    `CREATE ${script.drawOption("UNIQUE")} INDEX i ON t(${script.drawItem(["c", "c + 0"])}) ${script.drawOption("WHERE c > 1")}`,
    "CREATE TABLE child(id REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE)",
    "INSERT INTO t VALUES (1, 1, 1, 1), (2, 2, 2, 2), (3, 3, 3, 3)",
    `CREATE TRIGGER write AFTER DELETE ON ${usesCascade ? "child" : "t"} WHEN old.id < 4 BEGIN ${script.drawItem(
      [
        `UPDATE t SET ${drawAssignment()} WHERE id = ${drawValue()}`,
        `INSERT INTO t(id, ${drawColumn()}) VALUES (${3 + drawValue()}, ${drawValue()})`,
        `INSERT INTO t(id, a, b, c) VALUES (${3 + drawValue()}, old.id, old.id, old.id)`,
      ],
    )}; END`,
  );
  for (let round = 0; round < 6; round++) {
    const upsert = script.drawOption(
      `ON CONFLICT(${script.drawItem(["a", "b", "id"])}) DO ${script.drawItem(["NOTHING", "UPDATE SET c = NULL"])}`,
    );
    script.addStatements(
      "INSERT INTO child SELECT id FROM t WHERE id NOT IN child",
      script.drawItem([
        `${script.drawItem(INSERT_VERBS)} INTO t VALUES (${script.drawList(4, drawValue)}) ${upsert}`,
        `${script.drawItem(UPDATE_VERBS)} t SET ${script.drawList(2, drawAssignment)} ${script.drawOption(`, id = ${drawValue()}`)} WHERE id = ${drawValue()}`,
      ]),
      "SELECT * FROM t",
    );
    script.expectConsistency();
  }
}

export const GENERATORS = {
  upserts: generateUpsert,
  "rows of VALUES": generateValues,
  "generated columns": generateGeneratedColumns,
  "constraints of STORED columns": generateStoredConstraints,
  "copies into a parent table": generateTableCopy,
  "RETURNING of virtual tables": generateVirtualReturning,
  "self-references": generateSelfReference,
  "triggers of REPLACE": generateReplaceTriggers,
};

export function generateScript(generator, seed) {
  const script = new Script(seed);
  generator(script);
  return script;
}
