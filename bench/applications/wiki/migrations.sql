-- name: migrate-rename-column
BEGIN;
ALTER TABLE "wiki_revision" RENAME COLUMN "created" TO "created_at";
-- request
INSERT INTO "django_migrations" ("app", "name") VALUES ('wiki', '0002_rename_created') RETURNING "django_migrations"."id";
-- request
COMMIT;
-- verify
SELECT created_at FROM wiki_revision WHERE id = 1;

-- name: migrate-remake-table
PRAGMA foreign_keys = OFF;
BEGIN;
CREATE TABLE "new__wiki_article_tags" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "weight" integer NOT NULL,
  "article_id" bigint NOT NULL REFERENCES "wiki_article" ("id") DEFERRABLE INITIALLY DEFERRED,
  "tag_id" bigint NOT NULL REFERENCES "wiki_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
-- request
INSERT INTO "new__wiki_article_tags" ("id", "article_id", "tag_id", "weight") SELECT "id", "article_id", "tag_id", 1 FROM "wiki_article_tags";
-- request
DROP TABLE "wiki_article_tags";
-- request
ALTER TABLE "new__wiki_article_tags" RENAME TO "wiki_article_tags";
-- request
CREATE UNIQUE INDEX "wiki_article_tags_article_id_tag_id_uniq" ON "wiki_article_tags" ("article_id", "tag_id");
-- request
CREATE INDEX "wiki_article_tags_tag_id" ON "wiki_article_tags" ("tag_id");
-- request
INSERT INTO "django_migrations" ("app", "name") VALUES ('wiki', '0002_tag_weight') RETURNING "django_migrations"."id";
-- request
COMMIT;
-- verify
SELECT article_id, weight FROM wiki_article_tags WHERE tag_id = 1000;

-- name: migrate-foreign-key-check
BEGIN;
ALTER TABLE "wiki_article" ADD COLUMN "reviewer_id" integer NULL REFERENCES "auth_user" ("id") DEFERRABLE INITIALLY DEFERRED;
-- request
PRAGMA foreign_key_check("wiki_article");
-- request
INSERT INTO "django_migrations" ("app", "name") VALUES ('wiki', '0002_reviewer') RETURNING "django_migrations"."id";
-- request
COMMIT;
-- verify
SELECT id, reviewer_id FROM wiki_article WHERE id = 1;
