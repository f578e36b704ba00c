import { randomUUID } from "node:crypto";

import { Call, type Shared } from "./call.js";
import { Edges } from "./edges.js";
import { type End, Ends } from "./ends.js";
import { type OnOutage, type Settings, admits, withDefaults } from "./settings.js";
import { type Account, type Amounts, Grant, type Options, Unavailable, type Whole } from "./values.js";
import { amountWords, checked, grantOf, optionWords, whole } from "./values.js";

/** Leaves only customers: all, those that have spent a percentage of their allowance, or those that have less than an amount. */
export type Filter = { customers: true } | { spent: number } | { below: Whole };

export class Tallyhouse {
  readonly #edges: Edges;
  readonly #shared: Shared;

  /** Takes the URLs of edges, and connects when it first needs to. */
  constructor(urls: string | string[] = "redis://127.0.0.1:7379", settings: Settings = {}) {
    this.#edges = new Edges([urls].flat(), withDefaults(settings));
    this.#shared = { edges: this.#edges, ends: new Ends(this.#edges), open: new Set() };
  }

  /** Holds the amounts, or throws Refused. The call is charged however the work ends. */
  async call<T>(path: string, amounts: Amounts, work: (call: Call) => T | Promise<T>, options: { onOutage?: OnOutage } = {}): Promise<T> {
    const call = await this.begin(path, amounts, options);
    try {
      return await work(call);
    } finally {
      await call.end();
    }
  }

  /** The caller must end the call, or declare it with `await using`. */
  async begin(path: string, amounts: Amounts = {}, options: { onOutage?: OnOutage } = {}): Promise<Call> {
    return Call.begin(this.#shared, path, amounts, this.#admits(options));
  }

  /** Charges the amounts and one request, or throws Refused. */
  async charge(path: string, amounts: Amounts = {}, options: { id?: string; onOutage?: OnOutage } = {}): Promise<Grant> {
    const isAdmittedInOutage = this.#admits(options);
    const end: End = { path, id: options.id ?? randomUUID(), amounts: checked(amounts), doubt: {}, openUntil: -Infinity };
    if (!isAdmittedInOutage) await this.#shared.ends.awaitDebts(path);
    try {
      return grantOf(await this.#edges.ask(["TH.CHARGE", path, "ID", end.id, ...amountWords(end.amounts), "LEFT"], end.doubt, true));
    } catch (error) {
      if (!(error instanceof Unavailable && isAdmittedInOutage)) throw error;
    }
    this.#shared.ends.keep(end); // an end is charged beyond any limit, and finds the same receipt
    return new Grant();
  }

  /** Adds to the balance, or makes a promotion that expires at a Unix time. It does so once for an id. */
  async grant(customer: string, id: string, n: Whole, options: { expiresMs?: Whole } = {}): Promise<void> {
    const expires = options.expiresMs === undefined ? [] : ["EXPIRES", `${whole("expiresMs", options.expiresMs)}`];
    await this.#edges.ask(["TH.GRANT", customer, id, `${whole("n", n)}`, ...expires]);
  }

  async refund(customer: string, id: string, n: Whole): Promise<void> {
    await this.#edges.ask(["TH.REFUND", customer, id, `${whole("n", n)}`]);
  }

  async setAccount(path: string, options: Options = {}): Promise<void> {
    await this.#edges.ask(["TH.ACCOUNT", "SET", path, ...optionWords(options)]);
  }

  async account(path: string): Promise<Account | null> {
    return (await this.#edges.ask(["TH.ACCOUNT", "GET", path])) as Account | null;
  }

  async deleteAccount(path: string): Promise<void> {
    await this.#edges.ask(["TH.ACCOUNT", "DEL", path]);
  }

  async *accounts(prefix = "", filter?: Filter): AsyncGenerator<string, void> {
    const words = Object.entries(filter ?? {}).flatMap(([name, n]) => (n === true ? [name] : [name, `${whole(name, n)}`]));
    let cursor = "0";
    do {
      const [next, paths] = (await this.#edges.ask(["TH.ACCOUNT", "LIST", prefix, cursor, ...words])) as [string | bigint, string[]];
      yield* paths;
      cursor = `${next}`;
    } while (cursor !== "0");
  }

  async setTier(name: string, options: Options = {}): Promise<void> {
    await this.#edges.ask(["TH.TIER", "SET", name, ...optionWords(options)]);
  }

  async tier(name: string): Promise<Record<string, string> | null> {
    return (await this.#edges.ask(["TH.TIER", "GET", name])) as Record<string, string> | null;
  }

  async tiers(): Promise<string[]> {
    return (await this.#edges.ask(["TH.TIER", "LIST"])) as string[];
  }

  /** The ends that the store has yet to take. */
  get waiting(): number {
    return this.#shared.ends.waiting;
  }

  /** Ends the open calls, and gives onLost what the store does not take in time. */
  async close(timeoutMs = 10_000): Promise<void> {
    this.#edges.isClosed = true;
    for (const call of this.#shared.open) void call.end();
    await this.#shared.ends.drain(timeoutMs);
    this.#edges.disconnect();
  }

  #admits(options: { onOutage?: OnOutage }): boolean {
    return admits(options.onOutage ?? this.#edges.settings.onOutage);
  }
}
