import { randomUUID } from "node:crypto";

import type { Doubt, Edges } from "./edges.js";
import type { End, Ends } from "./ends.js";
import { type Amounts, type Exact, Grant, TallyhouseError, Unavailable, amountWords, checked, combine, grantOf } from "./values.js";

/** What the calls of one client share. */
export interface Shared {
  edges: Edges;
  ends: Ends;
  open: Set<Call>;
}

const higher = (a: bigint, b: bigint) => (a > b ? a : b);

/** A hold on an account, which is renewed until it is ended. */
export class Call {
  readonly id: string = randomUUID();
  grant = new Grant();

  readonly #shared: Shared;
  readonly #admits: boolean;
  #held: Exact = {};
  #used: Exact = {};
  #heldAt = -Infinity;
  #renewal?: NodeJS.Timeout;
  #ended?: { amounts: Exact; sent: Promise<void> };

  private constructor(
    readonly path: string,
    shared: Shared,
    admits: boolean,
  ) {
    this.#shared = shared;
    this.#admits = admits;
  }

  /** @internal */
  static async begin(shared: Shared, path: string, amounts: Amounts, admits: boolean): Promise<Call> {
    const call = new Call(path, shared, admits);
    const doubt: Doubt = {};
    try {
      await call.#hold(checked(amounts), doubt);
    } catch (error) {
      // This releases a hold that nobody knows of, and shuts a late try out.
      if (doubt.since !== undefined) shared.ends.keep(call.#endWith({}));
      throw error;
    }
    shared.open.add(call);
    call.#renewal = setInterval(() => void call.#renew(), shared.edges.settings.leaseMs / 3).unref();
    return call;
  }

  /** Raises the hold to these amounts, or throws Refused and keeps it as it was. */
  async extend(amounts: Amounts): Promise<void> {
    if (this.#ended) throw new TallyhouseError("the call has ended");
    await this.#hold(combine(this.#held, checked(amounts), higher), {});
  }

  /** Says what the call has used so far. A meter that is never named is charged as it was held. After the end, any excess goes to onLost. */
  used(amounts: Amounts): void {
    this.#used = { ...this.#used, ...checked(amounts) };
    if (!this.#ended) return;
    const excess = combine(this.#used, this.#ended.amounts, (used, counted) => higher(used - counted, 0n));
    this.#ended.amounts = combine(this.#used, this.#ended.amounts, higher);
    this.#shared.ends.lose(this.#endWith(excess), "it was reported after its call had ended");
  }

  /** Charges nothing, unless used() says otherwise. */
  waive(): void {
    this.#used = combine(this.#held, this.#used, (_, used) => used);
  }

  get hasReported(): boolean {
    return Object.keys(this.#used).length > 0;
  }

  /** It never fails, and charges once however often it is called. What the store does not take now is sent later. */
  end(): Promise<void> {
    if (!this.#ended) {
      clearInterval(this.#renewal);
      this.#shared.open.delete(this);
      const amounts = { ...this.#held, ...this.#used };
      this.#ended = { amounts, sent: this.#shared.ends.send(this.#endWith(amounts)) };
    }
    return this.#ended.sent;
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.end();
  }

  #endWith(amounts: Exact): End {
    return { path: this.path, id: this.id, amounts, doubt: {}, openUntil: this.#heldAt + this.#shared.edges.settings.leaseMs };
  }

  #beginWords(amounts: Exact): string[] {
    return ["TH.BEGIN", this.path, this.id, ...amountWords(amounts), "LEFT"];
  }

  async #hold(amounts: Exact, doubt: Doubt): Promise<void> {
    if (!this.#admits) await this.#shared.ends.awaitDebts(this.path);
    const sentAt = performance.now();
    try {
      this.grant = grantOf(await this.#shared.edges.ask(this.#beginWords(amounts), doubt));
      this.#heldAt = sentAt;
    } catch (error) {
      if (!(error instanceof Unavailable && this.#admits)) throw error;
    }
    this.#held = combine(this.#held, amounts, higher);
  }

  /** It names the amounts each time, so that a call which has lapsed in an outage is held again. */
  async #renew(): Promise<void> {
    const sentAt = performance.now();
    try {
      grantOf(await this.#shared.edges.try(this.#beginWords(this.#held)));
      this.#heldAt = sentAt;
    } catch {
      // Its end is charged all the same.
    }
  }
}
