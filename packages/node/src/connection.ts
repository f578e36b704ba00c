// One connection to an edge, which many tries share.

import { ErrorReply, RESP_TYPES, createClient } from "redis";

import type { Settings } from "./settings.js";
import { Miss, type Tries } from "./tries.js";
import { Rejected } from "./values.js";

/** Integers come as text, since a number would round them. So text must come as bytes, to be told from them. */
const typeMapping = { [RESP_TYPES.NUMBER]: String, [RESP_TYPES.BLOB_STRING]: Buffer, [RESP_TYPES.SIMPLE_STRING]: Buffer };

/** The try timed out, and the event loop was too busy to notice for ms more. */
export class Overslept extends Miss {
  constructor(readonly ms: number) {
    super("no reply in time");
  }
}

function open(url: string, options: Required<Settings>["redis"]) {
  const socket = { ...options.socket, reconnectStrategy: false as const };
  // The notifications' handshake looks an IPv6 address up as a name, and fails.
  const client = createClient({ ...options, url, socket, RESP: 3, disableOfflineQueue: true, maintNotifications: "disabled" });
  client.on("error", () => {}); // each try gets its own
  return { client, connected: client.connect(), heardAt: performance.now() };
}

type Link = ReturnType<typeof open>;

export class Connection {
  readonly #url: string;
  readonly #settings: Required<Settings>;
  #link?: Link;

  constructor(url: string, settings: Required<Settings>) {
    this.#url = url;
    this.#settings = settings;
  }

  /** Returns the reply, a Rejected or a Miss. */
  send(tries: Tries, ms: number): Promise<unknown> {
    if (!this.#link?.client.isOpen) this.#link = open(this.#url, this.#settings.redis);
    const link = this.#link;
    const deadline = performance.now() + ms;
    return new Promise((resolve) => {
      let isOver = false;
      const finish = (outcome: unknown) => {
        isOver = true;
        clearTimeout(timer);
        resolve(outcome);
      };
      const giveUp = () => {
        if (isOver) return;
        finish(new Overslept(Math.max(0, performance.now() - deadline)));
        // A connection that still answers is only slow, and to close it would fail all the other tries on it.
        if (link.heardAt <= deadline - ms) drop(link);
      };
      // Timers run before sockets are read, so the reply may be here already.
      const timer = setTimeout(() => setImmediate(giveUp), ms);
      const converse = async () => {
        if (!link.client.isReady) await link.connected;
        if (isOver || !link.client.isReady) return new Miss("the connection has closed");
        const words = tries.start(deadline - performance.now());
        if (words instanceof Miss) return words;
        const reply = await link.client.sendCommand(words, { typeMapping });
        link.heardAt = performance.now();
        return exact(reply);
      };
      converse().then(finish, (error: unknown) => finish(failureOf(error, link)));
    });
  }

  close(): void {
    if (this.#link) drop(this.#link);
  }
}

function drop({ client, connected }: Link): void {
  if (!client.isOpen) return;
  client.destroy();
  connected.catch(() => {});
}

function failureOf(error: unknown, link: Link): Miss | Rejected {
  const message = error instanceof Error ? error.message || String((error as NodeJS.ErrnoException).code) : String(error);
  if (!(error instanceof ErrorReply) || message.startsWith("ERR max number of clients")) {
    drop(link);
    return new Miss(message);
  }
  link.heardAt = performance.now();
  const code = message.split(/[ :]/, 1)[0]!;
  if (code === "UNKNOWN") return new Miss(message);
  if (["TRYAGAIN", "LOADING", "CLUSTERDOWN"].includes(code)) return new Miss(message, code);
  return new Rejected(code === "WRONGPASS" ? "NOAUTH" : code, message);
}

function exact(reply: unknown): unknown {
  if (typeof reply === "string") return BigInt(reply);
  if (Buffer.isBuffer(reply)) return reply.toString();
  if (Array.isArray(reply)) return reply.map(exact);
  return reply && Object.fromEntries(Object.entries(reply).map(([name, value]) => [name, exact(value)]));
}
