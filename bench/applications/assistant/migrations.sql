-- name: add-projects
BEGIN;
CREATE TABLE project (id TEXT NOT NULL PRIMARY KEY, workspace_id TEXT NOT NULL REFERENCES workspace (id), name TEXT NOT NULL);
CREATE UNIQUE INDEX project_workspace_id_name_key ON project (workspace_id, name);
ALTER TABLE chat ADD project_id TEXT REFERENCES project (id);
CREATE INDEX chat_project_id_idx ON chat (project_id);
COMMIT;
-- verify
SELECT count(*) FROM chat WHERE project_id IS NULL;

-- name: add-message-column
ALTER TABLE message ADD attachments TEXT DEFAULT '[]' NOT NULL;
-- verify
SELECT id, attachments FROM message ORDER BY rowid DESC LIMIT 1;

-- name: redefine-session
PRAGMA foreign_keys = OFF;
BEGIN;
CREATE TABLE new_session (id TEXT NOT NULL PRIMARY KEY, token TEXT NOT NULL, user_id TEXT NOT NULL REFERENCES user (id) ON DELETE CASCADE,
  user_agent TEXT NOT NULL DEFAULT '', ip_address TEXT, expires_at INTEGER NOT NULL);
INSERT INTO new_session (expires_at, id, token, user_agent, user_id) SELECT expires_at, id, token, coalesce(user_agent, ''), user_id FROM session;
DROP TABLE session;
ALTER TABLE new_session RENAME TO session;
CREATE UNIQUE INDEX session_token_key ON session (token);
CREATE INDEX session_user_id_idx ON session (user_id);
COMMIT;
PRAGMA foreign_keys = ON;
-- verify
SELECT * FROM session ORDER BY token LIMIT 10;

-- name: backfill-last-active
BEGIN;
ALTER TABLE user ADD last_active_at INTEGER;
UPDATE user SET last_active_at = (SELECT max(updated_at) FROM chat WHERE chat.user_id = user.id);
COMMIT;
-- verify
SELECT count(last_active_at), max(last_active_at) FROM user;
