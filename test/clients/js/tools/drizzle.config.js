import { relative } from "node:path";

export default {
  dialect: "sqlite",
  schema: "./tools/schema.js",
  out: relative(".", process.env.DIR), // drizzle-kit misreads an absolute path
  dbCredentials: { url: `file:${process.env.FILE}` },
};
