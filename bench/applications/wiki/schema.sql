-- A knowledge base in the style of Django, with an FTS5 index that triggers maintain, and large values.
CREATE TABLE "django_migrations" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "app" varchar(255) NOT NULL, "name" varchar(255) NOT NULL);
CREATE TABLE "auth_user" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "username" varchar(150) NOT NULL UNIQUE,
  "password" varchar(128) NOT NULL, "is_active" bool NOT NULL, "last_login" datetime NULL);
CREATE TABLE "django_session" ("session_key" varchar(40) NOT NULL PRIMARY KEY, "session_data" text NOT NULL, "expire_date" datetime NOT NULL);
CREATE INDEX "django_session_expire_date" ON "django_session" ("expire_date");
CREATE TABLE "wiki_space" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "name" varchar(100) NOT NULL);
CREATE TABLE "wiki_article" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "slug" varchar(50) NOT NULL UNIQUE,
  "title" varchar(200) NOT NULL, "body" text NOT NULL, "view_count" integer NOT NULL, "modified" datetime NOT NULL,
  "author_id" integer NOT NULL REFERENCES "auth_user" ("id") DEFERRABLE INITIALLY DEFERRED,
  "space_id" bigint NOT NULL REFERENCES "wiki_space" ("id") DEFERRABLE INITIALLY DEFERRED,
  "parent_id" bigint NULL REFERENCES "wiki_article" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX "wiki_article_modified" ON "wiki_article" ("modified");
CREATE INDEX "wiki_article_author_id" ON "wiki_article" ("author_id");
CREATE INDEX "wiki_article_space_id" ON "wiki_article" ("space_id");
CREATE INDEX "wiki_article_parent_id" ON "wiki_article" ("parent_id");
CREATE TABLE "wiki_revision" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "content" text NOT NULL, "created" datetime NOT NULL,
  "article_id" bigint NOT NULL REFERENCES "wiki_article" ("id") DEFERRABLE INITIALLY DEFERRED,
  "user_id" integer NOT NULL REFERENCES "auth_user" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX "wiki_revision_article_id" ON "wiki_revision" ("article_id");
CREATE INDEX "wiki_revision_user_id" ON "wiki_revision" ("user_id");
CREATE TABLE "wiki_attachment" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "filename" varchar(255) NOT NULL, "content" text NOT NULL,
  "article_id" bigint NOT NULL REFERENCES "wiki_article" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX "wiki_attachment_article_id" ON "wiki_attachment" ("article_id");
CREATE TABLE "wiki_tag" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "name" varchar(100) NOT NULL UNIQUE);
CREATE TABLE "wiki_article_tags" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT,
  "article_id" bigint NOT NULL REFERENCES "wiki_article" ("id") DEFERRABLE INITIALLY DEFERRED,
  "tag_id" bigint NOT NULL REFERENCES "wiki_tag" ("id") DEFERRABLE INITIALLY DEFERRED);
CREATE UNIQUE INDEX "wiki_article_tags_article_id_tag_id_uniq" ON "wiki_article_tags" ("article_id", "tag_id");
CREATE INDEX "wiki_article_tags_tag_id" ON "wiki_article_tags" ("tag_id");
CREATE VIRTUAL TABLE wiki_search USING fts5(title, body, content = 'wiki_article', content_rowid = 'id');
CREATE TRIGGER wiki_search_insert AFTER INSERT ON wiki_article BEGIN
  INSERT INTO wiki_search (rowid, title, body) VALUES (new.id, new.title, new.body);
END;
CREATE TRIGGER wiki_search_delete AFTER DELETE ON wiki_article BEGIN
  INSERT INTO wiki_search (wiki_search, rowid, title, body) VALUES ('delete', old.id, old.title, old.body);
END;
CREATE TRIGGER wiki_search_update AFTER UPDATE OF title, body ON wiki_article BEGIN
  INSERT INTO wiki_search (wiki_search, rowid, title, body) VALUES ('delete', old.id, old.title, old.body);
  INSERT INTO wiki_search (rowid, title, body) VALUES (new.id, new.title, new.body);
END;
