-- name: add-counter-cache
BEGIN IMMEDIATE;
ALTER TABLE courses ADD enrollments_count INTEGER DEFAULT 0 NOT NULL;
UPDATE courses SET enrollments_count = (SELECT COUNT(*) FROM enrollments WHERE enrollments.course_id = courses.id AND enrollments.state = 'active');
COMMIT;
-- verify
SELECT sum(enrollments_count), max(enrollments_count) FROM courses;

-- name: replace-notification-index
BEGIN IMMEDIATE;
CREATE INDEX index_notifications_on_user_id_and_created_at ON notifications (user_id, created_at);
DROP INDEX index_notifications_on_user_id;
COMMIT;
-- verify
SELECT id FROM notifications INDEXED BY index_notifications_on_user_id_and_created_at WHERE user_id = 9 ORDER BY created_at DESC LIMIT 20;

-- name: rename-column
ALTER TABLE submissions RENAME COLUMN score TO grade;
-- verify
SELECT id, grade FROM submissions ORDER BY id DESC LIMIT 5;

-- name: purge-finished-jobs
-- parameters
SELECT run_at AS cutoff_time FROM jobs WHERE id = (SELECT max(id) / 10 FROM jobs);
-- request
DELETE FROM jobs WHERE jobs.finished_at < :cutoff_time;
-- verify
SELECT count(*), min(finished_at) FROM jobs WHERE finished_at IS NOT NULL;
