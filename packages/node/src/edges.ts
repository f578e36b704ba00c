// Connections to the edges, and the rules for trying again.

import { setTimeout as sleep } from "node:timers/promises";

import { ErrorReply, RESP_TYPES, createClient } from "redis";

import type { Settings } from "./settings.js";
import { Rejected, TallyhouseError, Unavailable } from "./values.js";

/** A try can run this long after it was sent: 22 s in a partition, and 5 inside the store. */
const latestTryMs = 27_000;
export const firstPauseMs = 10;
export const longestPauseMs = 500;

/** Integers come as text, since a number would round them. So text must come as bytes, to be told from them. */
const typeMapping = { [RESP_TYPES.NUMBER]: String, [RESP_TYPES.BLOB_STRING]: Buffer, [RESP_TYPES.SIMPLE_STRING]: Buffer };

/** Remembers when the first try that may have run was sent. */
export interface Doubt {
  since?: number;
}

/** One try without an outcome. */
export class Miss extends Error {
  constructor(
    message: string,
    readonly code?: string,
  ) {
    super(message);
  }
}

function open(url: string, settings: Required<Settings>) {
  const socket = { ...settings.redis.socket, reconnectStrategy: false as const };
  const client = createClient({ ...settings.redis, url, socket, RESP: 3, disableOfflineQueue: true });
  client.on("error", () => {}); // each try gets its own
  return { client, connected: client.connect() };
}

type Connection = ReturnType<typeof open>;

export class Edges {
  readonly #connections: (Connection | undefined)[] = [];
  #next: number;
  isClosed = false;

  constructor(
    readonly urls: string[],
    readonly settings: Required<Settings>,
  ) {
    if (urls.length === 0 || !urls.every((url) => /^rediss?:\/\//.test(url) && URL.canParse(url))) {
      throw new TypeError("give the URLs of edges, such as redis://127.0.0.1:7379");
    }
    this.#next = Math.floor(Math.random() * urls.length);
  }

  /** Whether a try that is sent now would surely find the receipt of an earlier one. */
  hasReceiptIfRun(doubt: Doubt): boolean {
    return doubt.since === undefined || performance.now() - doubt.since < this.settings.keepMs - latestTryMs;
  }

  async ask(words: string[], doubt: Doubt = {}, needsReceipt = false): Promise<unknown> {
    const deadline = performance.now() + this.settings.timeoutMs;
    for (let pause = firstPauseMs, edgesDown = 0; ; pause = Math.min(2 * pause, longestPauseMs)) {
      if (this.isClosed) throw new TallyhouseError("the client is closed");
      try {
        return await this.try(words, doubt, needsReceipt);
      } catch (miss) {
        if (!(miss instanceof Miss)) throw miss;
        if (miss.code === "CLUSTERDOWN") edgesDown++; // that edge has waited already
        const hasTime = edgesDown < this.urls.length && performance.now() + pause < deadline;
        if (hasTime) await sleep((pause * (1 + Math.random())) / 2);
        if (!hasTime || (needsReceipt && !this.hasReceiptIfRun(doubt))) throw new Unavailable(miss.message, doubt.since !== undefined);
      }
    }
  }

  /** Takes half of the timeout at most, so that another edge gets a chance. */
  async try(words: string[], doubt: Doubt = {}, needsReceipt = false): Promise<unknown> {
    if (!words.every(isText)) throw new TypeError("a path, a name and an id must be well-formed strings");
    const edge = this.#next;
    if (!this.#connections[edge]?.client.isOpen) this.#connections[edge] = open(this.urls[edge]!, this.settings);
    const { client, connected } = this.#connections[edge];
    let sentAt: number | undefined;
    let timer: NodeJS.Timeout | undefined;
    const late = new Promise<never>((_, reject) => {
      timer = setTimeout(() => reject(new Error("no reply in time")), this.settings.timeoutMs / 2);
    });
    try {
      if (!client.isReady) await Promise.race([connected, late]);
      if (!client.isReady) throw new Error("the connection has closed");
      if (needsReceipt && !this.hasReceiptIfRun(doubt)) throw new Miss("an earlier try may have run, and its receipt may be gone");
      sentAt = performance.now();
      return exact(await Promise.race([client.sendCommand(words, { typeMapping }), late]));
    } catch (error) {
      if (error instanceof Miss) throw error;
      const message = error instanceof Error ? error.message : String(error);
      const isOfCommand = error instanceof ErrorReply && !message.startsWith("ERR max number of clients");
      const code = isOfCommand ? message.split(/[ :]/, 1)[0] : undefined;
      if (code === undefined && client.isOpen) client.destroy();
      if (code === undefined || code === "UNKNOWN") doubt.since ??= sentAt;
      else if (!["TRYAGAIN", "LOADING", "CLUSTERDOWN"].includes(code)) throw new Rejected(code === "WRONGPASS" ? "NOAUTH" : code, message);
      this.#next = (edge + 1) % this.urls.length;
      throw new Miss(message, code);
    } finally {
      clearTimeout(timer);
    }
  }

  disconnect(): void {
    for (const connection of this.#connections) {
      if (connection?.client.isOpen) connection.client.destroy();
    }
  }
}

/** All lone surrogates are sent as the same bytes, so two ids could pass for one. */
function isText(word: unknown): boolean {
  return typeof word === "string" && !/\p{Surrogate}/u.test(word);
}

function exact(reply: unknown): unknown {
  if (typeof reply === "string") return BigInt(reply);
  if (Buffer.isBuffer(reply)) return reply.toString();
  if (Array.isArray(reply)) return reply.map(exact);
  return reply && Object.fromEntries(Object.entries(reply).map(([name, value]) => [name, exact(value)]));
}
