#!/usr/bin/env python3
"""Writes the input of storage_benchmark: a database, and 5,000 more inserts in its -wal file.

Usage: generate_orders.py DATABASE_FILE ROW_COUNT
"""

import os
import sqlite3
import sys

INSERT_ORDERS = """
WITH RECURSIVE ids(id) AS (SELECT ? UNION ALL SELECT id + 1 FROM ids WHERE id < ?)
INSERT INTO orders
SELECT id, lower(hex(randomblob(16))), abs(random() % 200000), 1700000000 + id,
       json_object('status', 'awaiting_shipment', 'currency', 'EUR',
                   'total_cents', abs(random() % 100000),
                   'shipping_address', abs(random() % 999) || ' Example Street, Springfield',
                   'payment_reference', hex(randomblob(24)),
                   'items', json_array(hex(randomblob(12)), hex(randomblob(12))),
                   'tracking_number', hex(randomblob(16)))
FROM ids"""

row_count = int(sys.argv[2])
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("""
PRAGMA synchronous = OFF;
PRAGMA cache_size = -3000000;
CREATE TABLE orders(id INTEGER PRIMARY KEY, uuid TEXT UNIQUE, customer_id, created_at, details);
CREATE INDEX orders_by_customer ON orders(customer_id, created_at);
CREATE INDEX orders_by_time ON orders(created_at);
""")
connection.execute(INSERT_ORDERS, (1, row_count))
connection.executescript("PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")
for row_id in range(row_count + 1, row_count + 5001):
    connection.execute(INSERT_ORDERS, (row_id, row_id))
os._exit(0)  # Closing the connection would checkpoint and delete the -wal file.
