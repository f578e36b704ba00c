// Sends tries to one edge after another.

import { setTimeout as sleep } from "node:timers/promises";

import { Connection, Overslept } from "./connection.js";
import type { Settings } from "./settings.js";
import { Again, Miss, Store, type Tries, firstPauseMs, longestPauseMs } from "./tries.js";
import { Rejected, TallyhouseError, Unavailable } from "./values.js";

const batchSize = 500;

export class Edges {
  readonly store: Store;
  isClosed = false;

  readonly #forCallers: Connection[];
  /** So that no backlog of callers lets a hold lapse. */
  readonly #forBackground: Connection[];
  #isDisconnected = false;

  constructor(
    urls: string[],
    readonly settings: Required<Settings>,
  ) {
    const sound = urls.map(withSlashesEncoded);
    if (sound.length === 0 || !sound.every((url) => /^rediss?:\/\//.test(url) && URL.canParse(url))) {
      throw new TypeError("give the URLs of edges, such as redis://127.0.0.1:7379, and percent-encode any ?, # or @ in a secret");
    }
    this.store = new Store(sound.length, settings.keepMs);
    this.#forCallers = sound.map((url) => new Connection(url, settings));
    this.#forBackground = sound.map((url) => new Connection(url, settings));
  }

  /** Half the time goes to one try, so that another edge gets a chance. */
  get #tryMs(): number {
    return this.settings.timeoutMs / 2;
  }

  requireOpen(): void {
    if (this.isClosed) throw new TallyhouseError("the client is closed");
  }

  /** Tries until the outcome is sure, or throws Unavailable. */
  async ask(tries: Tries, deadline = performance.now() + this.settings.timeoutMs): Promise<unknown> {
    let backoff = firstPauseMs;
    let edgesDown = 0;
    for (let isFirst = true; ; isFirst = false) {
      const outcome = await this.#try(this.#forCallers, tries, Math.max(1, Math.min(this.#tryMs, deadline - performance.now())), deadline);
      if (outcome instanceof Rejected) throw outcome;
      if (!(outcome instanceof Miss)) return outcome;
      if (outcome instanceof Overslept) deadline += outcome.ms; // time in which this process stood still is not the store's
      if (outcome.code === "CLUSTERDOWN") edgesDown++; // that edge has waited already
      let pause = tries.pauseMs();
      if (!(isFirst && outcome instanceof Again)) {
        pause = Math.max(pause, (backoff * (1 + Math.random())) / 2);
        backoff = Math.min(2 * backoff, longestPauseMs);
      }
      const hasTime = performance.now() + pause + firstPauseMs < deadline;
      if (this.#isDisconnected || edgesDown >= this.store.edges || !hasTime || !tries.canRepeat()) {
        // A change that we give up must not run after the caller's next one.
        await sleep(Math.max(0, Math.min(tries.pauseMs(), deadline - performance.now())));
        throw new Unavailable(outcome.message, tries.mayHaveRun);
      }
      await sleep(pause);
    }
  }

  /** Makes a second try only if the first has just learnt the time, or that the store has no windows. */
  async tryOnce(tries: Tries, inBackground = false): Promise<unknown> {
    const connections = inBackground ? this.#forBackground : this.#forCallers;
    const deadline = performance.now() + this.#tryMs;
    const outcome = await this.#try(connections, tries, this.#tryMs);
    return outcome instanceof Again ? this.#try(connections, tries, Math.max(1, deadline - performance.now())) : outcome;
  }

  /** Sends them all at once, in the background. */
  tryBatch(batch: Tries[]): Promise<unknown[]> {
    return Promise.all(batch.map((tries) => this.tryOnce(tries, true)));
  }

  async #try(connections: Connection[], tries: Tries, ms: number, commandDeadline?: number): Promise<unknown> {
    if (this.#isDisconnected) return new Miss("the client is closed");
    const { edge } = this.store;
    const outcome = tries.judge(await connections[edge]!.send(tries, ms, commandDeadline));
    if (outcome instanceof Miss && !(outcome instanceof Again)) this.store.passOver(edge);
    return outcome;
  }

  disconnect(): void {
    this.#isDisconnected = true;
    for (const connection of [...this.#forCallers, ...this.#forBackground]) connection.close();
  }
}

export function* batches<T>(items: T[]): Generator<T[]> {
  for (let start = 0; start < items.length; start += batchSize) yield items.slice(start, start + batchSize);
}

/** Whether the edge has answered any of a batch. */
export function hasAnswer(outcomes: unknown[]): boolean {
  return outcomes.length === 0 || outcomes.some((one) => !(one instanceof Miss) || one instanceof Again || one.code !== undefined);
}

/** A secret in base64 may have them. */
function withSlashesEncoded(url: string): string {
  return String(url).replace(/(?<=:\/\/)[^/:@?#]*:[^@?#]*@/, (login) => login.replaceAll("/", "%2F"));
}
