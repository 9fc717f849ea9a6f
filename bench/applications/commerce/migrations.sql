-- name: migrate-add-reference
SELECT "schema_migrations"."version" FROM "schema_migrations" ORDER BY "schema_migrations"."version" ASC;
-- request
BEGIN IMMEDIATE TRANSACTION;
ALTER TABLE "categories" ADD "parent_id" integer;
-- request
CREATE INDEX "index_categories_on_parent_id" ON "categories" ("parent_id");
-- request
INSERT INTO "schema_migrations" ("version") VALUES ('20300101000001') RETURNING "version";
-- request
COMMIT TRANSACTION;
-- verify
SELECT count(*) FROM categories INDEXED BY index_categories_on_parent_id WHERE parent_id IS NULL;

-- name: migrate-drop-index
BEGIN IMMEDIATE TRANSACTION;
DROP INDEX "index_orders_on_state";
-- request
INSERT INTO "schema_migrations" ("version") VALUES ('20300101000002') RETURNING "version";
-- request
COMMIT TRANSACTION;
-- verify
SELECT name FROM pragma_index_list('orders') ORDER BY name;

-- name: migrate-drop-column
BEGIN IMMEDIATE TRANSACTION;
ALTER TABLE "products" DROP COLUMN "legacy_code";
-- request
INSERT INTO "schema_migrations" ("version") VALUES ('20300101000003') RETURNING "version";
-- request
COMMIT TRANSACTION;
-- verify
SELECT * FROM products ORDER BY slug LIMIT 50;

-- name: migrate-update-all
BEGIN IMMEDIATE TRANSACTION;
UPDATE "orders" SET "state" = 'chargeback' WHERE "orders"."state" = 'disputed';
-- request
INSERT INTO "schema_migrations" ("version") VALUES ('20300101000004') RETURNING "version";
-- request
COMMIT TRANSACTION;
-- verify
SELECT count(*), sum(id) FROM orders WHERE state = 'chargeback';
SELECT id, state FROM orders WHERE id <= 500;
