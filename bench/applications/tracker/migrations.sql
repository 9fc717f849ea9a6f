-- name: migrate-add-column
BEGIN;
ALTER TABLE "Issue" ADD COLUMN "dueAt" DATETIME;
INSERT INTO "_prisma_migrations" VALUES ('1', 'add_due_at', 1900000000000);
COMMIT;
-- verify
SELECT id, dueAt, (SELECT migration_name FROM _prisma_migrations) FROM Issue WHERE rowid = 1;

-- name: migrate-redefine-table
PRAGMA foreign_keys = OFF;
BEGIN;
CREATE TABLE "new_User" ("id" TEXT NOT NULL PRIMARY KEY, "email" TEXT NOT NULL, "name" TEXT NOT NULL DEFAULT '', "settings" TEXT NOT NULL,
  "role" TEXT NOT NULL DEFAULT 'MEMBER');
INSERT INTO "new_User" ("email", "id", "name", "settings") SELECT "email", "id", coalesce("name", '') AS "name", "settings" FROM "User";
DROP TABLE "User";
ALTER TABLE "new_User" RENAME TO "User";
CREATE UNIQUE INDEX "User_email_key" ON "User" ("email");
INSERT INTO "_prisma_migrations" VALUES ('1', 'add_role', 1900000000000);
COMMIT;
PRAGMA foreign_keys = ON;
-- verify
SELECT id, name, role FROM User ORDER BY email LIMIT 50;

-- name: migrate-index-large-table
BEGIN;
CREATE INDEX "Issue_projectId_status_idx" ON "Issue" ("projectId", "status");
INSERT INTO "_prisma_migrations" VALUES ('1', 'index_status', 1900000000000);
COMMIT;
-- verify
SELECT projectId, status, rowid FROM Issue INDEXED BY Issue_projectId_status_idx WHERE projectId > '8' LIMIT 200;
