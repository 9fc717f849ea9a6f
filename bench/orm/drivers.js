// The checkout transaction of targets T1 and T2 through each library. A driver takes the database's
// URL, and returns a function that runs one transaction and resolves to its order's id.

async function createDrizzleDriver(url) {
  const { createClient } = await import("@libsql/client");
  const { eq, sql } = await import("drizzle-orm");
  const { drizzle } = await import("drizzle-orm/libsql");
  const { integer, sqliteTable } = await import("drizzle-orm/sqlite-core");
  const createId = () => integer().primaryKey();
  const products = sqliteTable("products", { id: createId(), stock: integer(), price: integer() });
  const orders = sqliteTable("orders", { id: createId(), user_id: integer(), total: integer() });
  const items = sqliteTable("items", { order_id: integer(), product_id: integer() });
  const database = drizzle(createClient({ url }));
  return (userId, productId) =>
    database.transaction(async (transaction) => {
      const isProduct = eq(products.id, productId);
      const [{ price }] = await transaction
        .select({ price: products.price })
        .from(products)
        .where(isProduct);
      const [{ id }] = await transaction
        .insert(orders)
        .values({ user_id: userId, total: price })
        .returning({ id: orders.id });
      await transaction.insert(items).values({ order_id: id, product_id: productId });
      await transaction
        .update(products)
        .set({ stock: sql`stock - 1` })
        .where(isProduct);
      return id;
    });
}

async function createPrismaDriver(url) {
  const { PrismaLibSql } = await import("@prisma/adapter-libsql");
  const { PrismaClient } = (await import("@prisma/client")).default;
  const prisma = new PrismaClient({ adapter: new PrismaLibSql({ url }) });
  return (userId, productId) =>
    prisma.$transaction(
      async (transaction) => {
        const where = { id: productId };
        const { price } = await transaction.products.findUnique({ where, select: { price: true } });
        const { id } = await transaction.orders.create({
          data: { user_id: userId, total: price },
          select: { id: true },
        });
        await transaction.items.createMany({ data: [{ order_id: id, product_id: productId }] });
        await transaction.products.updateMany({ where, data: { stock: { decrement: 1 } } });
        return id;
      },
      { maxWait: 30000, timeout: 30000 },
    );
}

export const DRIVERS = { drizzle: createDrizzleDriver, prisma: createPrismaDriver };
