-- The key of row N is uuid(N + offset), with one multiple of 1e9 as the offset of each table.
INSERT INTO "User" SELECT uuid(:step * 2 + n), word(:step * 2 + n) || '@example.com', words(2),
  json_object('theme', word(skewed(4)), 'signature', words(30)) FROM numbers WHERE n <= 2;
INSERT INTO "Project" SELECT uuid(1e9 + :step / 4 + 1), words(3), words(40), uuid(skewed(:step * 2 + 2)) WHERE :step % 4 = 0;
INSERT INTO "Label" SELECT uuid(4e9 + :step / 8 + 1), word(:step / 8 + 1), noise(6) WHERE :step % 8 = 0;
INSERT INTO "Issue" SELECT uuid(2e9 + :step * 25 + n), words(8), words(40 + skewed(900)),
  CASE skewed(5) WHEN 1 THEN 'DONE' WHEN 2 THEN 'OPEN' WHEN 3 THEN 'BACKLOG' WHEN 4 THEN 'STARTED' ELSE 'CANCELED' END,
  iif(n % 3 = 0, NULL, uniform(16) / 2.0), 1700000000000 + :step * 3600000 + n * 1000, uuid(1e9 + skewed(:step / 4 + 1)),
  iif(n % 6 = 0, NULL, uuid(skewed(:step * 2 + 2))) FROM numbers WHERE n <= 25;
INSERT INTO "Comment" SELECT uuid(3e9 + :step * 70 + n), words(15 + skewed(250)), 1700000000000 + :step * 3600000 + n * 50000,
  uuid(2e9 + iif(n % 10 = 0, skewed(:step * 25 + 25), recent(:step * 25 + 25))), uuid(skewed(:step * 2 + 2))
  FROM numbers WHERE n <= 70;
INSERT OR IGNORE INTO "_IssueToLabel" SELECT uuid(2e9 + :step * 25 + uniform(25)), uuid(4e9 + skewed(:step / 8 + 1))
  FROM numbers WHERE n <= 40;
