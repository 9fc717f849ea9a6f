// An online shop with integer keys and one unique text index. This is the schema for tuning.

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

constexpr int64_t kItemsPerOrder = 2;

class ShopDataset final : public Dataset {
 public:
  ShopDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        customers_{"customers",
                   {"id", "email", "name", "address", "created_at"},
                   scale * 4,
                   [this](int64_t id) { return GenerateCustomer(id); }},
        products_{"products",
                  {"id", "name", "price", "related_id", "description"},
                  scale,
                  [this](int64_t id) { return GenerateProduct(id); }},
        orders_{"orders",
                {"id", "customer_id", "created_at", "status", "total", "note"},
                customers_.row_count * ScatteredRelation::kChildrenPerParent,
                [this](int64_t id) { return GenerateOrder(id); }},
        items_{"items",
               {"id", "order_id", "product_id", "quantity", "price", "status"},
               orders_.row_count * kItemsPerOrder,
               [this](int64_t id) { return GenerateItem(id); }},
        customer_orders_(seed, customers_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"(
      CREATE TABLE customers (id INTEGER PRIMARY KEY, email TEXT NOT NULL UNIQUE, name TEXT,
        address TEXT, created_at INTEGER, version INTEGER DEFAULT 0);
      CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT, price INTEGER, related_id INTEGER,
        description TEXT);
      CREATE TABLE orders (id INTEGER PRIMARY KEY, customer_id INTEGER NOT NULL,
        created_at INTEGER, status TEXT, total INTEGER, note TEXT);
      CREATE INDEX orders_by_customer ON orders (customer_id);
      CREATE TABLE items (id INTEGER PRIMARY KEY, order_id INTEGER NOT NULL, product_id INTEGER,
        quantity INTEGER, price INTEGER, status TEXT);
      CREATE INDEX items_by_order ON items (order_id);)";
  }

  std::vector<Table> ListTables() const override {
    return {customers_, products_, orders_, items_};
  }

 private:
  int64_t GetItemProduct(int64_t id) const { return DrawInteger(seed_, id, products_.row_count); }
  int64_t GetItemQuantity(int64_t id) const { return 1 + DrawInteger(seed_ + 1, id, 4); }
  int64_t GetProductPrice(int64_t id) const { return 99 + 100 * DrawInteger(seed_ + 2, id, 90); }
  int64_t GetRelatedProduct(int64_t id) const {
    return DrawInteger(seed_ + 3, id, products_.row_count);
  }

  Row GenerateCustomer(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 4, id);
    return {id, GenerateUniqueText(row_seed, id) + "@example.com", GenerateText(row_seed, 2),
            GenerateText(row_seed + 1, 8), GetCreationTime(id)};
  }

  Row GenerateProduct(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 5, id);
    return {id, GenerateText(row_seed, 3), GetProductPrice(id), GetRelatedProduct(id),
            GenerateText(row_seed + 1, 40)};
  }

  Row GenerateOrder(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 6, id);
    return {id,
            customer_orders_.GetParent(id),
            GetCreationTime(id),
            row_seed % 16 == 0 ? "returned" : "delivered",
            100 * DrawInteger(row_seed, 0, 300),
            GenerateText(row_seed, 8 + DrawInteger(row_seed, 1, 32))};
  }

  Row GenerateItem(int64_t id) const {
    const int64_t product = GetItemProduct(id);
    return {id,         id / kItemsPerOrder, product, GetItemQuantity(id), GetProductPrice(product),
            "fulfilled"};
  }

  Query BuildIndexLookup(uint64_t key) const override {
    return customers_.BuildLookup(1, customers_.SelectRowNumber(key), 2);
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    return orders_.BuildLookup(0, orders_.SelectRowNumber(key), 1);
  }

  Query BuildList(uint64_t key) const override {
    const int64_t customer = customers_.SelectRowNumber(key);
    return orders_.BuildList("customer_id = ? ORDER BY id", customer,
                             customer_orders_.ListChildren(customer));
  }

  Query BuildJoin(uint64_t key) const override {
    const int64_t customer = customers_.SelectRowNumber(key);
    Query query{.sql =
                    "SELECT o.id, o.created_at, i.quantity, p.name FROM orders o "
                    "JOIN items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id "
                    "WHERE o.customer_id = ? ORDER BY o.id, i.id LIMIT 20",
                .arguments = {customer},
                .leaf_rounds = 4};
    const std::vector<int64_t> orders = customer_orders_.ListChildren(customer);
    for (int64_t index = 0; index < 20; ++index) {
      const int64_t order = orders[index / kItemsPerOrder];
      const int64_t item = order * kItemsPerOrder + index % kItemsPerOrder;
      query.expected_rows.push_back({order, GetCreationTime(order), GetItemQuantity(item),
                                     GenerateProduct(GetItemProduct(item))[1]});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    return items_.BuildRange(key, "quantity", [this](int64_t id) { return GetItemQuantity(id); });
  }

  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t order = customer_orders_.ListChildren(customers_.SelectRowNumber(key)).back();
    const int64_t item = order * kItemsPerOrder;
    const int64_t product = GetItemProduct(item);
    return {BuildIndexLookup(key), BuildList(key),
            items_.BuildList("order_id = ? ORDER BY id", order, {item, item + 1}),
            products_.BuildLookup(0, product, 1),
            products_.BuildLookup(0, GetRelatedProduct(product), 1)};
  }

  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const int64_t customer = customers_.SelectRowNumber(key);
    const std::string note = GenerateText(write_id, 24);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(orders_.BuildInsert(
        {customer, GetInsertionTime(write_id), "pending", 100 * DrawInteger(key, 1, 300), note}));
    write.read_back = {
        .sql =
            "SELECT o.note, i.product_id FROM orders o "
            "JOIN items i ON i.order_id = o.id "
            "WHERE o.customer_id = ? AND o.id >= ? AND o.created_at = ? ORDER BY i.id",
        .arguments = {customer, orders_.row_count, GetInsertionTime(write_id)}};
    for (int64_t index = 0; index < kItemsPerOrder; ++index) {
      const int64_t product = DrawInteger(key, 2 + index, products_.row_count);
      write.queries.push_back({.sql =
                                   "INSERT INTO items (order_id, product_id, quantity, price, "
                                   "status) VALUES ((SELECT max(id) FROM orders), ?, 1, ?, 'new')",
                               .arguments = {product, GetProductPrice(product)},
                               .leaf_rounds = 1});
      write.read_back->expected_rows.push_back({note, product});
    }
    write.build_read_back_lookup = [this, scan = *write.read_back](int64_t insert_index) {
      Query lookup = scan;
      lookup.sql.replace(lookup.sql.find(">="), 2, "=");
      lookup.arguments[1] = orders_.row_count + insert_index;
      return lookup;
    };
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return customers_.BuildPointUpdate(key, write_id, 1);
  }

  uint64_t seed_;
  Table customers_;
  Table products_;
  Table orders_;
  Table items_;
  ScatteredRelation customer_orders_;
};

}  // namespace

std::unique_ptr<Dataset> CreateShopDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<ShopDataset>(seed, scale);
}

}  // namespace wakedb::bench
