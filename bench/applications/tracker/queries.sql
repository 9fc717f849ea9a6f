-- name: find-unique
-- parameters
SELECT word(uniform(max(rowid))) || '@example.com' AS email FROM User;
-- request
SELECT `main`.`User`.`id`, `main`.`User`.`name`, `main`.`User`.`settings` FROM `main`.`User`
  WHERE (`main`.`User`.`email` = :email AND 1=1) LIMIT 1 OFFSET 0;

-- name: issue-include-relations
-- Each level of an `include` is one request, with the keys of the previous answer.
-- parameters
SELECT uuid(2e9 + uniform(max(rowid) / 100)) AS issue FROM Issue;
SELECT DISTINCT authorId AS authors FROM Comment WHERE issueId = :issue;
-- request
SELECT `id`, `title`, `description`, `status`, `estimate` FROM `main`.`Issue` WHERE (`id` = :issue AND 1=1) LIMIT 1 OFFSET 0;
-- request
SELECT `id`, `body`, `authorId`, `issueId` FROM `main`.`Comment` WHERE `issueId` IN (:issue) ORDER BY `createdAt` ASC LIMIT -1 OFFSET 0;
-- request
SELECT `id`, `name` FROM `main`.`User` WHERE `id` IN (:authors) LIMIT -1 OFFSET 0;

-- name: cursor-page
-- parameters
SELECT uniform(max(rowid)) AS row FROM Issue;
SELECT id AS issue, projectId AS project FROM Issue WHERE rowid = :row;
-- request
SELECT `id`, `title`, `status`, `assigneeId` FROM `main`.`Issue`
  WHERE (`projectId` = :project AND `createdAt` <= (SELECT `createdAt` FROM `main`.`Issue` WHERE (`id`) = (:issue)))
  ORDER BY `createdAt` DESC LIMIT 50 OFFSET 1;

-- name: labels-many-to-many
-- parameters
SELECT uuid(1e9 + uniform(max(rowid) / 10)) AS project FROM Project;
SELECT id AS issues FROM Issue WHERE projectId = :project ORDER BY createdAt DESC LIMIT 30;
SELECT DISTINCT B AS labels FROM _IssueToLabel WHERE A IN (:issues);
-- request
SELECT `id`, `title` FROM `main`.`Issue` WHERE `projectId` = :project ORDER BY `createdAt` DESC LIMIT 30 OFFSET 0;
-- request
SELECT `A`, `B` FROM `main`.`_IssueToLabel` WHERE `A` IN (:issues);
-- request
SELECT `id`, `name`, `color` FROM `main`.`Label` WHERE (1=1 AND `id` IN (:labels)) LIMIT -1 OFFSET 0;

-- name: relation-count-projects
-- `_count` joins a GROUP BY over the whole index of the child table.
-- parameters
SELECT uniform(max(rowid)) AS row FROM Project;
SELECT ownerId AS owner FROM Project WHERE rowid = :row;
-- request
SELECT `Project`.`id`, `Project`.`name`, COALESCE(`aggr_selection_0_Issue`.`_aggr_count_issues`, 0) FROM `main`.`Project`
  LEFT JOIN (SELECT `projectId`, COUNT(*) AS `_aggr_count_issues` FROM `main`.`Issue` WHERE 1=1 GROUP BY `projectId`) AS `aggr_selection_0_Issue`
  ON (`Project`.`id` = `aggr_selection_0_Issue`.`projectId`) WHERE `Project`.`ownerId` = :owner ORDER BY `Project`.`id` LIMIT 20 OFFSET 0;

