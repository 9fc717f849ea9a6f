INSERT INTO wiki_space SELECT n, words(2) FROM numbers WHERE n <= 300 AND :step = 0;
INSERT INTO wiki_tag SELECT n, word(n) FROM numbers WHERE n <= 3000 AND :step = 0;
INSERT INTO auth_user SELECT NULL, word(:step * 3 + n), noise(88), uniform(20) > 1,
  iif(n = 1, NULL, datetime(1700000000 + :step * 3600, 'unixepoch')) FROM numbers WHERE n <= 3;
INSERT INTO django_session SELECT uuid(:step * 30 + n), noise(200 + skewed(600)),
  datetime(1701200000 + :step * 3600 + n * 100, 'unixepoch') FROM numbers WHERE n <= 30;
INSERT INTO wiki_article SELECT NULL, word(:step * 10 + n), words(6), words(200 + uniform(400)), skewed(100000),
  datetime(1700000000 + :step * 3600 + skewed(9000000), 'unixepoch'), skewed(:step * 3 + 3), skewed(300),
  iif(:step = 0 OR n = 1, NULL, skewed(:step * 10)) FROM numbers WHERE n <= 10;
INSERT INTO wiki_revision SELECT NULL, words(100 + skewed(1500)), datetime(1700000000 + :step * 3600 + n * 90, 'unixepoch'),
  iif(n % 3, recent(:step * 10 + 10), skewed(:step * 10 + 10)), skewed(:step * 3 + 3) FROM numbers WHERE n <= 36;
INSERT INTO wiki_attachment VALUES (NULL, words(1) || '.png', noise(10000 + skewed(200000)), recent(:step * 10 + 10));
INSERT OR IGNORE INTO wiki_article_tags SELECT NULL, :step * 10 + uniform(10), skewed(3000) FROM numbers WHERE n <= 40;
