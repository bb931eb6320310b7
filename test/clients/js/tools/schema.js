// The schema as of VERSION. In the second, two parents gain a CHECK, and so are rebuilt.
import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

/** @type {(name: string) => () => object[]} */
const checks = (name) => () => (process.env.VERSION === "1" ? [] : [check(name, sql`id > 0`)]);

export const accounts = sqliteTable(
  "accounts",
  { id: integer().primaryKey(), name: text() },
  checks("account_id"),
);

export const invoices = sqliteTable(
  "invoices",
  {
    id: integer().primaryKey(),
    account: integer().references(() => accounts.id, { onDelete: "set null" }),
  },
  checks("invoice_id"),
);

export const postings = sqliteTable("postings", {
  id: integer().primaryKey(),
  account: integer().references(() => accounts.id, { onDelete: "cascade" }),
  invoice: integer().references(() => invoices.id, { onDelete: "cascade" }),
});
