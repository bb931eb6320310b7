// Usage: node prisma.js VERSION DIR FILE. It has Prisma's schema engine write the migration to
// VERSION of a schema into DIR, and apply DIR to a SQLite file.
import { mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { filters, startEngine } from "./prisma-engine.js";

const [version, dir, file] = process.argv.slice(2);

/** @type {(version: number) => { files: { path: string, content: string }[] }} */
const schema = (version) => ({
  files: [
    {
      path: "schema.prisma",
      content: `datasource db {
          provider = "sqlite"
        }
        model accounts {
          id       Int        @id
          name     String${version < 2 ? "?" : ' @default("unnamed")'}
          invoices invoices[]
          postings postings[]
        }
        model invoices {
          id       Int        @id
          account  Int?       ${version < 2 ? "" : "@default(1)"}
          owner    accounts?  @relation(fields: [account], references: [id], onDelete: SetNull)
          postings postings[]
        }
        model postings {
          id      Int      @id
          account Int
          invoice Int
          of      accounts @relation(fields: [account], references: [id], onDelete: Cascade)
          on      invoices @relation(fields: [invoice], references: [id], onDelete: Cascade)
        }`,
    },
  ],
});

const engine = await startEngine(file);
/** @type {(version: number) => object} */
const target = (version) =>
  version < 1 ? { tag: "empty" } : { tag: "schemaDatamodel", ...schema(version) };
const { stdout } = await engine.diff({
  from: target(Number(version) - 1),
  to: target(Number(version)),
  script: true,
  exitCode: null,
  filters,
});
mkdirSync(`${dir}/2027010812000${version}_change`);
writeFileSync(`${dir}/2027010812000${version}_change/migration.sql`, stdout);

const migrationDirectories = readdirSync(dir).map((path) => ({
  path,
  migrationFile: {
    path: "migration.sql",
    content: { tag: "ok", value: readFileSync(`${dir}/${path}/migration.sql`, "utf8") },
  },
}));
const lockfile = { path: "migration_lock.toml", content: 'provider = "sqlite"' };
await engine.applyMigrations({
  migrationsList: { baseDir: dir, lockfile, shadowDbInitScript: "", migrationDirectories },
  filters,
});
