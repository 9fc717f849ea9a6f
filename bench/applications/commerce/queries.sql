-- name: order-history-preload
-- parameters
SELECT uniform(max(id) / 20) AS customer FROM customers;
SELECT id AS orders FROM orders WHERE customer_id = :customer ORDER BY created_at DESC LIMIT 10;
SELECT DISTINCT product_id AS products FROM line_items WHERE order_id IN (:orders);
-- request
SELECT "orders".* FROM "orders" WHERE "orders"."customer_id" = :customer ORDER BY "orders"."created_at" DESC LIMIT 10;
-- request
SELECT "line_items".* FROM "line_items" WHERE "line_items"."order_id" IN (:orders);
-- request
SELECT "products".* FROM "products" WHERE "products"."id" IN (:products);

-- name: order-eager-load
-- parameters
SELECT uniform(max(id)) AS order_id FROM orders;
-- request
SELECT "orders"."id" AS t0_r0, "orders"."state" AS t0_r1, "customers"."name" AS t1_r0, "line_items"."quantity" AS t2_r0, "products"."name" AS t3_r0
  FROM "orders" LEFT OUTER JOIN "customers" ON "customers"."id" = "orders"."customer_id"
  LEFT OUTER JOIN "line_items" ON "line_items"."order_id" = "orders"."id"
  LEFT OUTER JOIN "products" ON "products"."id" = "line_items"."product_id" WHERE "orders"."id" = :order_id;

-- name: category-page-narrow-rows
-- parameters
SELECT uniform(400) AS category;
-- request
SELECT "products".* FROM "products" INNER JOIN "categories_products" ON "products"."id" = "categories_products"."product_id"
  WHERE "categories_products"."category_id" = :category AND (stock > 0) ORDER BY "products"."price_cents" ASC, "products"."id" ASC LIMIT 24 OFFSET 24;

-- name: also-bought
-- parameters
SELECT uniform(max(id) / 2) AS product FROM products;
-- request
SELECT COUNT(*) AS "count_all", "line_items"."product_id" FROM "line_items"
  WHERE "line_items"."order_id" IN (SELECT "line_items"."order_id" FROM "line_items" WHERE "line_items"."product_id" = :product)
  AND "line_items"."product_id" != :product GROUP BY "line_items"."product_id" ORDER BY count_all DESC, product_id LIMIT 8;

-- name: offset-page-with-total
-- parameters
SELECT 25 * uniform(200) AS offset;
-- request
SELECT COUNT(*) FROM "orders";
-- request
SELECT "orders".* FROM "orders" ORDER BY "orders"."created_at" DESC LIMIT 25 OFFSET :offset;

-- name: revenue-dashboard
-- parameters
SELECT datetime(max(created_at), '-7 days') AS since, max(created_at) AS until FROM orders;
-- request
SELECT date(created_at), COUNT(*), SUM("total_cents"), AVG("total_cents") FROM "orders"
  WHERE "orders"."created_at" BETWEEN :since AND :until GROUP BY date(created_at);
SELECT "products"."name", SUM(quantity * line_items.price_cents) AS revenue FROM "line_items"
  INNER JOIN "orders" ON "orders"."id" = "line_items"."order_id" INNER JOIN "products" ON "products"."id" = "line_items"."product_id"
  WHERE "orders"."created_at" BETWEEN :since AND :until GROUP BY "products"."id" ORDER BY revenue DESC, "products"."id" LIMIT 10;

-- name: count-by-state
SELECT COUNT(*) AS "count_all", "orders"."state" AS "orders_state" FROM "orders" GROUP BY "orders"."state";

-- name: scan-interleaved-table
-- `products` is about 0.5% of the file, and its pages lie between those of the larger tables.
-- parameters
SELECT '%' || word(100 + uniform(2000)) || '%' AS pattern;
-- request
SELECT "products".* FROM "products" WHERE (name LIKE :pattern) ORDER BY "products"."price_cents" DESC, "products"."id" LIMIT 20;

-- name: scan-large-table
SELECT COUNT(*), SUM("total_cents"), payment_response ->> 'method' FROM "orders" WHERE (total_cents > 50000) GROUP BY 3;

-- name: polymorphic-audit-trail
-- parameters
SELECT uniform(max(id) / 10) AS product FROM products;
-- request
SELECT "events".* FROM "events" WHERE "events"."subject_type" = 'Product' AND "events"."subject_id" = :product ORDER BY "events"."id" DESC LIMIT 50;

-- name: checkout-interactive
-- parameters
SELECT uniform(max(id)) AS product, uniform(max(id) * 3) AS customer FROM products;
SELECT max(id) + 1 AS order_id FROM orders;
-- request
BEGIN IMMEDIATE TRANSACTION;
SELECT "products".* FROM "products" WHERE "products"."id" = :product LIMIT 1;
-- request
INSERT INTO "orders" ("customer_id", "state", "total_cents", "created_at") VALUES (:customer, 'pending', 1999, '2030-01-01 00:00:00') RETURNING "id";
-- request
INSERT INTO "line_items" ("order_id", "product_id", "quantity", "price_cents") VALUES (:order_id, :product, 1, 1999) RETURNING "id";
-- request
UPDATE "products" SET "stock" = COALESCE("stock", 0) - 1 WHERE "products"."id" = :product;
-- request
COMMIT TRANSACTION;
-- verify
SELECT stock, quantity FROM line_items JOIN products ON products.id = product_id WHERE order_id = :order_id;

-- name: insert-event
-- parameters
SELECT uniform(max(id)) AS customer, uuid(-uniform(1e9)) AS request_uuid, printf('10.%d.0.1', uniform(255)) AS address FROM customers;
-- request
INSERT INTO "events" ("customer_id", "name", "subject_type", "subject_id", "request_uuid", "visit_id", "remote_address", "created_at")
  VALUES (:customer, 'login', 'Customer', :customer, :request_uuid, :customer, :address, '2030-01-01 00:00:00') RETURNING "id";
-- verify
SELECT * FROM events WHERE request_uuid = :request_uuid;

-- name: retention-delete-2000
-- parameters
SELECT created_at AS cutoff FROM events WHERE id <= 2001 ORDER BY id DESC LIMIT 1;
-- request
DELETE FROM "events" WHERE "events"."created_at" < :cutoff;
SELECT changes();
-- verify
SELECT (SELECT min(id) FROM events), (SELECT count(*) FROM events WHERE request_uuid < '02'), (SELECT count(*) FROM events WHERE customer_id = 2);

-- name: retention-delete-5000
-- parameters
SELECT created_at AS cutoff FROM events WHERE id <= 5001 ORDER BY id DESC LIMIT 1;
-- request
DELETE FROM "events" WHERE "events"."created_at" < :cutoff;
SELECT changes();
-- verify
SELECT (SELECT min(id) FROM events), (SELECT count(*) FROM events WHERE request_uuid < '02'), (SELECT count(*) FROM events WHERE customer_id = 2);

-- name: retention-delete-100000
-- parameters
SELECT created_at AS cutoff FROM events WHERE id <= 100001 ORDER BY id DESC LIMIT 1;
-- request
DELETE FROM "events" WHERE "events"."created_at" < :cutoff;
SELECT changes();
-- verify
SELECT (SELECT min(id) FROM events), (SELECT count(*) FROM events WHERE request_uuid < '02'), (SELECT count(*) FROM events WHERE customer_id = 2);
