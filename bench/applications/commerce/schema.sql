-- An online store in the style of Rails: AUTOINCREMENT keys, text times, an index for each foreign key.
CREATE TABLE "schema_migrations" ("version" varchar NOT NULL PRIMARY KEY);
CREATE TABLE "customers" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "email" varchar NOT NULL, "name" varchar,
  "country" varchar, "address" text, "created_at" datetime(6) NOT NULL);
CREATE UNIQUE INDEX "index_customers_on_email" ON "customers" ("email");
CREATE TABLE "products" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "slug" varchar NOT NULL, "name" varchar NOT NULL,
  "description" text, "price_cents" integer NOT NULL, "stock" integer NOT NULL, "legacy_code" varchar);
CREATE UNIQUE INDEX "index_products_on_slug" ON "products" ("slug");
CREATE TABLE "categories" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "name" varchar NOT NULL);
CREATE TABLE "categories_products" ("category_id" integer NOT NULL, "product_id" integer NOT NULL);
CREATE INDEX "index_categories_products_on_category_id" ON "categories_products" ("category_id");
CREATE INDEX "index_categories_products_on_product_id" ON "categories_products" ("product_id");
CREATE TABLE "orders" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "customer_id" integer NOT NULL REFERENCES "customers" ("id"),
  "state" varchar NOT NULL, "total_cents" integer NOT NULL, "payment_response" text, "created_at" datetime(6) NOT NULL);
CREATE INDEX "index_orders_on_customer_id" ON "orders" ("customer_id");
CREATE INDEX "index_orders_on_created_at" ON "orders" ("created_at");
CREATE INDEX "index_orders_on_state" ON "orders" ("state");
CREATE TABLE "line_items" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "order_id" integer NOT NULL REFERENCES "orders" ("id"),
  "product_id" integer NOT NULL REFERENCES "products" ("id"), "quantity" integer NOT NULL, "price_cents" integer NOT NULL);
CREATE INDEX "index_line_items_on_order_id" ON "line_items" ("order_id");
CREATE INDEX "index_line_items_on_product_id" ON "line_items" ("product_id");
CREATE TABLE "events" ("id" integer PRIMARY KEY AUTOINCREMENT NOT NULL, "customer_id" integer, "name" varchar NOT NULL,
  "subject_type" varchar, "subject_id" integer, "request_uuid" varchar, "visit_id" integer, "remote_address" varchar,
  "properties" text, "created_at" datetime(6) NOT NULL);
CREATE INDEX "index_events_on_customer_id" ON "events" ("customer_id");
CREATE INDEX "index_events_on_name_and_created_at" ON "events" ("name", "created_at");
CREATE INDEX "index_events_on_subject" ON "events" ("subject_type", "subject_id");
CREATE INDEX "index_events_on_request_uuid" ON "events" ("request_uuid");
CREATE INDEX "index_events_on_visit_id" ON "events" ("visit_id");
CREATE INDEX "index_events_on_remote_address" ON "events" ("remote_address");
CREATE INDEX "index_events_on_created_at" ON "events" ("created_at");
