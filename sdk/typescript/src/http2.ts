// HTTP/2 in Node, whose own fetch takes a connection and a TLS handshake for each request that waits.
// Browsers need none of this.

import type { ClientHttp2Session, IncomingHttpHeaders } from "node:http2";

import { isTimeout } from "./errors.js";

const IDLE_MS = 30_000;
const PING_MS = 4_000;
/** What a server allows until it has said. */
const USUAL_STREAMS = 100;
/** A stream names up to 1,000 accounts in its path, which is more than the 64 KiB that Node sends by default. */
const MAX_HEADER_BYTES = 128 << 10;
/** What a reply may have on its way. With the usual 64 KiB a round trip, a far gateway's bundles would run out of time. */
const WINDOW_BYTES = 4 << 20;

// Not imports, so that a bundle for browsers needs nothing of Node's.
const http2 = globalThis.process?.getBuiltinModule?.("node:http2");
const tls = globalThis.process?.getBuiltinModule?.("node:tls");

interface Connection {
  /** Undefined if the server has no HTTP/2. */
  session: Promise<ClientHttp2Session | undefined>;
  open: number;
  most: number;
  posts: number;
  /** Takes it out of use, and ends it. */
  drop(): void;
}

const connections = new Map<string, Set<Connection>>();

/** A `fetch` for requests with a text body or none. In Node, those to an https origin share connections. */
export const sharedFetch: typeof fetch = async (input, init = {}) => {
  const url = String(input);
  if (!http2 || !url.startsWith("https:")) return fetch(input, init);
  init.signal?.throwIfAborted();
  const target = new URL(url);
  const posts = init.method === "POST" ? 1 : 0;
  const connection = connectionTo(target, posts > 0);
  connection.open++;
  connection.posts += posts;
  let reply: Promise<Response> | undefined;
  try {
    const session = await connection.session;
    if (session) return await (reply = request(session, connection, target, init));
  } finally {
    if (!reply) connection.open--; // otherwise its stream does that as it closes
    connection.posts -= posts;
  }
  return fetch(input, init);
};

/**
 * A gateway that cannot keep up lowers a connection's limit on streams. So posts stay on one connection, where Node
 * holds them in order until there is room, and only other requests open another.
 */
function connectionTo(url: URL, posting: boolean): Connection {
  const pool = connections.get(url.origin) ?? new Set();
  connections.set(url.origin, pool);
  for (const connection of pool) if (posting && connection.posts > 0) return connection;
  for (const connection of pool) if (connection.open < connection.most) return connection;

  const host = url.hostname.replace(/^\[|\]$/g, "");
  const servername = /^[\d.]+$|:/.test(host) ? undefined : host;
  const socket = tls!.connect({ host, servername, port: Number(url.port || 443), ALPNProtocols: ["h2", "http/1.1"] });
  const forget = () => pool.delete(connection);
  const session = new Promise<ClientHttp2Session | undefined>((resolve, reject) => {
    const timer = setTimeout(() => socket.destroy(new Error(`${url.origin} did not answer`)), PING_MS);
    socket.on("error", (error) => {
      clearTimeout(timer);
      forget();
      reject(error);
    });
    socket.once("secureConnect", () => {
      clearTimeout(timer);
      if (socket.alpnProtocol !== "h2") {
        connection.most = Infinity;
        socket.destroy();
        return resolve(undefined);
      }
      const opened = http2!.connect(url.origin, {
        createConnection: () => socket,
        settings: { enablePush: false, initialWindowSize: WINDOW_BYTES },
        maxSendHeaderBlockLength: MAX_HEADER_BYTES,
      });
      opened.once("connect", () => opened.setLocalWindowSize(4 * WINDOW_BYTES));
      opened.on("remoteSettings", (settings) => (connection.most = settings.maxConcurrentStreams ?? USUAL_STREAMS));
      opened.on("error", forget).on("goaway", forget).on("close", forget);
      opened.setTimeout(IDLE_MS, () => connection.open === 0 && forget() && opened.close());
      resolve(opened);
    });
  });
  // Not the session's destroy, which waits until all that is unsent has left.
  const drop = () => {
    forget();
    socket.destroy();
  };
  const connection: Connection = { session, open: 0, most: USUAL_STREAMS, posts: 0, drop };
  pool.add(connection);
  return connection;
}

function request(session: ClientHttp2Session, connection: Connection, url: URL, init: RequestInit): Promise<Response> {
  const headers = { ":method": init.method ?? "GET", ":path": url.pathname + url.search } as Record<string, string>;
  new Headers(init.headers).forEach((value, name) => (headers[name] = value));
  const stream = session.request(headers, { endStream: init.body == null, signal: init.signal ?? undefined });
  session.ref();
  if (init.body != null) stream.end(init.body as string);
  return new Promise((resolve, reject) => {
    let answered = false;
    stream.on("error", reject);
    stream.once("close", () => {
      if (--connection.open === 0) session.unref();
      if (!answered || isTimeout(init.signal?.reason)) checkAlive(session, connection); // as after a stream's silence
      reject(new Error(`${url.origin} closed the request`));
    });
    stream.once("response", (reply) => {
      answered = true;
      try {
        const body = stream as unknown as BodyInit; // Node's Response reads any async iterable
        resolve(new Response(body, { status: reply[":status"], headers: plain(reply) }));
      } catch (error) {
        stream.destroy(error as Error);
      }
    });
  });
}

const checking = new WeakSet<ClientHttp2Session>();

/** Ends a connection that has died in silence, or every later request would wait on it too. */
function checkAlive(session: ClientHttp2Session, connection: Connection): void {
  if (session.destroyed || session.closed || checking.has(session)) return;
  checking.add(session);
  const timer = setTimeout(connection.drop, PING_MS).unref();
  session.ping(() => {
    clearTimeout(timer);
    checking.delete(session);
  });
}

const plain = (headers: IncomingHttpHeaders) =>
  Object.entries(headers).flatMap(([name, value]): [string, string][] =>
    name.startsWith(":") ? [] : [[name, String(value)]],
  );
