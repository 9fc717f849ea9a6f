INSERT INTO users SELECT :step * 5 + n, word(:step * 5 + n), words(2), iif(uniform(3) = 1, NULL, words(20)), 1700000000 + :step * 3600
  FROM numbers WHERE n <= 5;
INSERT INTO tags VALUES (:step + 1, word(:step + 1));
INSERT INTO posts SELECT :step * 50 + n, skewed(:step * 5 + 5), words(40 + skewed(500)),
  json_object('language', word(skewed(12)), 'image', uuid(:step * 50 + n)), skewed(200) - 1, 1700000000 + :step * 3600 + n * 70
  FROM numbers WHERE n <= 50;
INSERT INTO comments SELECT NULL, iif(n % 5 = 0, skewed(:step * 50 + 50), recent(:step * 50 + 50)), skewed(:step * 5 + 5),
  words(10 + skewed(150)), 1700000000 + :step * 3600 + n * 35 FROM numbers WHERE n <= 100;
INSERT OR IGNORE INTO follows SELECT recent(:step * 5 + 5), skewed(:step * 5 + 5) FROM numbers WHERE n <= 80;
INSERT OR IGNORE INTO likes SELECT skewed(:step * 5 + 5), iif(n % 4 = 0, skewed(:step * 50 + 50), recent(:step * 50 + 50))
  FROM numbers WHERE n <= 200;
INSERT OR IGNORE INTO posts_to_tags SELECT :step * 50 + (n + 1) / 2, skewed(:step + 1) FROM numbers WHERE n <= 100;
