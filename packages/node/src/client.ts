import { randomUUID } from "node:crypto";

import { Call } from "./call.js";
import { Edges } from "./edges.js";
import { closeTimeoutMs } from "./exit.js";
import { Keeper } from "./keeper.js";
import { type OnOutage, type Settings, admits, withDefaults } from "./settings.js";
import { type Kind, Tries } from "./tries.js";
import { type Account, type Amounts, Grant, type Options, Unavailable, type Whole } from "./values.js";
import { amountWords, checked, optionWords, requireRequest, sendable, whole } from "./values.js";

/** Leaves only customers: all, those that have spent a percentage of their allowance, or those that have less than an amount. */
export type Filter = { customers: true } | { spent: number } | { below: Whole };

export class Tallyhouse {
  readonly #edges: Edges;
  readonly #keeper: Keeper;

  /** Takes the URLs of edges, and connects when it first needs to. */
  constructor(urls: string | string[] = "redis://127.0.0.1:7379", settings: Settings = {}) {
    this.#edges = new Edges([urls].flat(), withDefaults(settings));
    this.#keeper = new Keeper(this.#edges);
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
    return this.#keeper.expecting(() => Call.begin(this.#keeper, path, amounts, this.#admits(options)));
  }

  /** Charges the amounts and one request, or throws Refused. */
  async charge(path: string, amounts: Amounts = {}, options: { id?: string; onOutage?: OnOutage } = {}): Promise<Grant> {
    const began = performance.now();
    const exact = checked(amounts);
    const id = options.id ?? randomUUID();
    requireRequest(path, id);
    const tries = new Tries(this.#edges.store, "charge", ["TH.CHARGE", path, "ID", id, ...amountWords(exact), "LEFT"]);
    return this.#keeper.expecting(async () => {
      const grant = await this.#keeper.request(path, tries, this.#admits(options)).catch((error: unknown) => {
        if (error instanceof Unavailable) error.id = id;
        throw error;
      });
      if (grant) return grant;
      if (id === options.id) tries.doubt.repeatedAt = began;
      const { ends } = this.#keeper;
      ends.keep(ends.add(path, id, exact, { doubt: tries.doubt })); // an end is charged beyond any limit, and finds the same receipt
      return new Grant();
    });
  }

  /** Adds to the balance, or makes a promotion that expires at a Unix time. It does so once for an id. */
  async grant(customer: string, id: string, n: Whole, options: { expiresMs?: Whole } = {}): Promise<void> {
    const expires = options.expiresMs === undefined ? [] : ["EXPIRES", `${whole("expiresMs", options.expiresMs)}`];
    await this.#command("payment", ["TH.GRANT", customer, id, `${whole("n", n)}`, ...expires]);
  }

  async refund(customer: string, id: string, n: Whole): Promise<void> {
    await this.#command("payment", ["TH.REFUND", customer, id, `${whole("n", n)}`]);
  }

  async setAccount(path: string, options: Options = {}): Promise<void> {
    await this.#command("change", ["TH.ACCOUNT", "SET", path, ...optionWords(options)]);
  }

  async account(path: string): Promise<Account | null> {
    return (await this.#command("read", ["TH.ACCOUNT", "GET", path])) as Account | null;
  }

  async deleteAccount(path: string): Promise<void> {
    await this.#command("change", ["TH.ACCOUNT", "DEL", path]);
  }

  async *accounts(prefix = "", filter?: Filter): AsyncGenerator<string, void> {
    const words = Object.entries(filter ?? {}).flatMap(([name, n]) => (n === true ? [name] : [name, `${whole(name, n)}`]));
    let cursor = "0";
    do {
      const [next, paths] = (await this.#command("read", ["TH.ACCOUNT", "LIST", prefix, cursor, ...words])) as [string | bigint, string[]];
      yield* paths;
      cursor = `${next}`;
    } while (cursor !== "0");
  }

  async setTier(name: string, options: Options = {}): Promise<void> {
    await this.#command("change", ["TH.TIER", "SET", name, ...optionWords(options)]);
  }

  async tier(name: string): Promise<Record<string, string> | null> {
    return (await this.#command("read", ["TH.TIER", "GET", name])) as Record<string, string> | null;
  }

  async tiers(): Promise<string[]> {
    return (await this.#command("read", ["TH.TIER", "LIST"])) as string[];
  }

  /** The ends that the store has yet to take. */
  get waiting(): number {
    return this.#keeper.ends.waiting;
  }

  /** Ends the open calls, and gives onLost what the store does not take in time. */
  close(timeoutMs = closeTimeoutMs): Promise<void> {
    return this.#keeper.close(timeoutMs);
  }

  #command(kind: Kind, words: string[]): Promise<unknown> {
    this.#edges.requireOpen();
    return this.#edges.ask(new Tries(this.#edges.store, kind, sendable(words)));
  }

  #admits(options: { onOutage?: OnOutage }): boolean {
    return admits(options.onOutage ?? this.#edges.settings.onOutage);
  }
}
