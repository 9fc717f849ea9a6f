-- name: current-user
-- parameters
SELECT uniform(max(id)) AS user_id FROM users;
-- request
SELECT users.* FROM users WHERE users.id = :user_id ORDER BY users.id ASC LIMIT 1;
-- request
SELECT COUNT(*) FROM notifications WHERE notifications.user_id = :user_id AND notifications.read_at IS NULL;

-- name: sign-in
-- parameters
SELECT id AS user_id, email FROM users WHERE id = (SELECT uniform(max(id)) FROM users);
-- request
SELECT users.* FROM users WHERE users.email = :email LIMIT 1;
-- request
UPDATE users SET sign_in_count = COALESCE(sign_in_count, 0) + 1 WHERE users.id = :user_id;
-- verify
SELECT sign_in_count FROM users WHERE id = :user_id;

-- name: enrolled-courses
-- parameters
SELECT user_id FROM enrollments WHERE id = (SELECT uniform(max(id)) FROM enrollments);
SELECT DISTINCT teacher_id AS teacher_ids FROM courses JOIN enrollments ON courses.id = course_id WHERE user_id = :user_id ORDER BY title LIMIT 30;
-- request
SELECT DISTINCT courses.* FROM courses INNER JOIN enrollments ON courses.id = enrollments.course_id WHERE enrollments.user_id = :user_id
  ORDER BY courses.title, courses.id LIMIT 30;
-- request
SELECT users.* FROM users WHERE users.id IN (:teacher_ids);

-- name: unsubmitted-assignments
-- parameters
SELECT user_id FROM enrollments WHERE id = (SELECT uniform(max(id)) FROM enrollments);
-- request
SELECT assignments.id, assignments.title, assignments.due_at, courses.title FROM assignments INNER JOIN courses ON (assignments.course_id = courses.id)
  WHERE (assignments.course_id IN (SELECT U0.course_id FROM enrollments U0 WHERE (U0.state = 'active' AND U0.user_id = :user_id))
  AND NOT EXISTS (SELECT 1 AS a FROM submissions U0 WHERE (U0.assignment_id = (assignments.id) AND U0.user_id = :user_id) LIMIT 1))
  ORDER BY assignments.due_at DESC, assignments.id LIMIT 15;

-- name: course-roster
-- parameters
SELECT course_id FROM enrollments WHERE id = (SELECT uniform(max(id)) FROM enrollments);
-- request
SELECT COUNT(*) AS __count FROM enrollments WHERE (course_id = :course_id AND state = 'active');
-- request
SELECT enrollments.*, users.* FROM enrollments INNER JOIN users ON (enrollments.user_id = users.id)
  WHERE (enrollments.course_id = :course_id AND enrollments.state = 'active') ORDER BY users.name, enrollments.id LIMIT 25;

-- name: assignment-statistics
-- parameters
SELECT course_id FROM enrollments WHERE id = (SELECT uniform(max(id)) FROM enrollments);
-- request
SELECT assignments.id, assignments.title, COUNT(DISTINCT submissions.user_id), AVG(submissions.score),
  COUNT(submissions.id) FILTER (WHERE submissions.score IS NULL) FROM assignments
  LEFT OUTER JOIN submissions ON (assignments.id = submissions.assignment_id) WHERE assignments.course_id = :course_id
  GROUP BY assignments.id, assignments.title ORDER BY assignments.due_at;

-- name: show-submission
-- parameters
SELECT commentable_id AS submission_id FROM comments WHERE id = (SELECT uniform(max(id) / 3) * 3 - 1 FROM comments);
-- request
SELECT submissions.*, assignments.*, courses.title, users.name FROM submissions INNER JOIN assignments ON (submissions.assignment_id = assignments.id)
  INNER JOIN courses ON (assignments.course_id = courses.id) INNER JOIN users ON (submissions.user_id = users.id)
  WHERE submissions.id = :submission_id LIMIT 21;
-- request
SELECT comments.*, users.name FROM comments INNER JOIN users ON (comments.author_id = users.id)
  WHERE commentable_type = 'Submission' AND commentable_id = :submission_id ORDER BY comments.created_at;

