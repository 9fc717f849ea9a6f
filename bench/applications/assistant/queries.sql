-- name: session-with-user
-- parameters
SELECT token FROM session WHERE rowid = (SELECT recent(max(rowid)) FROM session);
-- request
SELECT session.id, session.expires_at, user.id, user.email, user.name, user.image FROM session
  INNER JOIN user ON user.id = session.user_id WHERE session.token = :token LIMIT 1;

-- name: user-with-workspaces
-- parameters
SELECT id AS user_id, email FROM user WHERE rowid = (SELECT uniform(max(rowid)) FROM user);
SELECT workspace_id AS workspace_ids FROM membership WHERE user_id = :user_id;
-- request
SELECT id, email, name, image, created_at FROM main.user WHERE (email = :email AND 1 = 1) LIMIT 1 OFFSET 0;
-- request
SELECT workspace_id, user_id, role FROM main.membership WHERE user_id IN (:user_id) ORDER BY workspace_id LIMIT -1 OFFSET 0;
-- request
SELECT id, slug, plan, credits FROM main.workspace WHERE id IN (:workspace_ids) ORDER BY id LIMIT -1 OFFSET 0;

-- name: chat-history-cursor
-- parameters
SELECT id AS chat_id, user_id FROM chat WHERE rowid = (SELECT recent(max(rowid)) FROM chat);
-- request
SELECT id, title, visibility, updated_at FROM main.chat WHERE (user_id = :user_id AND updated_at <=
  (SELECT updated_at FROM main.chat WHERE (id) = (:chat_id))) ORDER BY updated_at DESC LIMIT 21 OFFSET 0;

-- name: chats-with-last-message
-- parameters
SELECT user_id FROM chat WHERE rowid = (SELECT recent(max(rowid)) FROM chat);
-- request
SELECT id, title, (SELECT count(*) FROM message WHERE message.chat_id = chat.id) AS message_count,
  (SELECT coalesce(json_group_array(json_array(id, role, parts, created_at)), json_array()) FROM
    (SELECT * FROM message WHERE message.chat_id = chat.id ORDER BY created_at DESC LIMIT 1) chat_messages) AS messages
  FROM chat WHERE user_id = :user_id ORDER BY updated_at DESC LIMIT 20;

-- name: open-chat
-- parameters
SELECT chat_id FROM message WHERE rowid = (SELECT uniform(max(rowid)) FROM message);
-- request
SELECT * FROM chat WHERE id = :chat_id;
-- request
SELECT message.*, vote.is_upvoted FROM message LEFT JOIN vote ON vote.message_id = message.id WHERE chat_id = :chat_id
  ORDER BY message.created_at, vote.user_id;

-- name: save-messages
-- parameters
SELECT id AS chat_id, workspace_id, words(20) AS question, words(300) AS answer FROM chat WHERE rowid = (SELECT recent(max(rowid)) FROM chat);
SELECT uuid(uniform(400000000)) AS question_id, uuid(400000000 + uniform(400000000)) AS answer_id;
-- request
BEGIN IMMEDIATE;
INSERT INTO message (id, chat_id, role, parts, created_at) VALUES (:question_id, :chat_id, 'user', json_array(:question), 1800000000000),
  (:answer_id, :chat_id, 'assistant', json_array(:answer), 1800000000001);
UPDATE chat SET updated_at = 1800000000001 WHERE id = :chat_id;
INSERT INTO usage_event VALUES (NULL, :workspace_id, 'model-1', 900, 400, '{}', 1800000000001) RETURNING id;
COMMIT;
-- verify
SELECT id, parts FROM message WHERE chat_id = :chat_id ORDER BY created_at DESC LIMIT 2;

-- name: rate-limit-upsert
-- parameters
SELECT 'chat:' || id AS limit_key FROM user WHERE rowid = (SELECT uniform(max(rowid)) FROM user);
-- request
INSERT INTO rate_limit (key, request_count, reset_at) VALUES (:limit_key, 1, 1800000000000)
  ON CONFLICT (key) DO UPDATE SET request_count = rate_limit.request_count + 1 RETURNING request_count, reset_at;
