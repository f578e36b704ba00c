// When a command may be sent again, and what its answers prove. docs/internals/packages.md has the rules.

import { Rejected } from "./values.js";

export const firstPauseMs = 10;
export const longestPauseMs = 500;
/** A try with no window can run this long after it was sent: 22 s in a partition, and 5 inside the store. */
const latestTryMs = 27_000;
/** A window starts this early, so that a small error in our idea of the store's time fails nothing. */
const slackMs = 2000;
/** No window but an end's is open for longer, since a retry may have to wait it out. */
const widestMs = 5000;
const earlyPauseMs = 50;
/** A store that has no windows is asked again after this long. */
const askForWindowsAgainMs = 10_000;

const outOfWindow = /^ERR (late|early): the time is (\d+)$/;
const mayLackWindows = /WITHIN|"LEFT"|"AGAIN"|malformed bytes|the syntax is/;

/** One try without an outcome. A code says that the store has answered, and that this try will never run. */
export class Miss {
  constructor(
    readonly message: string,
    readonly code?: string,
  ) {}
}

/** The edge is sound, and the command needs another try for the sake of its window. */
export class Again extends Miss {}

/** What a client has learnt: which edge to ask, whether windows work, and the time. */
export class Store {
  edge: number;
  lacksWindowsUntil = -Infinity;
  /** The store's time, less our monotonic clock. */
  offsetMs?: number;

  constructor(
    readonly edges: number,
    readonly keepMs: number,
  ) {
    this.edge = Math.floor(Math.random() * edges);
  }

  passOver(edge: number): void {
    this.edge = (edge + 1) % this.edges;
  }
}

/** What keeps a repeat from doing harm. */
export type Kind =
  | "read" // it changes nothing
  | "begin" // the open call, and then the receipt of its end
  | "payment" // an id that lasts for weeks
  | "charge" // a receipt, for keep
  | "end" // a receipt, and after that IFOPEN
  | "change"; // nothing, so the windows of its tries must not overlap

/** A try runs only within these times of the store. */
interface Window {
  from: number;
  before: number;
}

const always: Window = { from: -Infinity, before: Infinity };
/** It never runs, and is answered with the time. */
const probe: Window = { from: 0, before: 1 };

/** The tries of one command that may have run, or may yet. */
export class Doubt {
  since = Infinity;
  span: Window = { from: Infinity, before: -Infinity };
  /** When the caller gave its own id, which it may have used just before. */
  repeatedAt = Infinity;

  get exists(): boolean {
    return this.since !== Infinity;
  }

  get isBounded(): boolean {
    return this.span.before !== Infinity;
  }

  add(sentAt: number, window: Window): void {
    this.since = Math.min(this.since, sentAt);
    this.span = { from: Math.min(this.span.from, window.from), before: Math.max(this.span.before, window.before) };
  }
}

/** The tries of one command. A connection calls start as it sends one, and its outcome goes to judge. */
export class Tries {
  readonly doubt: Doubt;
  isIfOpen = false;
  /** A refusal or an error that an earlier try may yet belie. */
  unsure?: unknown;

  readonly #store: Store;
  readonly #kind: Kind;
  readonly #words: string[];
  readonly #newerWords: string[];
  #ownOffsetMs?: number;
  #isBare = false;
  #notBefore = -Infinity;
  #sentAt = -Infinity;
  #onItsWay?: Window;

  /** newerWords take the place of words in a store that has windows. */
  constructor(store: Store, kind: Kind, words: string[], { doubt = new Doubt(), newerWords = words } = {}) {
    this.doubt = doubt;
    this.#store = store;
    this.#kind = kind;
    this.#words = words;
    this.#newerWords = newerWords;
  }

  get mayHaveRun(): boolean {
    return this.doubt.exists || (this.#onItsWay !== undefined && this.#onItsWay !== probe);
  }

  /** Each group has its own time, so a command trusts what its own tries were told. */
  get #offsetMs(): number | undefined {
    return this.#ownOffsetMs ?? this.#store.offsetMs;
  }

