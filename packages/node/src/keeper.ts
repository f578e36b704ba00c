// What the calls and charges of one client share, and the steps of closing it.

import { setTimeout as sleep } from "node:timers/promises";

import type { Edges } from "./edges.js";
import { Ends } from "./ends.js";
import { unwatch, watch } from "./exit.js";
import { Renewals } from "./renewals.js";
import { type Tries, firstPauseMs } from "./tries.js";
import { type Grant, Unavailable, grantOf } from "./values.js";

/** While requests are admitted unchecked, the log says so this often. */
const warnEveryMs = 60_000;

export class Keeper {
  readonly ends: Ends;
  readonly renewals: Renewals;
  readonly open = new Set<{ endAtClose(): void }>();

  #expected = 0;
  #admitted = 0;
  #warnedAt = -Infinity;

  constructor(readonly edges: Edges) {
    this.ends = new Ends(edges);
    this.renewals = new Renewals(edges);
  }

  /** Surrounds a command that may leave a call or an end, so that closing waits for it. */
  async expecting<T>(work: () => Promise<T>): Promise<T> {
    this.edges.requireOpen();
    watch(this);
    this.#expected++;
    try {
      return await work();
    } finally {
      this.#expected--;
    }
  }

  /** Sends a charge or a begin. It returns undefined if that is admitted in an outage. */
  async request(path: string, tries: Tries, admits: boolean): Promise<Grant | undefined> {
    const began = performance.now();
    const deadline = began + this.edges.settings.timeoutMs;
    while (!admits && this.ends.hasUnheld(path, began)) {
      if (performance.now() + 5 * firstPauseMs > deadline) throw new Unavailable("the store has yet to take this customer's earlier usage", false);
      await sleep(5 * firstPauseMs);
    }
    let reply: unknown;
    try {
      reply = await this.edges.ask(tries, deadline);
    } catch (error) {
      const isOutage = error instanceof Unavailable && tries.unsure === undefined; // a store that says no is in none
      if (!admits || !isOutage) throw error;
      this.#warnOfAdmitting(error);
      return undefined;
    }
    if (this.#admitted > 0) console.warn(`tallyhouse: the store answers again; ${this.#admitted} requests were admitted unchecked`);
    this.#admitted = 0;
    return grantOf(reply);
  }

  #warnOfAdmitting(cause: Unavailable): void {
    this.#admitted++;
    if (performance.now() < this.#warnedAt + warnEveryMs) return;
    this.#warnedAt = performance.now();
    console.warn(`tallyhouse: requests are admitted unchecked, ${this.#admitted} so far, since the store gives no answer: ${cause.message}`);
  }

  async close(timeoutMs: number): Promise<void> {
    const deadline = performance.now() + timeoutMs;
    this.#shut();
    while (performance.now() < deadline && (this.#expected > 0 || this.ends.size > 0)) await sleep(firstPauseMs);
    this.stop();
  }

  /** Gives up at once what the store has not taken. */
  stop(): void {
    this.#shut();
    this.ends.abandon();
    this.edges.disconnect();
    unwatch(this);
  }

  #shut(): void {
    this.edges.isClosed = true;
    for (const call of this.open) call.endAtClose();
  }
}
