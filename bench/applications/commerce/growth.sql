INSERT INTO categories SELECT n, word(n) FROM numbers WHERE n <= 400 AND :step = 0;
INSERT INTO customers SELECT NULL, word(:step * 6 + n) || '@example.com', words(2), word(skewed(40)), words(20),
  datetime(1700000000 + :step * 3600, 'unixepoch') FROM numbers WHERE n <= 6;
INSERT INTO products SELECT NULL, word(:step * 2 + n), words(4), words(20 + uniform(60)), 99 + skewed(50000), uniform(500) - 1, noise(12)
  FROM numbers WHERE n <= 2;
INSERT INTO categories_products SELECT skewed(400), :step * 2 + 1 + n % 2 FROM numbers WHERE n <= 6;
INSERT INTO orders SELECT NULL, iif(n % 2, skewed(:step * 6 + 6), recent(:step * 6 + 6)),
  CASE uniform(100) WHEN 1 THEN 'disputed' WHEN 2 THEN 'refunded' WHEN 3 THEN 'pending' ELSE 'shipped' END, 500 + skewed(90000),
  json_object('charge', noise(24), 'method', word(skewed(6)), 'receipt', words(60 + uniform(200))),
  datetime(1700000000 + :step * 3600 + n * 110, 'unixepoch') FROM numbers WHERE n <= 30;
INSERT INTO line_items SELECT NULL, :step * 30 + uniform(30), skewed(:step * 2 + 2), skewed(6), 99 + skewed(50000)
  FROM numbers WHERE n <= 100;
INSERT INTO events SELECT NULL, skewed(:step * 6 + 6), word(skewed(30)), iif(n % 3, 'Product', 'Order'),
  iif(n % 3, skewed(:step * 2 + 2), recent(:step * 30 + 30)), uuid(:step * 100 + n), recent(:step * 20 + 20),
  printf('10.%d.%d.%d', skewed(255), uniform(255), uniform(255)),
  json_object('duration', skewed(5000), 'referrer', word(skewed(200)), 'context', words(50 + skewed(200))),
  datetime(1700000000 + :step * 3600 + n * 35, 'unixepoch') FROM numbers WHERE n <= 100;