  get #hasWindows(): boolean {
    return this.#kind !== "read" && !this.#isBare && performance.now() > this.#store.lacksWindowsUntil;
  }

  get #needsReceipt(): boolean {
    return this.#kind === "charge" || this.#kind === "end";
  }

  /** Whether the next window starts where those in doubt end. Any answer then shuts them out. */
  get #mustFollow(): boolean {
    return this.doubt.exists && (this.#kind === "change" || this.unsure !== undefined);
  }

  canRepeat(): boolean {
    const isBounded = this.#hasWindows && this.doubt.isBounded;
    if (this.#mustFollow && !isBounded) return false;
    if (!this.#needsReceipt) return true;
    const now = performance.now();
    if (!isBounded && now > this.doubt.since + this.#store.keepMs - latestTryMs) return false;
    if (this.#offsetMs === undefined) return now < this.doubt.repeatedAt + this.#store.keepMs - slackMs;
    return now + this.#offsetMs < this.#withReceipt(this.#offsetMs).before;
  }

  /** The time until another try makes sense. */
  pauseMs(): number {
    let until = this.#notBefore;
    if (this.#mustFollow && this.#offsetMs !== undefined && this.doubt.isBounded) {
      until = Math.max(until, this.doubt.span.before - this.#offsetMs);
    }
    return Math.max(0, until - performance.now());
  }

  /** Returns what to send now, for a try that is given up after ms. */
  start(ms: number): string[] | Miss {
    this.isIfOpen = !this.canRepeat();
    if (this.isIfOpen && this.#kind !== "end") return new Miss("an earlier try may have run, and no repeat is safe");
    this.#sentAt = performance.now();
    const window = this.isIfOpen || !this.#hasWindows ? always : this.#window(ms);
    this.#onItsWay = window;
    if (this.isIfOpen) return this.#words.toSpliced(3, 0, "IFOPEN");
    if (window === always) return this.#words;
    return [...this.#newerWords, "WITHIN", `${Math.floor(window.from)}`, `${Math.floor(window.before)}`];
  }

  #window(ms: number): Window {
    const offsetMs = this.#offsetMs;
    if (offsetMs === undefined) return probe;
    const now = Math.floor(this.#sentAt + offsetMs);
    let from = this.#mustFollow ? this.doubt.span.before : now - slackMs;
    let before = Math.max(now, from) + Math.floor(Math.min(ms, widestMs));
    // An end is never refused, so a slow store may take all the time that a receipt allows.
    if (this.#kind === "end") before = from + this.#store.keepMs;
    if (this.#needsReceipt) {
      const safe = this.#withReceipt(offsetMs);
      from = Math.max(from, safe.from);
      before = Math.min(before, safe.before);
    }
    return from + 1 <= before ? { from, before } : probe;
  }

  /** Of a try within this and one in doubt, the second to run finds the receipt of the first. */
  #withReceipt(offsetMs: number): Window {
    const { keepMs } = this.#store;
    const repeated = this.doubt.repeatedAt + offsetMs - slackMs;
    if (!this.doubt.isBounded) return { from: -Infinity, before: repeated + keepMs }; // canRepeat goes by our own clock
    return { from: this.doubt.span.before - keepMs, before: Math.min(this.doubt.span.from, repeated) + keepMs };
  }

  /** Takes a reply, a Rejected or a Miss. It returns a Miss unless the outcome is that of the whole command. */
  judge(outcome: unknown): unknown {
    const window = this.#onItsWay;
    const isUnanswered = outcome instanceof Miss && outcome.code === undefined;
    if (window && window !== probe && isUnanswered && this.#kind !== "read") this.doubt.add(this.#sentAt, window);
    this.#onItsWay = undefined;
    if (outcome instanceof Miss) return outcome;
    if (outcome instanceof Rejected && outcome.code === "ERR" && window !== always) {
      const isOfWindow = this.#learnFrom(outcome.message);
      if (isOfWindow) return new Again(outcome.message);
    }
    if (this.#isBare && !(outcome instanceof Rejected)) this.#store.lacksWindowsUntil = performance.now() + askForWindowsAgainMs;
    if (this.#isSure(outcome, window)) return outcome;
    this.unsure = outcome;
    const answer = outcome instanceof Rejected ? outcome.message : `refused by ${(outcome as string[])[1]}`;
    return new Again(`an earlier try may have run, and a later one got: ${answer}`);
  }

  /** Returns whether the error may be about the window alone. */
  #learnFrom(error: string): boolean {
    const missed = outOfWindow.exec(error);
    if (!missed) {
      this.#isBare = mayLackWindows.test(error);
      return this.#isBare;
    }
    // The store read its clock at some moment between our try and its answer.
    const least = Number(missed[2]) - performance.now();
    const most = Number(missed[2]) - this.#sentAt;
    this.#ownOffsetMs = Math.min(Math.max(this.#offsetMs ?? least, least), most);
    this.#store.offsetMs = this.#ownOffsetMs;
    if (missed[1] === "early") this.#notBefore = performance.now() + earlyPauseMs;
    return true;
  }

  /** A refusal or an error leaves no receipt, so it says nothing of a try that can still run. */
  #isSure(outcome: unknown, window?: Window): boolean {
    if (!this.doubt.exists || this.#kind === "end") return true;
    if (outcome instanceof Rejected) {
      // Other codes are given before the command runs. And a change can fail because an earlier try has made it.
      if (outcome.code !== "ERR" || this.#kind === "change") return false;
    } else if (!Array.isArray(outcome) || outcome[0] !== 0n) {
      return true;
    }
    return window !== undefined && window.from >= this.doubt.span.before;
  }
}
