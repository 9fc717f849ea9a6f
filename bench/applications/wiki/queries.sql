-- name: session-user-article
-- parameters
SELECT uuid(uniform(max(id) * 3)) AS session, uniform(max(id) / 4) AS user, word(uniform(max(id))) AS slug FROM wiki_article;
-- request
SELECT "session_data" FROM "django_session" WHERE ("expire_date" > '2023-01-01 00:00:00' AND "session_key" = :session) LIMIT 21;
-- request
SELECT "id", "username", "is_active", "last_login" FROM "auth_user" WHERE "auth_user"."id" = :user LIMIT 21;
-- request
SELECT "wiki_article"."title", "wiki_article"."body", "auth_user"."username", "wiki_space"."name" FROM "wiki_article"
  INNER JOIN "auth_user" ON ("wiki_article"."author_id" = "auth_user"."id")
  INNER JOIN "wiki_space" ON ("wiki_article"."space_id" = "wiki_space"."id") WHERE "wiki_article"."slug" = :slug LIMIT 21;

-- name: search-ranked
-- The term is in about 0.7% of the articles.
-- parameters
SELECT word(5000 + uniform(500)) AS term;
-- request
SELECT rowid, title FROM wiki_search WHERE wiki_search MATCH :term ORDER BY rank LIMIT 20;

-- name: search-snippets-with-join
-- parameters
SELECT word(300 + uniform(300)) || ' ' || word(1000 + uniform(1000)) AS terms;
-- request
SELECT a.slug, u.username, snippet(wiki_search, 1, '<b>', '</b>', '...', 12) FROM wiki_search
  JOIN wiki_article a ON a.id = wiki_search.rowid JOIN auth_user u ON u.id = a.author_id
  WHERE wiki_search MATCH :terms AND u.is_active ORDER BY bm25(wiki_search, 10.0, 1.0), a.id LIMIT 10;

-- name: search-prefix
-- parameters
SELECT 'title: ' || substr(word(100 + uniform(6000)), 1, 4) || '*' AS prefix;
-- request
SELECT rowid, title FROM wiki_search WHERE wiki_search MATCH :prefix ORDER BY rowid DESC LIMIT 8;

-- name: recent-changes-prefetch-related
-- parameters
SELECT 25 * (skewed(20) - 1) AS offset;
SELECT id AS articles FROM wiki_article ORDER BY modified DESC LIMIT 25 OFFSET :offset;
-- request
SELECT "wiki_article"."id", "wiki_article"."title", "auth_user"."username" FROM "wiki_article"
  INNER JOIN "auth_user" ON ("wiki_article"."author_id" = "auth_user"."id") ORDER BY "wiki_article"."modified" DESC LIMIT 25 OFFSET :offset;
-- request
SELECT ("wiki_article_tags"."article_id") AS "_prefetch_related_val_article_id", "wiki_tag"."id", "wiki_tag"."name" FROM "wiki_tag"
  INNER JOIN "wiki_article_tags" ON ("wiki_tag"."id" = "wiki_article_tags"."tag_id") WHERE "wiki_article_tags"."article_id" IN (:articles);

-- name: tag-paginator
-- parameters
SELECT uniform(1000) AS tag;
-- request
SELECT COUNT(*) AS "__count" FROM "wiki_article" INNER JOIN "wiki_article_tags" ON ("wiki_article"."id" = "wiki_article_tags"."article_id")
  WHERE "wiki_article_tags"."tag_id" = :tag;
-- request
SELECT DISTINCT "wiki_article"."id", "wiki_article"."title" FROM "wiki_article"
  INNER JOIN "wiki_article_tags" ON ("wiki_article"."id" = "wiki_article_tags"."article_id")
  WHERE "wiki_article_tags"."tag_id" = :tag ORDER BY "wiki_article"."title" ASC LIMIT 20;