-- name: grading-queue
-- parameters
SELECT teacher_id FROM courses WHERE id = (SELECT uniform(max(id)) FROM courses);
-- request
SELECT submissions.* FROM submissions INNER JOIN assignments ON assignments.id = submissions.assignment_id
  INNER JOIN courses ON courses.id = assignments.course_id WHERE courses.teacher_id = :teacher_id AND submissions.score IS NULL
  ORDER BY submissions.submitted_at ASC LIMIT 20 OFFSET 0;

-- name: submit-assignment
-- parameters
SELECT user_id, course_id, course_id * 8 AS assignment_id, words(500) AS body FROM enrollments WHERE id = (SELECT recent(max(id)) FROM enrollments);
-- request
BEGIN IMMEDIATE;
SELECT 1 AS one FROM enrollments WHERE enrollments.user_id = :user_id AND enrollments.course_id = :course_id LIMIT 1;
-- request
INSERT INTO submissions (assignment_id, user_id, body, submitted_at) VALUES (:assignment_id, :user_id, :body, '2027-01-01 00:00:00') RETURNING id;
-- request
COMMIT;
-- verify
SELECT * FROM submissions WHERE user_id = :user_id ORDER BY id DESC LIMIT 1;

-- name: list-notifications
-- parameters
SELECT user_id FROM notifications WHERE id = (SELECT uniform(max(id)) FROM notifications);
-- request
SELECT notifications.* FROM notifications WHERE notifications.user_id = :user_id ORDER BY notifications.created_at DESC LIMIT 20 OFFSET 0;

-- name: mark-notifications-read
-- parameters
SELECT user_id FROM notifications WHERE id = (SELECT uniform(max(id)) FROM notifications);
-- request
UPDATE notifications SET read_at = '2027-01-01 00:00:00' WHERE notifications.user_id = :user_id AND notifications.read_at IS NULL;
-- verify
SELECT id, read_at FROM notifications WHERE user_id = :user_id ORDER BY id DESC LIMIT 50;

-- name: search-catalog
-- parameters
SELECT '%' || word(20 + uniform(200)) || '%' AS pattern;
-- request
SELECT courses.id, courses.title, users.name, (SELECT COUNT(*) FROM enrollments U0 WHERE U0.course_id = (courses.id)) AS student_count FROM courses
  INNER JOIN users ON (courses.teacher_id = users.id) WHERE (courses.state = 'published' AND courses.title LIKE :pattern ESCAPE '\')
  ORDER BY courses.created_at DESC LIMIT 24;

-- name: course-activity
-- parameters
SELECT course_id, datetime(created_at, '-28 days') AS start_time, created_at AS end_time FROM page_views
  WHERE id = (SELECT recent(max(id)) FROM page_views);
-- request
SELECT date(created_at), COUNT(*), COUNT(DISTINCT user_id), SUM(duration_seconds) FROM page_views
  WHERE course_id = :course_id AND created_at BETWEEN :start_time AND :end_time GROUP BY 1 ORDER BY 1;

-- name: admin-enrollment-list
-- parameters
SELECT (skewed(5) - 1) * 100 AS row_offset;
-- request
SELECT COUNT(*) AS __count FROM enrollments;
-- request
SELECT enrollments.*, courses.title, users.email FROM enrollments INNER JOIN courses ON (enrollments.course_id = courses.id)
  INNER JOIN users ON (enrollments.user_id = users.id) ORDER BY enrollments.id DESC LIMIT 100 OFFSET :row_offset;

-- name: claim-jobs
UPDATE jobs SET locked_by = 'worker-1' WHERE id IN (SELECT id FROM jobs WHERE finished_at IS NULL AND locked_by IS NULL
  AND run_at <= '2027-01-01 00:00:00' ORDER BY priority ASC, run_at ASC LIMIT 5);
-- verify
SELECT id, locked_by FROM jobs WHERE finished_at IS NULL ORDER BY priority, run_at LIMIT 6;