-- name: relation-count-comments
-- parameters
SELECT uuid(1e9 + uniform(max(rowid) / 2)) AS project FROM Project;
-- request
SELECT `Issue`.`id`, `Issue`.`title`, COALESCE(`aggr_selection_0_Comment`.`_aggr_count_comments`, 0) FROM `main`.`Issue`
  LEFT JOIN (SELECT `issueId`, COUNT(*) AS `_aggr_count_comments` FROM `main`.`Comment` WHERE 1=1 GROUP BY `issueId`) AS `aggr_selection_0_Comment`
  ON (`Issue`.`id` = `aggr_selection_0_Comment`.`issueId`) WHERE `Issue`.`projectId` = :project ORDER BY `Issue`.`createdAt` DESC LIMIT 20 OFFSET 0;

-- name: count-assigned
-- parameters
SELECT uuid(skewed(max(rowid))) AS user FROM User;
-- request
SELECT COUNT(*) FROM (SELECT `id` FROM `main`.`Issue` WHERE (`assigneeId` = :user AND `status` IN ('OPEN', 'STARTED')) LIMIT -1 OFFSET 0) AS `sub`;

-- name: board-group-by
-- parameters
SELECT uuid(1e9 + uniform(max(rowid) / 5)) AS project FROM Project;
-- request
SELECT COUNT(*), SUM(`estimate`), `status` FROM `main`.`Issue` WHERE `projectId` = :project GROUP BY `status` LIMIT -1 OFFSET 0;

-- name: relation-filter-some
-- parameters
SELECT uuid(1e9 + uniform(max(rowid) / 5)) AS project, word(uniform(3)) AS label FROM Project;
-- request
SELECT `id`, `title` FROM `main`.`Issue` WHERE (`projectId` = :project AND EXISTS (SELECT `t0`.`A` FROM `main`.`_IssueToLabel` AS `t0`
  INNER JOIN `main`.`Label` AS `j0` ON (`j0`.`id`) = (`t0`.`B`) WHERE (`j0`.`name` = :label AND (`Issue`.`id`) = (`t0`.`A`) AND `t0`.`A` IS NOT NULL)))
  ORDER BY `createdAt` DESC LIMIT 20 OFFSET 0;

-- name: contains-search
-- parameters
SELECT uuid(1e9 + uniform(max(rowid) / 5)) AS project, '%' || word(500 + uniform(500)) || '%' AS pattern FROM Project;
-- request
SELECT `id`, `title` FROM `main`.`Issue` WHERE (`projectId` = :project AND (`title` LIKE :pattern OR `description` LIKE :pattern))
  ORDER BY `createdAt` DESC LIMIT 20 OFFSET 0;

-- name: activity-feed
-- parameters
SELECT uuid(uniform(max(rowid) / 10)) AS user FROM User;
-- request
SELECT `Comment`.`id`, `Comment`.`body` FROM `main`.`Comment` LEFT JOIN `main`.`Issue` AS `j0` ON (`j0`.`id`) = (`Comment`.`issueId`)
  WHERE (`j0`.`assigneeId` = :user AND (`j0`.`id` IS NOT NULL)) ORDER BY `Comment`.`createdAt` DESC LIMIT 30 OFFSET 0;

-- name: nested-create-interactive
-- parameters
SELECT uuid(1e9 + uniform(max(rowid))) AS project, uuid(uniform(max(rowid))) AS user, uuid(5e9 + uniform(1e9)) AS issue,
  uuid(4e9 + uniform(max(rowid) / 2)) AS label, words(80) AS description FROM Project;
-- request
BEGIN IMMEDIATE;
-- request
INSERT INTO `main`.`Issue` (`id`, `title`, `description`, `status`, `createdAt`, `projectId`, `assigneeId`)
  VALUES (:issue, 'New issue', :description, 'OPEN', 1900000000000, :project, :user) RETURNING `id`;
-- request
INSERT OR IGNORE INTO `main`.`_IssueToLabel` (`A`, `B`) VALUES (:issue, :label);
-- request
SELECT `id`, `title`, `estimate` FROM `main`.`Issue` WHERE `id` = :issue LIMIT 1 OFFSET 0;
-- request
COMMIT;
-- verify
SELECT description, B FROM Issue JOIN _IssueToLabel ON A = id WHERE id = :issue;
