const { DIALECT: dialect, DATABASE_URL: url, DATABASE_TOKEN: authToken } = process.env;

export default {
  dialect,
  schema: "./push/schema.js",
  // The "sqlite" dialect has no setting for a token, but its client reads one from the URL.
  dbCredentials: dialect === "turso" ? { url, authToken } : { url: `${url}?authToken=${authToken}` },
};
