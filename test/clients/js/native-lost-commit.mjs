// Shows that libsql 0.5.29 stays in a transaction whose COMMIT and ROLLBACK were both lost on the way, so
// that later writes report success and are never committed. It needs only `npm install libsql`, and any
// Hrana server with an empty database:
//
//   node native-lost-commit.mjs http://127.0.0.1:8080/ [TOKEN]
//
// It exits with 1 if it finds the bug. In libsql/src/hrana/stream.rs, batch_inner and finalize return on a
// failed request before they call reset(). A stream that has sent `close` should forget its baton, and be
// in autocommit mode, whatever became of that request.
import { once } from "node:events";
import http from "node:http";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";
import Database from "libsql";

/** A proxy that answers 502 in place of passing COMMIT or ROLLBACK on. @param {string} server */
async function runProxy(server) {
  const proxy = http.createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    if (/COMMIT|ROLLBACK/.test(String(body))) return void response.writeHead(502).end();
    const headers = { authorization: request.headers.authorization ?? "" };
    const answer = await fetch(new URL(request.url ?? "", server), { method: "POST", headers, body });
    response.writeHead(answer.status).end(await answer.text());
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  parentPort?.postMessage(/** @type {import("node:net").AddressInfo} */ (proxy.address()).port);
}

/** @param {string} server @param {string | undefined} authToken */
async function reproduce(server, authToken) {
  // The proxy needs a thread of its own, since the client's calls block.
  const [port] = await once(new Worker(new URL(import.meta.url), { workerData: server }), "message");
  const direct = new Database(server, { authToken });
  const db = new Database(`http://127.0.0.1:${port}${new URL(server).pathname}?transactions=yes`, { authToken });
  direct.exec("CREATE TABLE IF NOT EXISTS lost_commit (a)");
  try {
    db.transaction(() => db.exec("INSERT INTO lost_commit VALUES ('within')"))();
  } catch (error) {
    console.log(`The transaction failed, as it should: ${error}`);
  }
  db.exec("INSERT INTO lost_commit VALUES ('later')");
  const found = direct.prepare("SELECT 1 FROM lost_commit WHERE a = 'later'").all().length > 0;
  console.log(`A later write succeeded, and ${found ? "was" : "was NOT"} committed.`);
  process.exit(found ? 0 : 1);
}

await (isMainThread ? reproduce(process.argv[2], process.argv[3]) : runProxy(workerData));