-- verify
SELECT request_count FROM rate_limit WHERE key = :limit_key;

-- name: debit-credits
-- parameters
SELECT slug FROM workspace WHERE rowid = (SELECT skewed(max(rowid)) FROM workspace);
-- request
BEGIN IMMEDIATE;
SELECT id, plan, credits FROM workspace WHERE slug = :slug LIMIT 1;
-- request
UPDATE workspace SET credits = credits - 5 WHERE slug = :slug RETURNING id, credits;
-- request
COMMIT;
-- verify
SELECT credits FROM workspace WHERE slug = :slug;

-- name: usage-by-day
-- parameters
SELECT workspace_id, created_at - 2592000000 AS start_time FROM usage_event WHERE id = (SELECT recent(max(id)) FROM usage_event);
-- request
SELECT date(created_at / 1000, 'unixepoch') AS day, model, count(*), sum(input_tokens), sum(output_tokens), max(metadata ->> '$.latency_ms')
  FROM usage_event WHERE workspace_id = :workspace_id AND created_at BETWEEN :start_time AND :start_time + 2592000000
  GROUP BY day, model ORDER BY day, model;

-- name: workspace-members
-- parameters
SELECT workspace_id FROM membership WHERE rowid = (SELECT uniform(max(rowid)) FROM membership);
-- request
SELECT user.id, user.name, user.email, membership.role, (SELECT max(updated_at) FROM chat WHERE chat.user_id = user.id) FROM membership
  INNER JOIN user ON user.id = membership.user_id WHERE membership.workspace_id = :workspace_id ORDER BY user.name, user.id LIMIT 50;

-- name: list-documents
-- parameters
SELECT workspace_id FROM document WHERE rowid = (SELECT uniform(max(rowid)) FROM document);
-- request
SELECT id, title, content, created_at FROM main.document WHERE workspace_id = :workspace_id ORDER BY created_at DESC LIMIT 12 OFFSET 0;
SELECT COUNT(*) FROM (SELECT id FROM main.document WHERE workspace_id = :workspace_id LIMIT -1 OFFSET 0) AS sub;

-- name: search-documents
-- parameters
SELECT workspace_id, word(2000 + uniform(20000)) || ' OR ' || word(2000 + uniform(40000)) AS terms FROM document
  WHERE rowid = (SELECT skewed(max(rowid)) FROM document);
-- request
SELECT document.id, document.title, snippet(document_search, 1, '<b>', '</b>', '...', 16) FROM document_search
  JOIN document ON document.rowid = document_search.rowid WHERE document_search MATCH :terms AND document.workspace_id = :workspace_id
  ORDER BY bm25(document_search, 5.0, 1.0), document.id LIMIT 8;

-- name: search-own-chats
-- parameters
SELECT user_id, '%' || word(500 + uniform(5000)) || '%' AS pattern FROM chat WHERE rowid = (SELECT uniform(max(rowid)) FROM chat);
-- request
SELECT id, title FROM main.chat WHERE (user_id = :user_id AND (title LIKE :pattern OR EXISTS (SELECT t0.chat_id FROM main.message AS t0
  WHERE (t0.parts LIKE :pattern AND (chat.id) = (t0.chat_id) AND t0.chat_id IS NOT NULL)))) ORDER BY updated_at DESC LIMIT 10 OFFSET 0;

-- name: delete-chat
-- parameters
SELECT chat_id FROM message WHERE rowid = (SELECT uniform(max(rowid)) FROM message);
-- request
DELETE FROM main.chat WHERE (id = :chat_id AND 1 = 1) RETURNING id, title;
-- verify
SELECT count(*) FROM message WHERE chat_id = :chat_id;

-- name: recent-downvotes
SELECT vote.created_at, message.id, substr(message.parts ->> '$[0].text', 1, 200), chat.title, user.email FROM vote
  LEFT JOIN message ON message.id = vote.message_id LEFT JOIN chat ON chat.id = message.chat_id LEFT JOIN user ON user.id = vote.user_id
  WHERE vote.is_upvoted = 0 AND vote.created_at > (SELECT max(created_at) - 604800000 FROM vote) ORDER BY vote.created_at DESC LIMIT 25;
