// Schema changes. A comment describes the bug of the cases after it.
import { NEW_STREAM } from "../../support/sql_steps.js";

export default [
  // sql-103: ADD COLUMN resolves an index against a temporary table of the same name, and turns its
  // quoted columns into strings.
  {
    name: "ADD COLUMN keeps the index of a table that a temporary one shadows",
    steps: [
      'CREATE TABLE "note" ("title" TEXT, "deleted_at" INTEGER)',
      'CREATE UNIQUE INDEX "note_title" ON "note" ("title") WHERE "deleted_at" IS NULL',
      "INSERT INTO note VALUES ('a', NULL)",
      {
        sql: "CREATE TEMP TABLE note AS SELECT title FROM main.note",
        control: "CREATE TEMP TABLE other AS SELECT title FROM main.note",
      },
      "ALTER TABLE main.note ADD COLUMN note TEXT",
      NEW_STREAM,
      {
        sql: "INSERT INTO note (title) VALUES ('a')",
        error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: note.title",
      },
      {
        sql: "SELECT sql FROM sqlite_master WHERE type = 'index'",
        rows: [['CREATE UNIQUE INDEX "note_title" ON "note" ("title") WHERE "deleted_at" IS NULL']],
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  // sql-105: An index is created on quoted columns before they are added. ADD COLUMN would corrupt
  // it, and must be refused exactly for the table that has a row.
  {
    name: "ADD COLUMN refuses the name of a quoted index key",
    steps: [
      "CREATE TABLE t AS SELECT 1 AS a",
      "CREATE TABLE u (a)",
      { sql: 'CREATE INDEX i ON t ("b")', control: "ALTER TABLE t ADD b" },
      { sql: 'CREATE INDEX j ON u ("b", "c")', control: "ALTER TABLE u ADD b" },
      {
        sql: "ALTER TABLE t ADD b",
        control: "ALTER TABLE u ADD c",
        error:
          'SQLITE_ERROR: cannot name a column "b": index i uses that identifier as a string, a boolean or the rowid; drop the index, and create it again after ALTER TABLE',
      },
      { sql: "ALTER TABLE u ADD b", control: 'CREATE INDEX i ON t ("b")' },
      { sql: "ALTER TABLE u ADD c", control: 'CREATE INDEX j ON u ("b", "c")' },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  // sql-164: ADD CONSTRAINT refuses a row for which its CHECK is NULL.
  {
    name: "ADD CONSTRAINT checks the rows: NULL is accepted",
    steps: [
      "CREATE TABLE item(price)",
      { sql: "INSERT INTO item VALUES (NULL)", control: "INSERT INTO item VALUES (1)" },
      "ALTER TABLE item ADD CONSTRAINT positive CHECK (price > 0)",
      {
        sql: "INSERT INTO item VALUES (-1)",
        error: "SQLITE_CONSTRAINT: CHECK constraint failed: positive",
      },
      { sql: "SELECT count(*) FROM item", rows: [[1]] },
    ],
  },
  {
    name: "ADD CONSTRAINT checks the rows: FALSE is refused",
    steps: [
      "CREATE TABLE item(price)",
      "INSERT INTO item VALUES (0)",
      {
        sql: "ALTER TABLE item ADD CONSTRAINT positive CHECK (price > 0)",
        error: "SQLITE_CONSTRAINT: constraint failed",
      },
      "INSERT INTO item VALUES (-1)",
      { sql: "SELECT count(*) FROM item", rows: [[2]] },
    ],
  },
  // user-05: Three ALTER COLUMN statements whose effect `UPDATE t SET c = c` does not check. Each
  // must be refused or leave a consistent database.
  {
    name: "ALTER COLUMN checks what depends on the column: check",
    steps: [
      "CREATE TABLE trip (seat_count INTEGER, note TEXT)",
      "INSERT INTO trip VALUES (0, 'full')",
      NEW_STREAM,
      {
        sql: "ALTER TABLE trip ALTER COLUMN note TO note TEXT CHECK (seat_count > 0)",
        control:
          "ALTER TABLE trip ALTER COLUMN note TO note TEXT CHECK (seat_count > 0 AND note NOTNULL)",
        error:
          "SQLITE_CONSTRAINT: cannot apply ALTER COLUMN to the rows of trip: CHECK constraint failed: (seat_count > 0)",
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      "PRAGMA foreign_key_check",
    ],
  },
  {
    name: "ALTER COLUMN checks what depends on the column: generated",
    steps: [
      "CREATE TABLE item (name TEXT, version INTEGER AS (1) STORED)",
      "CREATE INDEX item_version ON item (version)",
      "INSERT INTO item VALUES ('bolt')",
      NEW_STREAM,
      {
        sql: "ALTER TABLE item ALTER COLUMN version TO version INTEGER AS (2) STORED",
        control:
          "ALTER TABLE item ALTER COLUMN version TO version INTEGER AS (length(name)) STORED",
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      "PRAGMA foreign_key_check",
    ],
  },
  {
    name: "ALTER COLUMN checks what depends on the column: parent",
    steps: [
      "CREATE TABLE tag (name TEXT COLLATE NOCASE UNIQUE)",
      "CREATE TABLE link (tag TEXT REFERENCES tag (name))",
      "INSERT INTO tag VALUES ('news')",
      "INSERT INTO link VALUES ('NEWS')",
      NEW_STREAM,
      {
        sql: "ALTER TABLE tag ALTER COLUMN name TO name TEXT NOT NULL UNIQUE",
        control: "ALTER TABLE tag ALTER COLUMN name TO name TEXT COLLATE NOCASE NOT NULL UNIQUE",
        error:
          "SQLITE_CONSTRAINT: cannot apply ALTER COLUMN to the rows of tag: FOREIGN KEY constraint failed in table link",
      },
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      "PRAGMA foreign_key_check",
    ],
  },
  // sql-02: ALTER COLUMN on a primary key column of a WITHOUT ROWID table succeeds without
  // converting the keys.
  {
    name: "ALTER COLUMN refuses to convert a WITHOUT ROWID key",
    steps: [
      {
        sql: "CREATE TABLE members(team_id INTEGER, user_id INTEGER, role TEXT, PRIMARY KEY (team_id, user_id)) WITHOUT ROWID",
        control:
          "CREATE TABLE members(team_id INTEGER, user_id INTEGER, role TEXT, PRIMARY KEY (team_id, user_id))",
      },
      "INSERT INTO members VALUES (1, 7, 'owner'), (1, 8, 'guest'), (2, 7, 'guest')",
      NEW_STREAM,
      {
        sql: "ALTER TABLE members ALTER COLUMN user_id TO user_id TEXT",
        error:
          "SQLITE_ERROR: ALTER COLUMN cannot convert the values of members.user_id, which is in the primary key of a WITHOUT ROWID table: rebuild the table",
      },
      NEW_STREAM,
      { sql: "SELECT role FROM members WHERE team_id = 1 AND user_id = '7'", rows: [["owner"]] },
      NEW_STREAM,
      {
        sql: "INSERT INTO members VALUES (1, '7', 'guest')",
        error: "SQLITE_CONSTRAINT: UNIQUE constraint failed: members.team_id, members.user_id",
      },
      NEW_STREAM,
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
    ],
  },
  // sql-15: ALTER COLUMN orphans rows of a child table that has another, mismatched foreign key.
  {
    name: "ALTER COLUMN finds orphans beside a mismatched foreign key",
    steps: [
      "CREATE TABLE other(k)",
      "CREATE TABLE parent(c UNIQUE COLLATE NOCASE)",
      "CREATE TABLE child(c REFERENCES parent(c))",
      "INSERT INTO parent VALUES ('a')",
      "INSERT INTO child VALUES ('A')",
      { sql: "ALTER TABLE child ADD k REFERENCES other(k)", control: null },
      NEW_STREAM,
      {
        sql: "ALTER TABLE parent ALTER COLUMN c TO c UNIQUE",
        error:
          "SQLITE_CONSTRAINT: cannot apply ALTER COLUMN to the rows of parent: a foreign key mismatch in table child prevents the check of its FOREIGN KEY constraints: repair it with foreign keys off",
      },
      NEW_STREAM,
      "SELECT c FROM child WHERE NOT EXISTS (SELECT 1 FROM parent WHERE parent.c = child.c)",
    ],
  },
  // sql-149: An ALTER COLUMN that converts a parent key cancels a pending violation of another
  // deferred foreign key.
  {
    name: "ALTER COLUMN keeps a deferred violation",
    steps: [
      "CREATE TABLE product(code INT UNIQUE)",
      "CREATE TABLE stock(code TEXT REFERENCES product(code) DEFERRABLE INITIALLY DEFERRED)",
      "CREATE TABLE customer(id INTEGER PRIMARY KEY)",
      "CREATE TABLE invoice(customer_id INT REFERENCES customer DEFERRABLE INITIALLY DEFERRED)",
      "INSERT INTO product VALUES (1)",
      "INSERT INTO stock VALUES ('1')",
      NEW_STREAM,
      "BEGIN",
      "INSERT INTO invoice VALUES (9)",
      {
        sql: "ALTER TABLE product ALTER COLUMN code TO code TEXT UNIQUE",
        control: "ALTER TABLE product ALTER COLUMN code TO code INT UNIQUE",
      },
      { sql: "COMMIT", error: "SQLITE_CONSTRAINT: FOREIGN KEY constraint failed" },
      NEW_STREAM,
      "PRAGMA foreign_key_check",
    ],
  },
  // sql-102: ALTER COLUMN gives a STORED column an expression without inputs, but existing rows
  // keep the old value.
  {
    name: "ALTER COLUMN recomputes a STORED value",
    steps: [
      "CREATE TABLE item (price INTEGER, fee INTEGER AS (price / 10) STORED)",
      "INSERT INTO item VALUES (100)",
      {
        sql: "ALTER TABLE item ALTER COLUMN fee TO fee INTEGER AS (0) STORED",
        control: "ALTER TABLE item ALTER COLUMN fee TO fee INTEGER AS (price * 0) STORED",
      },
      "UPDATE item SET price = 200",
      "INSERT INTO item VALUES (200)",
      { sql: "SELECT fee FROM item", rows: [[0], [0]] },
    ],
  },
  // sql-09: ALTER COLUMN checks the rows with an UPDATE that assigns columns to themselves, which
  // skips some checks and indexes.
  {
    name: "ALTER COLUMN runs every check: foreign key",
    steps: [
      "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
      "CREATE TABLE items(order_id)",
      "INSERT INTO items VALUES (1), (2), (3)",
      NEW_STREAM,
      "BEGIN",
      {
        sql: "ALTER TABLE items ALTER COLUMN order_id TO order_id REFERENCES orders DEFERRABLE INITIALLY DEFERRED",
        control: "ALTER TABLE items ALTER COLUMN order_id TO order_id REFERENCES orders",
        error:
          "SQLITE_CONSTRAINT: cannot apply ALTER COLUMN to the rows of items: FOREIGN KEY constraint failed in table items",
      },
      "INSERT INTO orders VALUES (1)",
      "COMMIT",
      NEW_STREAM,
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      NEW_STREAM,
      "PRAGMA foreign_key_check",
    ],
  },
  {
    name: "ALTER COLUMN runs every check: check",
    steps: [
      "CREATE TABLE items(price, quantity)",
      "INSERT INTO items VALUES (-1, -1)",
      NEW_STREAM,
      {
        sql: "ALTER TABLE items ALTER COLUMN price TO price CHECK (quantity > 0)",
        control: "ALTER TABLE items ALTER COLUMN price TO price CHECK (price > 0)",
        error:
          "SQLITE_CONSTRAINT: cannot apply ALTER COLUMN to the rows of items: CHECK constraint failed: (quantity > 0)",
      },
      NEW_STREAM,
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      NEW_STREAM,
      "PRAGMA foreign_key_check",
    ],
  },
  {
    name: "ALTER COLUMN runs every check: generated",
    steps: [
      "CREATE TABLE items(price, kind AS (price + 1) STORED)",
      "CREATE INDEX items_kind ON items(kind)",
      "INSERT INTO items VALUES (1)",
      NEW_STREAM,
      {
        sql: "ALTER TABLE items ALTER COLUMN kind TO kind AS (7) STORED",
        control: "ALTER TABLE items ALTER COLUMN kind TO kind AS (price + 2) STORED",
      },
      NEW_STREAM,
      { sql: "PRAGMA integrity_check", rows: [["ok"]] },
      NEW_STREAM,
      "PRAGMA foreign_key_check",
    ],
  },
  // sql-12: DROP TABLE changes another table's rows through the table's own ON DELETE SET NULL and
  // the other table's ON UPDATE CASCADE.
  {
    name: "DROP TABLE refuses to change another table through ON UPDATE CASCADE",
    steps: [
      "CREATE TABLE versions(id INTEGER PRIMARY KEY, previous_id UNIQUE REFERENCES versions ON DELETE SET NULL)",
      {
        sql: "CREATE TABLE reviews(previous_id REFERENCES versions(previous_id) ON UPDATE CASCADE)",
        control:
          "CREATE TABLE reviews(previous_id REFERENCES versions(previous_id) ON DELETE SET NULL)",
      },
      "INSERT INTO versions VALUES (1, NULL), (2, 1)",
      "INSERT INTO reviews VALUES (1)",
      NEW_STREAM,
      {
        sql: "DROP TABLE versions",
        error: `SQLITE_CONSTRAINT: DROP TABLE versions would delete or change rows of table reviews through ON UPDATE CASCADE. To keep them, run PRAGMA foreign_keys = OFF on the same stream and before BEGIN, as client.migrate() and drizzle-kit's dialect "turso" do. To run the action, DELETE the rows first`,
      },
      NEW_STREAM,
      { sql: "SELECT * FROM reviews", rows: [[1]] },
    ],
  },
];
