// Usage: node prisma-dev.js NAME. It writes a migration for what has changed in schema.prisma since its last run.
import { copyFileSync, existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { filters, startEngine } from "./prisma-engine.js";

/** @type {(path: string) => object} */
const target = (path) =>
  existsSync(path) ? { tag: "schemaDatamodel", files: [{ path, content: readFileSync(path, "utf8") }] } : { tag: "empty" };

const engine = await startEngine("dev.db");
const [from, to] = ["schema.last", "schema.prisma"].map(target);
const { stdout } = await engine.diff({ from, to, script: true, exitCode: null, filters });
const dir = `migrations/${new Date().toISOString().replace(/\D/g, "")}_${process.argv[2]}`;
mkdirSync(dir, { recursive: true });
writeFileSync(`${dir}/migration.sql`, stdout);
writeFileSync("migrations/migration_lock.toml", 'provider = "sqlite"\n');
copyFileSync("schema.prisma", "schema.last");
