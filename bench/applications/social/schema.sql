-- A social network in the style of Drizzle: integer keys, Unix times, composite primary keys.
CREATE TABLE __drizzle_migrations (id integer PRIMARY KEY, hash text NOT NULL, created_at numeric);
CREATE TABLE users (id integer PRIMARY KEY NOT NULL, handle text NOT NULL, name text NOT NULL, bio text, created_at integer NOT NULL);
CREATE UNIQUE INDEX users_handle_unique ON users (handle);
CREATE TABLE posts (id integer PRIMARY KEY NOT NULL, author_id integer NOT NULL REFERENCES users (id) ON DELETE cascade,
  body text NOT NULL, metadata text NOT NULL, like_count integer DEFAULT 0 NOT NULL, created_at integer NOT NULL);
CREATE INDEX posts_author_created_idx ON posts (author_id, created_at);
CREATE INDEX posts_created_idx ON posts (created_at);
CREATE TABLE comments (id integer PRIMARY KEY NOT NULL, post_id integer NOT NULL REFERENCES posts (id) ON DELETE cascade,
  author_id integer NOT NULL REFERENCES users (id) ON DELETE cascade, body text NOT NULL, created_at integer NOT NULL);
CREATE INDEX comments_post_idx ON comments (post_id);
CREATE INDEX comments_author_idx ON comments (author_id);
CREATE TABLE follows (follower_id integer NOT NULL REFERENCES users (id) ON DELETE cascade,
  followee_id integer NOT NULL REFERENCES users (id) ON DELETE cascade, PRIMARY KEY (follower_id, followee_id));
CREATE INDEX follows_followee_idx ON follows (followee_id);
CREATE TABLE likes (user_id integer NOT NULL REFERENCES users (id) ON DELETE cascade,
  post_id integer NOT NULL REFERENCES posts (id) ON DELETE cascade, PRIMARY KEY (user_id, post_id));
CREATE INDEX likes_post_idx ON likes (post_id);
CREATE TABLE tags (id integer PRIMARY KEY NOT NULL, name text NOT NULL);
CREATE UNIQUE INDEX tags_name_unique ON tags (name);
CREATE TABLE posts_to_tags (post_id integer NOT NULL REFERENCES posts (id) ON DELETE cascade,
  tag_id integer NOT NULL REFERENCES tags (id), PRIMARY KEY (post_id, tag_id));
CREATE INDEX posts_to_tags_tag_idx ON posts_to_tags (tag_id);
