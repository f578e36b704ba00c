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

/** More tries wait unsent, so that in a burst their windows do not pass in a socket's buffer. */
const maxOnTheirWay = 1000;

/** One try, which ends with the first outcome that it is given. */
interface Turn {
  tries: Tries;
  ms: number;
  deadline: number;
  /** The wait behind other tries may move the deadline as far as this. */
  latest: number;
  isSent: boolean;
  isOver: boolean;
  finish(outcome: unknown): void;
}

/** One socket's life. */
class Link {
  readonly #client;
  /** Two stacks make a queue. It may have turns that are over. */
  readonly #arrived: Turn[] = [];
  #next: Turn[] = [];
  #onTheirWay = 0;
  heardAt = performance.now();

  constructor(url: string, options: Required<Settings>["redis"]) {
    const socket = { ...options.socket, reconnectStrategy: false as const };
    // The notifications' handshake looks an IPv6 address up as a name, and fails.
    this.#client = createClient({ ...options, url, socket, RESP: 3, disableOfflineQueue: true, maintNotifications: "disabled" });
    this.#client.on("error", () => {}); // each try gets its own
    this.#client.connect().then(
      () => this.#sendMore(),
      (error: unknown) => this.drop(failureOf(error)),
    );
  }

  get isOpen(): boolean {
    return this.#client.isOpen;
  }

  add(turn: Turn): void {
    if (this.#onTheirWay < maxOnTheirWay) turn.latest = turn.deadline;
    this.#arrived.push(turn);
    this.#sendMore();
  }

  drop(outcome: Miss | Rejected = new Miss("the connection has closed")): void {
    if (this.#client.isOpen) this.#client.destroy();
    for (const turn of [...this.#next.splice(0), ...this.#arrived.splice(0)]) turn.finish(outcome);
  }

  #sendMore(): void {
    while (this.#client.isReady && this.#onTheirWay < maxOnTheirWay) {
      if (this.#next.length === 0) this.#next = this.#arrived.splice(0).reverse();
      const turn = this.#next.pop();
      if (!turn) return;
      if (!turn.isOver) this.#send(turn);
    }
  }

  #send(turn: Turn): void {
    turn.isSent = true;
    turn.deadline = Math.min(performance.now() + turn.ms, turn.latest);
    const words = turn.tries.start(turn.deadline - performance.now());
    if (words instanceof Miss) return turn.finish(words);
    this.#onTheirWay++;
    const answered = (outcome: unknown) => {
      this.heardAt = performance.now();
      this.#onTheirWay--;
      turn.finish(outcome);
      this.#sendMore();
    };
    this.#client.sendCommand(words, { typeMapping }).then(
      (reply) => answered(exact(reply)),
      (error: unknown) => {
        if (!isOfCommand(error)) this.drop();
        answered(failureOf(error));
      },
    );
  }
}

export class Connection {
  readonly #url: string;
  readonly #settings: Required<Settings>;
  #link?: Link;

  constructor(url: string, settings: Required<Settings>) {
    this.#url = url;
    this.#settings = settings;
  }

  /** Returns the reply, a Rejected or a Miss. */
  send(tries: Tries, ms: number, commandDeadline = -Infinity): Promise<unknown> {
    if (!this.#link?.isOpen) {
      this.#link?.drop();
      this.#link = new Link(this.#url, this.#settings.redis);
    }
    const link = this.#link;
    const deadline = performance.now() + ms;
    return new Promise((resolve) => {
      const finish = (outcome: unknown) => {
        turn.isOver = true;
        clearTimeout(timer);
        resolve(outcome);
      };
      const giveUp = () => {
        if (turn.isOver) return;
        const now = performance.now();
        const isSlow = link.heardAt > turn.deadline - ms;
        if (isSlow && !turn.isSent) turn.deadline = Math.min(now + ms, turn.latest);
        if (turn.deadline > Math.max(now, deadline)) {
          timer = giveUpAfter(turn.deadline - now);
          return;
        }
        finish(new Overslept(Math.max(0, now - turn.deadline)));
        // A connection that still answers is only slow, and to close it would fail all the other tries on it.
        if (!isSlow) link.drop();
      };
      const turn = { tries, ms, deadline, latest: Math.max(deadline, commandDeadline), isSent: false, isOver: false, finish };
      // Timers run before sockets are read, so the reply may be here already.
      const giveUpAfter = (waitMs: number): NodeJS.Timeout => setTimeout(() => setImmediate(giveUp), waitMs);
      let timer = giveUpAfter(ms);
      link.add(turn);
    });
  }

  close(): void {
    this.#link?.drop();
  }
}

function isOfCommand(error: unknown): error is ErrorReply {
  return error instanceof ErrorReply && !error.message.startsWith("ERR max number of clients");
}

function failureOf(error: unknown): Miss | Rejected {
  const message = error instanceof Error ? error.message || String((error as NodeJS.ErrnoException).code) : String(error);
  if (!isOfCommand(error)) return new Miss(message);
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
