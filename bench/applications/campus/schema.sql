-- A learning management system. Its statements have the shapes of Rails and Django, with integer keys.
CREATE TABLE users (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, email VARCHAR NOT NULL, name VARCHAR NOT NULL, password_digest VARCHAR NOT NULL,
  preferences TEXT, sign_in_count INTEGER NOT NULL, created_at DATETIME NOT NULL);
CREATE UNIQUE INDEX index_users_on_email ON users (email);
CREATE TABLE courses (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, teacher_id INTEGER NOT NULL REFERENCES users (id), title VARCHAR NOT NULL,
  syllabus TEXT NOT NULL, state VARCHAR NOT NULL, created_at DATETIME NOT NULL);
CREATE INDEX index_courses_on_teacher_id ON courses (teacher_id);
CREATE TABLE enrollments (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, course_id INTEGER NOT NULL REFERENCES courses (id),
  user_id INTEGER NOT NULL REFERENCES users (id), state VARCHAR NOT NULL, created_at DATETIME NOT NULL);
CREATE INDEX index_enrollments_on_course_id ON enrollments (course_id);
CREATE INDEX index_enrollments_on_user_id ON enrollments (user_id);
CREATE TABLE assignments (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, course_id INTEGER NOT NULL REFERENCES courses (id), title VARCHAR NOT NULL,
  description TEXT NOT NULL, points INTEGER NOT NULL, due_at DATETIME NOT NULL);
CREATE INDEX index_assignments_on_course_id ON assignments (course_id);
CREATE TABLE submissions (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL,
  assignment_id INTEGER NOT NULL REFERENCES assignments (id) DEFERRABLE INITIALLY DEFERRED,
  user_id INTEGER NOT NULL REFERENCES users (id) DEFERRABLE INITIALLY DEFERRED, body TEXT NOT NULL, score INTEGER, submitted_at DATETIME NOT NULL);
CREATE INDEX index_submissions_on_assignment_id_and_user_id ON submissions (assignment_id, user_id);
CREATE INDEX index_submissions_on_user_id ON submissions (user_id);
CREATE TABLE comments (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, commentable_type VARCHAR NOT NULL, commentable_id INTEGER NOT NULL,
  author_id INTEGER NOT NULL REFERENCES users (id), body TEXT NOT NULL, created_at DATETIME NOT NULL);
CREATE INDEX index_comments_on_commentable ON comments (commentable_type, commentable_id);
CREATE INDEX index_comments_on_author_id ON comments (author_id);
CREATE TABLE notifications (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, user_id INTEGER NOT NULL REFERENCES users (id), type VARCHAR NOT NULL,
  params TEXT NOT NULL, read_at DATETIME, created_at DATETIME NOT NULL);
CREATE INDEX index_notifications_on_user_id ON notifications (user_id);
CREATE INDEX index_unread_notifications_on_user_id ON notifications (user_id) WHERE read_at IS NULL;
CREATE TABLE page_views (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, course_id INTEGER NOT NULL, user_id INTEGER NOT NULL, url VARCHAR NOT NULL,
  request_id VARCHAR NOT NULL, duration_seconds INTEGER NOT NULL, created_at DATETIME NOT NULL);
CREATE INDEX index_page_views_on_course_id_and_created_at ON page_views (course_id, created_at);
CREATE INDEX index_page_views_on_user_id ON page_views (user_id);
CREATE TABLE jobs (id INTEGER PRIMARY KEY AUTOINCREMENT NOT NULL, priority INTEGER NOT NULL, arguments TEXT NOT NULL, run_at DATETIME NOT NULL,
  locked_by VARCHAR, finished_at DATETIME);
CREATE INDEX index_jobs_for_polling ON jobs (priority, run_at) WHERE finished_at IS NULL;
CREATE INDEX index_jobs_on_finished_at ON jobs (finished_at) WHERE finished_at IS NOT NULL;
