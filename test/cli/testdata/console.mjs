// Runs statements as the console does: node console.mjs STREAM_JS URL DATABASE SQL...
// It prints one line for each.

import { readFileSync } from "node:fs";

const [file, url, name, ...statements] = process.argv.slice(2);
const { Stream } = await import(`data:text/javascript;base64,${readFileSync(file, "base64")}`);

const stream = new Stream(name, async (path, { body, method = "POST" }) => {
  const response = await fetch(`${url}/${path}`, { method, body: JSON.stringify(body) });
  const reply = await response.json();
  if (response.ok) return reply;
  throw Object.assign(new Error(reply.message), { refused: true });
});
for (const sql of statements) {
  console.log(await stream.execute(sql, true).then(() => "ok", (error) => error.message));
}
