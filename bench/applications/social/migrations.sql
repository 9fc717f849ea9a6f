-- name: migrate-create-table
select "id", "hash" from "__drizzle_migrations" order by "created_at" desc limit 1;
-- request
begin;
CREATE TABLE `bookmarks` (`user_id` integer NOT NULL REFERENCES `users` (`id`), `post_id` integer NOT NULL REFERENCES `posts` (`id`),
  PRIMARY KEY (`user_id`, `post_id`));
CREATE INDEX `bookmarks_post_idx` ON `bookmarks` (`post_id`);
ALTER TABLE `posts` ADD `edited_at` integer;
insert into "__drizzle_migrations" ("hash", "created_at") values ('bookmarks', 1);
commit;
-- verify
SELECT edited_at, (SELECT count(*) FROM bookmarks), (SELECT hash FROM __drizzle_migrations) FROM posts WHERE id = 1;

-- name: migrate-replace-index
begin;
DROP INDEX `follows_followee_idx`;
CREATE INDEX `follows_followee_follower_idx` ON `follows` (`followee_id`, `follower_id`);
insert into "__drizzle_migrations" ("hash", "created_at") values ('covering', 1);
commit;
-- verify
SELECT follower_id FROM follows INDEXED BY follows_followee_follower_idx WHERE followee_id = 500;

-- name: migrate-backfill-counter
begin;
ALTER TABLE `users` ADD `post_count` integer DEFAULT 0 NOT NULL;
UPDATE `users` SET `post_count` = (SELECT count(*) FROM `posts` WHERE `author_id` = `users`.`id`);
insert into "__drizzle_migrations" ("hash", "created_at") values ('counter', 1);
commit;
-- verify
SELECT id, post_count FROM users WHERE id BETWEEN 500 AND 700;
