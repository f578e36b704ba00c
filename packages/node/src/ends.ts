// Usage that the store has yet to take. docs/internals/packages.md has the rules.

import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import { type Edges, batches, hasAnswer } from "./edges.js";
import { type Doubt, Miss, Tries, firstPauseMs, longestPauseMs } from "./tries.js";
import { type Exact, Rejected, amountWords } from "./values.js";

const maxWaiting = 100_000;
/** A customer may have this many ends waiting although others have filled the room. */
const ownRoom = 100;

export interface End {
  path: string;
  id: string;
  amounts: Exact;
  charges: boolean;
  /** Until then its call is open, unless a try has ended it. */
  openUntil: number;
  madeAt: number;
  tries: Tries;
}

const customerOf = (path: string) => path.split("/", 1)[0]!;

/** An end is here from the moment when it is made, until the store has taken it or onLost has been told. */
export class Ends {
  readonly #edges: Edges;
  readonly #all = new Set<End>();
  /** By customer. The others are with their callers, for a first try. */
  readonly #waiting = new Map<string, Set<End>>();
  #count = 0;
  #isSending = false;
  #hasStopped = false;

  constructor(edges: Edges) {
    this.#edges = edges;
  }

  get size(): number {
    return this.#all.size;
  }

  get waiting(): number {
    return this.#count;
  }

  add(path: string, id: string, amounts: Exact, { openUntil = -Infinity, doubt }: { openUntil?: number; doubt?: Doubt } = {}): End {
    const tries = new Tries(this.#edges.store, "end", ["TH.END", path, id, ...amountWords(amounts)], { doubt });
    const charges = Object.values(amounts).some((n) => n > 0n);
    const end = { path, id, amounts, charges, openUntil, madeAt: performance.now(), tries };
    this.#all.add(end);
    return end;
  }

  /** Makes one try, and leaves the rest to the background. Without a hold, that must not be put in doubt. */
  async send(end: End): Promise<void> {
    const isSettled = performance.now() < end.openUntil && this.#settle(end, await this.#edges.tryOnce(end.tries));
    if (!isSettled) this.keep(end);
  }

  keep(end: End): void {
    if (!this.#all.has(end)) return;
    if (this.#hasStopped) return this.#lose(end, "the client is closed");
    if (!this.#hasRoom(end)) return this.#lose(end, "too many ends wait");
    const customer = customerOf(end.path);
    this.#waiting.set(customer, (this.#waiting.get(customer) ?? new Set<End>()).add(end));
    this.#count++;
    if (!this.#isSending) void this.#sendWaiting();
  }

  #hasRoom(end: End): boolean {
    if (end.openUntil !== -Infinity) return true; // the store has granted each of these, so an outage adds no more
    if (!end.charges) return this.#count < maxWaiting / 10; // in an outage each refused call may leave one
    const hasFew = (this.#waiting.get(customerOf(end.path))?.size ?? 0) < ownRoom;
    return this.#count < (hasFew ? 2 * maxWaiting : maxWaiting);
  }

  /** Whether the store may grant money again which this customer has spent. */
  hasUnheld(path: string, madeBy: number): boolean {
    const now = performance.now();
    for (const end of this.#waiting.get(customerOf(path)) ?? []) {
      if (end.charges && end.openUntil < now && end.madeAt <= madeBy) return true;
    }
    return false;
  }

  abandon(): void {
    this.#hasStopped = true;
    for (const end of this.#all) this.#lose(end, "the client stopped before the store took it");
  }

  async #sendWaiting(): Promise<void> {
    this.#isSending = true;
    await Promise.resolve(); // so that ends which are kept together go together
    let pause = firstPauseMs;
    while (this.#count > 0) {
      const hasSent = await this.#sendRound();
      pause = hasSent ? firstPauseMs : Math.min(2 * pause, longestPauseMs);
      if (this.#count > 0) await sleep(pause);
    }
    this.#isSending = false;
  }

  /** Looks first whether each customer's group answers, so that an end stays one that surely has not run. */
  async #sendRound(): Promise<boolean> {
    let hasSent = false;
    for (const some of batches(shuffled(Array.from(this.#waiting.values(), (ends) => [...ends])))) {
      const looks = await this.#edges.tryBatch(some.map((ends) => this.#look(ends[0]!.path)));
      if (!hasAnswer(looks)) break;
      const ready = some.filter((_, i) => isReady(looks[i])).flat();
      for (const batch of batches(ready.toSorted((a, b) => b.openUntil - a.openUntil || 0))) {
        const outcomes = await this.#edges.tryBatch(batch.map((end) => end.tries));
        for (const [i, end] of batch.entries()) hasSent = this.#settle(end, outcomes[i]) || hasSent;
        if (!hasAnswer(outcomes)) return hasSent;
      }
    }
    return hasSent;
  }

  #look(path: string): Tries {
    return new Tries(this.#edges.store, "read", ["TH.END", path, randomUUID(), "IFOPEN"]);
  }

  /** Returns false if it is to be sent again. It can wait for room, or for its secret to be put right. */
  #settle(end: End, outcome: unknown): boolean {
    if (outcome instanceof Miss || (outcome instanceof Rejected && ["OOM", "NOAUTH"].includes(outcome.code))) return false;
    if (outcome instanceof Rejected) {
      this.#lose(end, String(outcome));
    } else if (end.tries.isIfOpen && outcome === 0n && performance.now() > end.openUntil) {
      this.#lose(end, "an earlier try may have charged it, and its call is no longer open");
    } else {
      this.#remove(end);
    }
    return true;
  }

  /** Returns whether it was here. */
  #remove(end: End): boolean {
    const customer = customerOf(end.path);
    const ends = this.#waiting.get(customer);
    const wasWaiting = ends?.delete(end);
    if (wasWaiting) this.#count--;
    if (ends?.size === 0) this.#waiting.delete(customer);
    return this.#all.delete(end);
  }

  #lose(end: End, cause: string): void {
    const wasHere = this.#remove(end);
    if (!wasHere || !end.charges) return; // the hold lapses by itself
    const mayHaveRun = end.tries.mayHaveRun || end.tries.doubt.repeatedAt !== Infinity;
    const lost = { path: end.path, id: end.id, amounts: end.amounts, mayHaveRun, cause };
    try {
      this.#edges.settings.onLost(lost);
    } catch (error) {
      console.error("tallyhouse: onLost failed for", lost, error);
    }
  }
}

function isReady(look: unknown): boolean {
  return !(look instanceof Miss) && !(look instanceof Rejected && look.code === "NOAUTH");
}

function shuffled<T>(items: T[]): T[] {
  const drawn = items.map((item) => ({ item, lot: Math.random() }));
  return drawn.toSorted((a, b) => a.lot - b.lot).map(({ item }) => item);
}
