// Ways from a client to the nodes, each of which can lose calls. They run on a thread of their own, since
// the native client blocks its caller's.
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { Worker, isMainThread, parentPort, workerData } from "node:worker_threads";

/**
 * @typedef {"direct" | "balancer" | "proxy" | "mute proxy" | "closing proxy" | "hiding proxy" |
 *   "half-open, silent" | "half-open, reset" | "half-open, closed" | "half-open balancer" |
 *   "first, then the others" | "second, then the others"} Route
 */

/** While this is 1, COMMIT and ROLLBACK are lost. A call with the text 'dropped' always is. @type {Int32Array} */
const losesEnds = isMainThread ? new Int32Array(new SharedArrayBuffer(4)) : workerData;

/** @param {boolean} lose */
export const loseEnds = (lose) => Atomics.store(losesEnds, 0, Number(lose));

/** @returns {Promise<Record<Route, string>>} the URL of each route */
export async function startRoutes() {
  const worker = new Worker(new URL(import.meta.url), { workerData: losesEnds });
  const [urls] = await once(worker, "message");
  worker.unref();
  return urls;
}

/** @param {Buffer} bytes */
const isLost = (bytes) =>
  bytes.includes("'dropped'") || (Atomics.load(losesEnds, 0) === 1 && /COMMIT|ROLLBACK/.test(String(bytes)));

/**
 * Passes bytes on unchanged, each connection to the next node.
 * @param {URL[]} nodes
 * @param {(back: net.Socket) => void} [abandon] If given, the node is not told that a connection has lost
 *   a call, and this is what meets it when it ends that connection itself.
 */
function passBytes(nodes, abandon) {
  let turn = 0;
  return net.createServer({ noDelay: true }, (front) => {
    const { hostname: host, port } = nodes[turn++ % nodes.length];
    const back = net.connect({ host, port: Number(port), noDelay: true, allowHalfOpen: true });
    let ends = [front, back];
    const end = () => ends.forEach((socket) => socket.destroy());
    front.on("data", (bytes) => {
      if (!isLost(bytes)) return void back.write(bytes);
      if (abandon) {
        ends = [front];
        back.unpipe(front).on("end", () => abandon(back)).resume();
      }
      end();
    });
    back.pipe(front);
    for (const socket of ends) socket.on("error", end).on("close", end);
  });
}

/**
 * Passes each request to the next node.
 * @param {URL[]} nodes
 * @param {http.Agent} agent
 * @param {(node: URL) => http.OutgoingHttpHeaders} added
 */
function passRequests(nodes, agent, added) {
  let turn = 0;
  return http.createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    if (isLost(body)) return void response.writeHead(502).end();
    const node = nodes[turn++ % nodes.length];
    const { connection: _, ...headers } = { ...request.headers, ...added(node) };
    http
      .request(new URL(request.url ?? "", node), { method: request.method, headers, agent }, (answer) =>
        answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
      )
      .on("error", () => response.destroy())
      .end(body);
  });
}

if (!isMainThread) {
  const nodes = String(process.env.NODES).split(",").map((address) => new URL(`http://${address}`));
  const pool = new http.Agent({ keepAlive: true });
  const client = { "x-forwarded-for": "127.0.0.1" };
  /** @type {Record<Route, net.Server>} */
  const servers = {
    direct: passBytes(nodes.slice(0, 1)),
    balancer: passBytes(nodes),
    "first, then the others": passBytes(nodes),
    "second, then the others": passBytes(nodes.slice(1)),
    "half-open, silent": passBytes(nodes.slice(1, 2), () => {}),
    "half-open, reset": passBytes(nodes.slice(1, 2), (back) => back.resetAndDestroy()),
    "half-open, closed": passBytes(nodes.slice(1, 2), (back) => back.end()),
    "half-open balancer": passBytes(nodes, (back) => back.resetAndDestroy()),
    proxy: passRequests(nodes, pool, () => ({ ...client, "x-forwarded-proto": "http" })),
    "mute proxy": passRequests(nodes, pool, () => ({})),
    "closing proxy": passRequests(nodes.slice(0, 1), new http.Agent({ keepAlive: false }), () => ({})),
    "hiding proxy": passRequests(nodes, pool, (node) => ({ ...client, host: node.host })),
  };
  const urls = Object.entries(servers).map(async ([route, server]) => {
    await once(server.listen(0, "127.0.0.1"), "listening");
    return [route, `http://127.0.0.1:${/** @type {net.AddressInfo} */ (server.address()).port}`];
  });
  parentPort?.postMessage(Object.fromEntries(await Promise.all(urls)));
}