-- name: annotate-count-and-subquery
-- parameters
SELECT uniform(max(id) / 50) AS user FROM auth_user;
-- request
SELECT "wiki_article"."id", "wiki_article"."title", COUNT("wiki_revision"."id") AS "revision_count",
  (SELECT U1."username" FROM "wiki_revision" U0 INNER JOIN "auth_user" U1 ON (U0."user_id" = U1."id")
    WHERE U0."article_id" = ("wiki_article"."id") ORDER BY U0."id" DESC LIMIT 1) AS "last_editor"
  FROM "wiki_article" LEFT OUTER JOIN "wiki_revision" ON ("wiki_article"."id" = "wiki_revision"."article_id")
  WHERE "wiki_article"."author_id" = :user GROUP BY "wiki_article"."id", "wiki_article"."title" ORDER BY 3 DESC, 1 LIMIT 20;

-- name: window-top-articles
-- parameters
SELECT 20 + uniform(280) AS spaces FROM wiki_space LIMIT 3;
-- request
SELECT * FROM (SELECT "space_id", "title", ROW_NUMBER() OVER (PARTITION BY "space_id" ORDER BY "view_count" DESC, "id") AS "position"
  FROM "wiki_article" WHERE "space_id" IN (:spaces)) "qualify" WHERE "position" <= 5;

-- name: breadcrumbs-recursive
-- Each ancestor is one more dependent round.
-- parameters
SELECT uniform(max(id)) AS article FROM wiki_article;
WITH RECURSIVE chain(id) AS (SELECT :article UNION ALL SELECT parent_id FROM wiki_article JOIN chain USING (id))
  SELECT count(id) - 1 AS extra_rounds FROM chain;
-- request
WITH RECURSIVE ancestors(id, title, parent_id) AS (SELECT id, title, parent_id FROM wiki_article WHERE id = :article
  UNION ALL SELECT a.id, a.title, a.parent_id FROM wiki_article a JOIN ancestors ON a.id = ancestors.parent_id) SELECT id, title FROM ancestors;

-- name: revision-history-overflow
-- The selected columns are stored after a long text, so SQLite follows the overflow chains.
-- parameters
SELECT 10 + uniform(200) AS article;
-- request
SELECT "wiki_revision"."id", "wiki_revision"."created", "auth_user"."username" FROM "wiki_revision"
  INNER JOIN "auth_user" ON ("wiki_revision"."user_id" = "auth_user"."id")
  WHERE "wiki_revision"."article_id" = :article ORDER BY "wiki_revision"."created" DESC LIMIT 50;

-- name: attachments-large-values
-- parameters
SELECT uniform((SELECT max(id) FROM wiki_attachment)) AS attachments FROM wiki_space LIMIT 4;
-- request
SELECT "id", "filename", "content" FROM "wiki_attachment" WHERE "wiki_attachment"."id" IN (:attachments);

-- name: edit-article-interactive
-- parameters
SELECT uniform(max(id)) AS article, uniform(max(id) / 4) AS user, words(400) || ' edited' AS body FROM wiki_article;
-- request
BEGIN IMMEDIATE;
SELECT "id", "title", "body" FROM "wiki_article" WHERE "wiki_article"."id" = :article LIMIT 21;
-- request
UPDATE "wiki_article" SET "body" = :body, "modified" = '2030-01-01 00:00:00' WHERE "wiki_article"."id" = :article;
-- request
INSERT INTO "wiki_revision" ("content", "created", "article_id", "user_id") VALUES (:body, '2030-01-01 00:00:00', :article, :user)
  RETURNING "wiki_revision"."id";
-- request
COMMIT;
-- verify
SELECT rowid, body FROM wiki_search WHERE wiki_search MATCH 'edited';

-- name: clear-expired-sessions
-- parameters
SELECT datetime(min(expire_date), '+1 day') AS cutoff FROM django_session;
-- request
DELETE FROM "django_session" WHERE "django_session"."expire_date" < :cutoff;
SELECT changes();
-- verify
SELECT session_key FROM django_session ORDER BY expire_date LIMIT 5;
