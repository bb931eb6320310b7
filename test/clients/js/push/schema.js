// The schema as of VERSION.
import { sql } from "drizzle-orm";
import { check, index, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const version = Number(process.env.VERSION);
const account = () => accounts.id;

export const accounts = sqliteTable(
  "accounts",
  {
    id: integer().primaryKey(),
    name: version < 2 ? text() : text().notNull().default("unnamed"),
    code: version < 3 ? text() : integer(),
  },
  () => (version < 5 ? [] : [check("positive", sql`id > 0`)]),
);

export const lines = sqliteTable(
  "lines",
  {
    id: integer().primaryKey(),
    account: integer().references(account, { onDelete: "cascade" }),
    contra: version < 4 ? integer() : integer().references(account),
  },
  // The "sqlite" dialect would create this twice for version 4, and fail, on a local file too.
  (lines) => (process.env.DIALECT === "turso" ? [index("by_account").on(lines.account)] : []),
);
