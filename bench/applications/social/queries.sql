-- name: profile-with-counts
-- parameters
SELECT word(uniform(max(id))) AS handle FROM users;
-- request
select "id", "name", "bio", (select count(*) from "follows" where "followee_id" = "users"."id") as "followers",
  (select count(*) from "follows" where "follower_id" = "users"."id") as "following",
  (select count(*) from "posts" where "author_id" = "users"."id") as "posts" from "users" where "handle" = :handle limit 1;

-- name: home-feed
-- parameters
SELECT uniform(max(id)) AS user FROM users;
-- request
select "posts"."id", "posts"."body", "users"."handle" from "posts" inner join "users" on "users"."id" = "posts"."author_id"
  where "posts"."author_id" in (select "followee_id" from "follows" where "follower_id" = :user)
  order by "posts"."created_at" desc limit 20;

-- name: global-feed-with-viewer-state
-- parameters
SELECT uniform(max(id)) AS user FROM users;
-- request
select "posts"."id", "posts"."body", "posts"."metadata" ->> 'image', "users"."handle",
  exists (select 1 from "likes" where "user_id" = :user and "post_id" = "posts"."id"),
  (select count(*) from "comments" where "post_id" = "posts"."id")
  from "posts" left join "users" on "users"."id" = "posts"."author_id" order by "posts"."created_at" desc limit 25;

-- name: post-nested-json
-- parameters
SELECT uniform(max(id) / 200) AS post FROM posts;
-- request
select "id", "body",
  (select json_array("handle", "name") from (select * from "users" "author" where "author"."id" = "posts"."author_id" limit 1)) as "author",
  (select coalesce(json_group_array(json_array("id", "body",
      (select json_array("handle", "bio") from (select * from "users" where "users"."id" = "posts_comments"."author_id" limit 1)))), json_array())
    from (select * from "comments" where "post_id" = "posts"."id" order by "created_at" desc limit 50) "posts_comments") as "comments"
  from "posts" where "posts"."id" = :post limit 1;

-- name: user-posts-tags-nested-json
-- parameters
SELECT uniform(max(id) / 20) AS user FROM users;
-- request
select "handle", (select coalesce(json_group_array(json_array("id", "body",
    (select coalesce(json_group_array(json_array("tag_id",
        (select json_array("name") from (select * from "tags" where "tags"."id" = "link"."tag_id" limit 1)))), json_array())
      from "posts_to_tags" "link" where "link"."post_id" = "users_posts"."id"))), json_array())
  from (select * from "posts" where "author_id" = "users"."id" order by "created_at" desc limit 20) "users_posts") as "posts"
  from "users" where "id" = :user limit 1;

-- name: tag-page-narrow-rows
-- The index on tag_id does not cover post_id, so each match is a lookup in a table of narrow rows.
-- parameters
SELECT uniform(max(id) / 4) AS tag FROM tags;
-- request
select "posts"."id", "posts"."body", "users"."name" from "posts_to_tags"
  inner join "posts" on "posts"."id" = "posts_to_tags"."post_id" inner join "users" on "users"."id" = "posts"."author_id"
  where "posts_to_tags"."tag_id" = :tag order by "posts"."created_at" desc limit 20;

-- name: followers-narrow-rows
-- parameters
SELECT uniform(max(id) / 50) AS user FROM users;
-- request
select "users"."id", "users"."handle", "users"."bio" from "follows" inner join "users" on "users"."id" = "follows"."follower_id"
  where "follows"."followee_id" = :user limit 50;

-- name: follow-suggestions
-- parameters
SELECT uniform(max(id)) AS user FROM users;
-- request
select "users"."handle", count(*) as "mutual" from "follows" "first"
  inner join "follows" "second" on "second"."follower_id" = "first"."followee_id" inner join "users" on "users"."id" = "second"."followee_id"
  where "first"."follower_id" = :user and "second"."followee_id" not in (select "followee_id" from "follows" where "follower_id" = :user)
  group by "users"."id" order by "mutual" desc, "users"."id" limit 10;

-- name: liked-posts-keyset-page
-- parameters
SELECT uniform(max(id) / 500) AS user, max(id) / 2 AS cursor FROM posts;
-- request
select "posts"."id", "posts"."body" from "likes" inner join "posts" on "posts"."id" = "likes"."post_id"
  where "likes"."user_id" = :user and "likes"."post_id" < :cursor order by "likes"."post_id" desc limit 30;

-- name: trending-tags
-- parameters
SELECT max(created_at) - 86400 AS since FROM posts;
-- request
select "tags"."name", count(*) as "uses" from "posts_to_tags" inner join "tags" on "tags"."id" = "tag_id"
  where "post_id" in (select "id" from "posts" where "created_at" > :since) group by "tags"."name" order by "uses" desc, "tags"."name" limit 10;

-- name: like-batch
-- parameters
SELECT uniform(max(id)) AS post, uniform(max(id) / 10) AS user FROM posts;
-- request
begin immediate;
insert into "likes" ("user_id", "post_id") values (:user, :post) on conflict do nothing;
update "posts" set "like_count" = "like_count" + 1 where "id" = :post returning "like_count";
commit;
-- verify
SELECT like_count, (SELECT count(*) FROM likes WHERE post_id = :post) FROM posts WHERE id = :post;

-- name: delete-account-cascade
-- parameters
SELECT max(id) / 4 + uniform(max(id) / 4) AS user FROM users;
-- request
delete from "users" where "id" = :user returning "handle";
-- verify
SELECT (SELECT count(*) FROM posts WHERE author_id = :user), (SELECT count(*) FROM likes WHERE user_id = :user);
