// Keeps the holds of open calls from lapsing.

import { setTimeout as sleep } from "node:timers/promises";

import { type Edges, batches, hasAnswer } from "./edges.js";
import { Miss, Tries, longestPauseMs } from "./tries.js";
import { type Exact, amountWords } from "./values.js";

/** What is known of a call's hold. */
export class Hold {
  amounts: Exact = {};
  heldAt = -Infinity;
  renewAt = -Infinity;
  /** When its call last reported, or was raised. */
  heardAt = performance.now();

  constructor(
    readonly path: string,
    readonly id: string,
  ) {}

  granted(sentAt: number, leaseMs: number): void {
    this.heldAt = Math.max(this.heldAt, sentAt);
    this.renewAt = this.heldAt + leaseMs / 3;
  }
}

export class Renewals {
  readonly #edges: Edges;
  readonly #holds = new Set<Hold>();
  #isRunning = false;

  constructor(edges: Edges) {
    this.#edges = edges;
  }

  add(hold: Hold): void {
    this.#holds.add(hold);
    if (!this.#isRunning) void this.#run();
  }

  delete(hold: Hold): void {
    this.#holds.delete(hold);
  }

  async #run(): Promise<void> {
    const { leaseMs, idleMs } = this.#edges.settings;
    this.#isRunning = true;
    while (this.#holds.size > 0) {
      await sleep(Math.min(leaseMs / 6, longestPauseMs), undefined, { ref: false });
      const now = performance.now();
      const due = [...this.#holds].filter((hold) => now > hold.renewAt && now - hold.heardAt < idleMs);
      for (const batch of batches(due.toSorted((a, b) => a.renewAt - b.renewAt || 0))) {
        const doesAnswer = await this.#renew(batch.filter((hold) => this.#holds.has(hold)));
        if (!doesAnswer) break;
      }
    }
    this.#isRunning = false;
  }

  /** It names the amounts, so that a call which has lapsed is held again. Returns whether the edge answers. */
  async #renew(holds: Hold[]): Promise<boolean> {
    const { leaseMs } = this.#edges.settings;
    const sentAt = performance.now();
    const outcomes = await this.#edges.tryBatch(holds.map((hold) => this.#renewal(hold)));
    for (const [i, hold] of holds.entries()) {
      const outcome = outcomes[i];
      if (Array.isArray(outcome) && outcome[0] === 1n) hold.granted(sentAt, leaseMs);
      else if (!(outcome instanceof Miss)) hold.renewAt = sentAt + leaseMs / 6; // its end is charged all the same
    }
    return hasAnswer(outcomes);
  }

  #renewal(hold: Hold): Tries {
    const words = ["TH.BEGIN", hold.path, hold.id, ...amountWords(hold.amounts)];
    // A call that was admitted in an outage has yet to count its request.
    const newerWords = hold.heldAt === -Infinity ? words : words.toSpliced(3, 0, "AGAIN");
    return new Tries(this.#edges.store, "begin", words, { newerWords });
  }
}
