/**
 * The client of Flotilla. It has the interface of `@libsql/client`, applies every write once through any
 * failover, and needs no load balancer.
 *
 * A statement outside a transaction, and a batch, is sent again under one key until its answer is definite,
 * and so is a COMMIT. A transaction is lost if its leader changes, and `transact`, `retry` and `once` then run it again.
 */
export { LibsqlBatchError, LibsqlError } from "@libsql/client/http";
export type { InArgs, InStatement, InValue, IntMode, ResultSet, Row, TransactionMode, Value } from "@libsql/client";
export type { Change, Commit, Fields } from "./changes.js";
export { createClient, type Client } from "./client.js";
export type { Config } from "./config.js";
export { FlotillaError, type Outcome } from "./errors.js";
export { bindPrisma } from "./prisma.js";
export { once, retry, withKey } from "./retry.js";
export type { Transaction } from "./transaction.js";
