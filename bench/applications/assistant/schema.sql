-- A chat assistant with usage billing. Its statements have the shapes of Prisma and Drizzle, with random text keys.
CREATE TABLE workspace (id TEXT NOT NULL PRIMARY KEY, slug TEXT NOT NULL, plan TEXT NOT NULL, credits INTEGER NOT NULL,
  settings TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE UNIQUE INDEX workspace_slug_key ON workspace (slug);
CREATE TABLE user (id TEXT NOT NULL PRIMARY KEY, email TEXT NOT NULL, name TEXT NOT NULL, image TEXT, created_at INTEGER NOT NULL);
CREATE UNIQUE INDEX user_email_key ON user (email);
CREATE TABLE membership (workspace_id TEXT NOT NULL REFERENCES workspace (id) ON DELETE CASCADE,
  user_id TEXT NOT NULL REFERENCES user (id) ON DELETE CASCADE, role TEXT NOT NULL, PRIMARY KEY (workspace_id, user_id));
CREATE INDEX membership_user_id_idx ON membership (user_id);
CREATE TABLE session (id TEXT NOT NULL PRIMARY KEY, token TEXT NOT NULL, user_id TEXT NOT NULL REFERENCES user (id) ON DELETE CASCADE,
  user_agent TEXT, expires_at INTEGER NOT NULL);
CREATE UNIQUE INDEX session_token_key ON session (token);
CREATE INDEX session_user_id_idx ON session (user_id);
CREATE TABLE chat (id TEXT NOT NULL PRIMARY KEY, workspace_id TEXT NOT NULL REFERENCES workspace (id) ON DELETE CASCADE,
  user_id TEXT NOT NULL REFERENCES user (id), title TEXT NOT NULL, visibility TEXT NOT NULL, updated_at INTEGER NOT NULL);
CREATE INDEX chat_user_id_updated_at_idx ON chat (user_id, updated_at);
CREATE INDEX chat_workspace_id_idx ON chat (workspace_id);
CREATE TABLE message (id TEXT NOT NULL PRIMARY KEY, chat_id TEXT NOT NULL REFERENCES chat (id) ON DELETE CASCADE, role TEXT NOT NULL,
  parts TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE INDEX message_chat_id_created_at_idx ON message (chat_id, created_at);
CREATE TABLE vote (message_id TEXT NOT NULL REFERENCES message (id) ON DELETE CASCADE, user_id TEXT NOT NULL REFERENCES user (id),
  is_upvoted INTEGER NOT NULL, created_at INTEGER NOT NULL, PRIMARY KEY (message_id, user_id));
CREATE TABLE document (id TEXT NOT NULL PRIMARY KEY, workspace_id TEXT NOT NULL REFERENCES workspace (id) ON DELETE CASCADE,
  title TEXT NOT NULL, content TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE INDEX document_workspace_id_created_at_idx ON document (workspace_id, created_at);
CREATE TABLE usage_event (id INTEGER NOT NULL PRIMARY KEY AUTOINCREMENT, workspace_id TEXT NOT NULL REFERENCES workspace (id),
  model TEXT NOT NULL, input_tokens INTEGER NOT NULL, output_tokens INTEGER NOT NULL, metadata TEXT NOT NULL, created_at INTEGER NOT NULL);
CREATE INDEX usage_event_workspace_id_created_at_idx ON usage_event (workspace_id, created_at);
CREATE TABLE rate_limit (key TEXT NOT NULL PRIMARY KEY, request_count INTEGER NOT NULL, reset_at INTEGER NOT NULL) WITHOUT ROWID;
CREATE VIRTUAL TABLE document_search USING fts5(title, content, content = 'document', tokenize = 'porter unicode61');
CREATE TRIGGER document_search_insert AFTER INSERT ON document BEGIN
  INSERT INTO document_search (rowid, title, content) VALUES (new.rowid, new.title, new.content); END;
