INSERT INTO workspace VALUES (uuid(1000000000 + :step + 1), word(:step + 1), iif(uniform(8) = 1, 'pro', 'free'), uniform(100000),
  json_object('system_prompt', words(skewed(120))), 1700000000000 + :step * 3600000);
INSERT INTO user SELECT uuid(2000000000 + :step * 4 + n), word(:step * 4 + n) || '@example.com', words(2), iif(n % 2, noise(70), NULL),
  1700000000000 + :step * 3600000 + n FROM numbers WHERE n <= 4;
INSERT OR IGNORE INTO membership SELECT uuid(1000000000 + iif(n <= 4, :step + 1, skewed(:step + 1))), uuid(2000000000 + :step * 4 + 1 + n % 4),
  iif(n = 1, 'owner', 'member') FROM numbers WHERE n <= 7;
INSERT INTO session SELECT uuid(3000000000 + :step * 12 + n), noise(32), uuid(2000000000 + skewed(:step * 4 + 4)),
  'Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/' || (100 + skewed(40)),
  1702592000000 + :step * 3600000 + n FROM numbers WHERE n <= 12;
WITH owners AS MATERIALIZED (SELECT n, iif(n % 2, skewed(:step * 4 + 4), recent(:step * 4 + 4)) AS owner FROM numbers WHERE n <= 10)
INSERT INTO chat SELECT uuid(4000000000 + :step * 10 + n), uuid(1000000000 + (owner + 3) / 4), uuid(2000000000 + owner), words(2 + uniform(6)),
  iif(uniform(20) = 1, 'public', 'private'), 1700000000000 + :step * 3600000 + n * 300000 FROM owners;
INSERT INTO message SELECT uuid(5000000000 + :step * 100 + n), uuid(4000000000 + iif(n <= 80, :step * 10 + skewed(10), recent(:step * 10 + 10))),
  iif(n % 2, 'user', 'assistant'), json_array(json_object('type', 'text', 'text', words(iif(n % 2, 5 + skewed(80), 40 + skewed(900))))),
  1700000000000 + :step * 3600000 + n * 30000 FROM numbers WHERE n <= 100;
INSERT OR IGNORE INTO vote SELECT uuid(5000000000 + :step * 100 + 2 * uniform(50)), uuid(2000000000 + skewed(:step * 4 + 4)), uniform(4) > 1,
  1700000000000 + :step * 3600000 + n FROM numbers WHERE n <= 4;
INSERT INTO document SELECT uuid(6000000000 + :step * 3 + n), uuid(1000000000 + skewed(:step + 1)), words(4), words(150 + skewed(3000)),
  1700000000000 + :step * 3600000 + n FROM numbers WHERE n <= 3;
INSERT INTO usage_event SELECT NULL, uuid(1000000000 + iif(n % 2, skewed(:step + 1), recent(:step + 1))), 'model-' || skewed(6), skewed(30000),
  skewed(4000), json_object('latency_ms', 200 + skewed(9000), 'finish_reason', iif(uniform(30) = 1, 'length', 'stop')),
  1700000000000 + :step * 3600000 + n * 40000 FROM numbers WHERE n <= 80;
INSERT INTO rate_limit SELECT 'chat:' || uuid(2000000000 + :step * 4 + n), uniform(50), 1700000000000 + :step * 3600000 FROM numbers WHERE n <= 4;
