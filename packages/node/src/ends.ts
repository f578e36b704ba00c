// The ends of calls, which are sent until the store has taken each once.

import { setTimeout as sleep } from "node:timers/promises";

import { type Doubt, type Edges, Miss, firstPauseMs, longestPauseMs } from "./edges.js";
import { type Exact, Rejected, Unavailable, amountWords } from "./values.js";

const maxWaiting = 100_000;

export interface End {
  path: string;
  id: string;
  amounts: Exact;
  doubt: Doubt;
  /** Until then its call is open, unless a try has ended it. */
  openUntil: number;
}

const charges = (end: End) => Object.values(end.amounts).some((n) => n > 0n);
const customerOf = (path: string) => String(path).split("/", 1)[0]!;

export class Ends {
  readonly #edges: Edges;
  readonly #waiting = new Set<End>();
  /** Each customer's waiting ends that charge, and until when all of them are surely held. */
  readonly #debts = new Map<string, { ends: number; heldUntil: number }>();
  /** The first tries, and the loop that sends the rest. */
  readonly #work = new Set<Promise<void>>();
  #isSending = false;
  #deadline = Infinity;

  constructor(edges: Edges) {
    this.#edges = edges;
  }

  get waiting(): number {
    return this.#waiting.size;
  }

  /** Makes one try, and leaves the rest to the background. Without a hold, that must not be put in doubt. */
  send(end: End): Promise<void> {
    const first = async () => {
      if (performance.now() > end.openUntil || !(await this.#try(end))) this.keep(end);
    };
    return this.#track(first());
  }

  keep(end: End): void {
    // In an outage each refused call may leave an end that charges nothing.
    if (this.#waiting.size >= (charges(end) ? maxWaiting : maxWaiting / 10)) return this.lose(end, "too many ends wait");
    this.#waiting.add(end);
    this.#countDebt(end, 1);
    if (!this.#isSending) void this.#track(this.#sendWaiting());
  }

  /** Usage that waits here may have lost its hold, and the store would then grant the same money again. */
  async awaitDebts(path: string): Promise<void> {
    const deadline = performance.now() + this.#edges.settings.timeoutMs;
    while ((this.#debts.get(customerOf(path))?.heldUntil ?? Infinity) < performance.now()) {
      if (performance.now() > deadline) throw new Unavailable("the store has yet to take this customer's earlier usage", false);
      await sleep(5 * firstPauseMs);
    }
  }

  #countDebt(end: End, change: 1 | -1): void {
    if (!charges(end)) return;
    const customer = customerOf(end.path);
    const { ends, heldUntil } = this.#debts.get(customer) ?? { ends: 0, heldUntil: Infinity };
    if (ends + change > 0) this.#debts.set(customer, { ends: ends + change, heldUntil: Math.min(heldUntil, end.openUntil) });
    else this.#debts.delete(customer);
  }

  lose(end: End, cause: string): void {
    if (!charges(end)) return; // the hold lapses by itself
    const lost = { path: end.path, id: end.id, amounts: end.amounts, mayHaveRun: end.doubt.since !== undefined, cause };
    try {
      this.#edges.settings.onLost(lost);
    } catch (error) {
      console.error("tallyhouse: onLost failed for", lost, error);
    }
  }

  async drain(timeoutMs: number): Promise<void> {
    this.#deadline = performance.now() + timeoutMs;
    while (this.#work.size > 0) await Promise.all(this.#work);
    this.#deadline = -Infinity;
  }

  #track(work: Promise<void>): Promise<void> {
    const tracked = work.finally(() => this.#work.delete(tracked));
    this.#work.add(tracked);
    return tracked;
  }

  async #sendWaiting(): Promise<void> {
    this.#isSending = true;
    for (let pause = firstPauseMs; this.#waiting.size > 0 && performance.now() < this.#deadline; ) {
      pause = (await this.#sendRound()) ? firstPauseMs : Math.min(2 * pause, longestPauseMs);
      if (this.#waiting.size > 0) await sleep(pause);
    }
    for (const end of this.#waiting) this.lose(end, "the client stopped before the store took it");
    this.#waiting.clear();
    this.#debts.clear();
    this.#isSending = false;
  }

  /** Looks first whether each customer's group answers, so that an end stays one that surely has not run. */
  async #sendRound(): Promise<boolean> {
    const answers = new Map<string, boolean>();
    let hasSent = false;
    for (const end of Array.from(this.#waiting)) {
      if (performance.now() > this.#deadline) break;
      const customer = customerOf(end.path);
      const isDone = (answers.get(customer) ?? (await this.#answers(end.path))) && (await this.#try(end));
      answers.set(customer, isDone);
      if (isDone) {
        this.#waiting.delete(end);
        this.#countDebt(end, -1);
      }
      hasSent ||= isDone;
    }
    return hasSent;
  }

  async #answers(path: string): Promise<boolean> {
    try {
      await this.#edges.try(["TH.ACCOUNT", "GET", path]);
      return true;
    } catch (error) {
      return !mayPass(error);
    }
  }

  /** Returns false if it is to be sent again. */
  async #try(end: End): Promise<boolean> {
    const ifOpen = this.#edges.hasReceiptIfRun(end.doubt) ? [] : ["IFOPEN"];
    try {
      const reply = await this.#edges.try(["TH.END", end.path, end.id, ...ifOpen, ...amountWords(end.amounts)], end.doubt, ifOpen.length === 0);
      if (ifOpen.length > 0 && reply === 0n && performance.now() > end.openUntil) {
        this.lose(end, "an earlier try may have charged it, and its call is no longer open");
      }
    } catch (error) {
      if (mayPass(error)) return false;
      this.lose(end, String(error));
    }
    return true;
  }
}

/** An end can also wait for room, or for its secret to be put right. */
function mayPass(error: unknown): boolean {
  return error instanceof Miss || (error instanceof Rejected && ["OOM", "NOAUTH"].includes(error.code));
}
