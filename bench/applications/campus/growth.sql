INSERT INTO users SELECT NULL, word(:step * 10 + n) || '@example.edu', words(2), noise(60), json_object('locale', 'en', 'digest', uniform(3)),
  skewed(400), datetime(1650000000 + :step * 7200 + n, 'unixepoch') FROM numbers WHERE n <= 10;
INSERT INTO courses VALUES (NULL, skewed(:step * 10 + 10), words(4), words(30 + skewed(900)), iif(uniform(5) = 1, 'draft', 'published'),
  datetime(1650000000 + :step * 7200, 'unixepoch'));
INSERT INTO assignments SELECT NULL, :step + 1, words(4), words(20 + skewed(400)), 10 * uniform(10),
  datetime(1650000000 + :step * 7200 + n * 604800, 'unixepoch') FROM numbers WHERE n <= 8;
INSERT INTO enrollments SELECT NULL, iif(n % 4, recent(:step + 1), skewed(:step + 1)), iif(n % 3, recent(:step * 10 + 10), skewed(:step * 10 + 10)),
  iif(uniform(10) = 1, 'dropped', 'active'), datetime(1650000000 + :step * 7200 + n, 'unixepoch') FROM numbers WHERE n <= 40;
WITH samples AS MATERIALIZED (SELECT n, recent(:step * 40 + 40) AS id FROM numbers WHERE n <= 120)
INSERT INTO submissions SELECT NULL, (course_id - 1) * 8 + uniform(8), user_id, words(iif(n % 15, 5 + skewed(150), 300 + uniform(1200))),
  iif(uniform(6) = 1, NULL, 101 - skewed(100)), datetime(1650000000 + :step * 7200 + n * 50, 'unixepoch') FROM samples CROSS JOIN enrollments USING (id);
INSERT INTO comments SELECT NULL, iif(n % 3, 'Submission', 'Assignment'), iif(n % 3, recent(:step * 120 + 120), recent(:step * 8 + 8)),
  skewed(:step * 10 + 10), words(4 + skewed(120)), datetime(1650000000 + :step * 7200 + n * 100, 'unixepoch') FROM numbers WHERE n <= 45;
INSERT INTO notifications SELECT NULL, iif(n % 3, recent(:step * 10 + 10), skewed(:step * 10 + 10)), 'Notifier' || skewed(7),
  json_object('assignment_id', recent(:step * 8 + 8), 'summary', words(6)), iif(uniform(4) = 1, NULL, datetime(1650090000 + :step * 7200, 'unixepoch')),
  datetime(1650000000 + :step * 7200 + n * 60, 'unixepoch') FROM numbers WHERE n <= 100;
WITH samples AS MATERIALIZED (SELECT n, recent(:step * 40 + 40) AS id FROM numbers WHERE n <= 400)
INSERT INTO page_views SELECT NULL, course_id, user_id, '/courses/' || course_id || '/' || word(skewed(20)), uuid(:step * 400 + n), skewed(900),
  datetime(1650000000 + :step * 7200 + n * 17, 'unixepoch') FROM samples CROSS JOIN enrollments USING (id);
INSERT INTO jobs SELECT NULL, skewed(5), json_object('job_id', uuid(:step * 15 + n), 'arguments', words(20)),
  datetime(1650000000 + :step * 7200 + n, 'unixepoch'), NULL, iif(uniform(100) = 1, NULL, datetime(1650000060 + :step * 7200 + n, 'unixepoch'))
  FROM numbers WHERE n <= 15;
