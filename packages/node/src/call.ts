import { randomUUID } from "node:crypto";

import type { End } from "./ends.js";
import type { Keeper } from "./keeper.js";
import { Hold } from "./renewals.js";
import { Tries } from "./tries.js";
import { type Amounts, type Exact, Grant, Rejected, TallyhouseError, Unavailable } from "./values.js";
import { amountWords, checked, combine, grantOf, requireRequest } from "./values.js";

const higher = (a: bigint, b: bigint) => (a > b ? a : b);

/** A hold on an account, which is renewed until it is ended. */
export class Call {
  readonly id: string = randomUUID();
  grant = new Grant();
  /** @internal Whether a middleware has served nothing so far, to a caller that still waits. */
  isUnserved = (): boolean => false;

  readonly #keeper: Keeper;
  readonly #admits: boolean;
  readonly #hold: Hold;
  #used: Exact = {};
  /** It is set once the call has ended. */
  #charged?: Exact;
  #sent = Promise.resolve();

  private constructor(
    readonly path: string,
    keeper: Keeper,
    admits: boolean,
  ) {
    this.#keeper = keeper;
    this.#admits = admits;
    this.#hold = new Hold(path, this.id);
  }

  /** @internal */
  static async begin(keeper: Keeper, path: string, amounts: Amounts, admits: boolean): Promise<Call> {
    const call = new Call(path, keeper, admits);
    const exact = checked(amounts);
    requireRequest(path, call.id);
    const tries = call.#beginTries(exact);
    try {
      await call.#raise(exact, tries);
      keeper.edges.requireOpen();
    } catch (error) {
      // This releases a hold that nobody knows of, and shuts a late try out.
      if (tries.mayHaveRun || call.#hold.heldAt !== -Infinity) keeper.ends.keep(keeper.ends.add(path, call.id, {}));
      throw error;
    }
    keeper.open.add(call);
    keeper.renewals.add(call.#hold);
    return call;
  }

  /** Raises the hold to these amounts, or throws Refused and keeps it as it was. */
  async extend(amounts: Amounts): Promise<void> {
    if (this.#charged) throw new TallyhouseError("the call has ended");
    this.#hold.heardAt = performance.now();
    const raised = combine(this.#hold.amounts, checked(amounts), higher);
    await this.#raise(raised, this.#beginTries(raised));
  }

  /**
   * Says what the call has used in all so far. A meter that is never named is charged as it was held.
   *
   * After the call has ended, only what is more than was charged counts.
   */
  used(amounts: Amounts): void {
    this.#used = { ...this.#used, ...checked(amounts) };
    this.#hold.heardAt = performance.now();
    if (this.#charged) this.#chargeLate(checked(amounts), this.#charged);
  }

  #chargeLate(used: Exact, charged: Exact): void {
    const more = combine({ ...charged, ...used }, charged, (now, before) => now - before);
    if (Object.values(more).some((n) => n < 0n)) {
      console.warn("tallyhouse: a call of", JSON.stringify(this.path), "reported", used, "after it had been charged", charged);
    }
    if (!Object.values(more).some((n) => n > 0n)) return;
    this.#charged = combine(used, charged, higher);
    const { ends } = this.#keeper;
    ends.keep(ends.add(this.path, randomUUID(), combine(more, {}, higher)));
  }

  /** Charges nothing, unless used() says otherwise. */
  waive(): void {
    this.#used = combine(this.#hold.amounts, this.#used, (_, used) => used);
  }

  get hasReported(): boolean {
    return Object.keys(this.#used).length > 0;
  }

  /** @internal If so, to end the call now charges no estimate. */
  get hasReportedAll(): boolean {
    return this.hasReported && Object.entries(this.#hold.amounts).every(([meter, n]) => n === 0n || meter in this.#used);
  }

  /** It never fails, and charges once however often it is called. What the store does not take now is sent later. */
  end(): Promise<void> {
    if (!this.#charged) this.#sent = this.#keeper.ends.send(this.#finish());
    return this.#sent;
  }

  /** @internal */
  endAtClose(): void {
    if (this.#charged) return;
    if (this.isUnserved() && !this.hasReported) this.waive();
    this.#keeper.ends.keep(this.#finish());
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.end();
  }

  #finish(): End {
    const { edges, ends, open, renewals } = this.#keeper;
    open.delete(this);
    renewals.delete(this.#hold);
    this.#charged = { ...this.#hold.amounts, ...this.#used };
    return ends.add(this.path, this.id, this.#charged, { openUntil: this.#hold.heldAt + edges.settings.leaseMs });
  }

  #beginTries(amounts: Exact): Tries {
    return new Tries(this.#keeper.edges.store, "begin", ["TH.BEGIN", this.path, this.id, ...amountWords(amounts), "LEFT"]);
  }

  async #raise(amounts: Exact, tries: Tries): Promise<void> {
    const sentAt = performance.now();
    const grant = await this.#keeper.request(this.path, tries, this.#admits).catch((error: unknown) => {
      if (!(error instanceof Unavailable) || tries.unsure === undefined) throw error;
      // A late try could only hold, and the call's end releases that. So the refusal stands.
      if (tries.unsure instanceof Rejected) throw tries.unsure;
      return grantOf(tries.unsure);
    });
    if (grant) {
      this.grant = grant;
      this.#hold.granted(sentAt, this.#keeper.edges.settings.leaseMs);
    }
    this.#hold.amounts = combine(this.#hold.amounts, amounts, higher);
  }
}
