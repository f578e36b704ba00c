// What callers give and get, and how the store spells it.

const meters = ["cost", "tokens", "units"] as const;
const maxAmount = 10n ** 15n;
const maxLevels = 4;
const maxLevelBytes = 64;
const maxIdBytes = 128;
/** Far more than any sound command needs, and far less than makes an edge close the connection that all calls share. */
const maxCommandBytes = 16_384;

/** A number must be a safe integer. */
export type Whole = number | bigint;
export type Amounts = { [meter in (typeof meters)[number]]?: Whole };
export type Exact = { [meter in (typeof meters)[number]]?: bigint };

/** Such as {tier: "pro", "tokens/minute": 1000, suspended: true}. null and false remove an option. */
export type Options = Record<string, string | Whole | boolean | null>;

export interface Statement {
  number: bigint;
  start: bigint;
  end: bigint;
  tier: string;
  totals: Record<string, bigint>;
}

/** The reply of TH.ACCOUNT GET. Only a customer has the optional fields. */
export interface Account {
  options: Record<string, string>;
  tier: string;
  calls: bigint;
  used: Required<Exact> & { requests: bigint };
  left: Record<string, bigint>;
  start?: bigint;
  end?: bigint;
  available?: bigint;
  held?: bigint;
  balance?: bigint;
  allowance_left?: bigint;
  promotions?: [left: bigint, expires: bigint][];
  totals?: Record<string, bigint>;
  statements?: Statement[];
  refusals?: [limit: string, level: bigint, firstMs: bigint, lastMs: bigint, count: bigint][];
}

/** The limit on requests that has the least left. */
export interface RequestLimit {
  size: number;
  remaining: number;
  resetAfterMs: number;
}

/** Usage that was given up. Unless it may have been charged, charge it by hand. */
export interface Lost {
  path: string;
  id: string;
  amounts: Exact;
  mayHaveRun: boolean;
  cause: string;
}

/** Both fields are undefined for a request that was admitted in an outage. */
export class Grant {
  constructor(
    readonly available?: bigint,
    readonly requests?: RequestLimit,
  ) {}

  headers(): Record<string, string> {
    if (!this.requests) return {};
    const { size, remaining, resetAfterMs } = this.requests;
    return { "RateLimit-Limit": `${size}`, "RateLimit-Remaining": `${remaining}`, "RateLimit-Reset": seconds(resetAfterMs) };
  }
}

export class TallyhouseError extends Error {
  override name = this.constructor.name;
}

/** A limit, "money", "suspended" or "unknown" is in the way. The wait is undefined if waiting does not help. */
export class Refused extends TallyhouseError {
  constructor(
    readonly limit: string,
    readonly level: number,
    readonly retryAfterMs: number | undefined,
    readonly available: bigint,
    readonly requests?: RequestLimit,
  ) {
    super(
      limit === "unknown" ? "refused, since the customer has not been set" : `refused by ${limit} at level ${level}`,
    );
  }

  headers(): Record<string, string> {
    const headers: Record<string, string> = { "RateLimit-Remaining": "0" };
    if (this.requests && this.limit.startsWith("requests/")) headers["RateLimit-Limit"] = `${this.requests.size}`;
    if (this.retryAfterMs !== undefined) headers["RateLimit-Reset"] = headers["Retry-After"] = seconds(this.retryAfterMs);
    return headers;
  }
}

/** The store gave no answer in time. */
export class Unavailable extends TallyhouseError {
  /** A charge that may have run can be repeated with this. */
  id?: string;

  constructor(
    message: string,
    readonly mayHaveRun: boolean,
  ) {
    super(message);
  }
}

/** The store answered with an error that a repeat would get too. The code is such as ERR, NOPERM or OOM. */
export class Rejected extends TallyhouseError {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** Joins levels as an edge does for Envoy, so that a slash in one cannot name another's account. */
export function path(...levels: string[]): string {
  return levels.map((level) => level.replaceAll("%", "%25").replaceAll("/", "%2F")).join("/");
}

function seconds(ms: number): string {
  return `${Math.ceil(ms / 1000)}`;
}

export function whole(name: string, n: unknown): bigint {
  if (typeof n === "bigint") return n;
  if (typeof n === "number" && Number.isSafeInteger(n)) return BigInt(n);
  throw new TypeError(`${name} must be a safe integer or a bigint, not ${String(n)}`);
}

/** All lone surrogates are sent as the same bytes, so two ids could pass for one. */
function bytesOf(word: unknown): number {
  if (typeof word !== "string" || /\p{Surrogate}/u.test(word)) throw new TypeError("a path, a name and an id must be well-formed strings");
  return Buffer.byteLength(word);
}

export function sendable(words: string[]): string[] {
  if (words.reduce((sum, word) => sum + bytesOf(word), 0) > maxCommandBytes) {
    throw new Rejected("ERR", "ERR a path, a name, an id or an option is too long");
  }
  return words;
}

/** Throws what the store would, so that no outage admits a request which could never be charged. */
export function requireRequest(path: string, id: string): void {
  sendable([path, id]);
  const levels = path.split("/");
  if (levels.length > maxLevels || !levels.every((level) => level !== "" && bytesOf(level) <= maxLevelBytes)) {
    throw new Rejected("ERR", `ERR a path has 1 to ${maxLevels} levels, of 1 to ${maxLevelBytes} bytes each`);
  }
  if (id === "" || bytesOf(id) > maxIdBytes) throw new Rejected("ERR", `ERR an id has 1 to ${maxIdBytes} bytes`);
}

/** Throws now what the store would say only when the call ends. */
export function checked(amounts: Amounts): Exact {
  const exact: Exact = {};
  for (const name of Object.keys(amounts)) {
    const meter = meters.find((known) => known === name);
    if (!meter) throw new TypeError(`the meters are cost, tokens and units, not ${name}`);
    if (amounts[meter] === undefined) continue;
    const n = (exact[meter] = whole(meter, amounts[meter]));
    if (n < 0n || n > maxAmount) throw new RangeError(`${meter} must be from 0 to ${maxAmount}, not ${n}`);
  }
  return exact;
}

/** Gives each meter that either has. */
export function combine(a: Exact, b: Exact, each: (a: bigint, b: bigint) => bigint): Exact {
  const result: Exact = {};
  for (const meter of meters) {
    if (meter in a || meter in b) result[meter] = each(a[meter] ?? 0n, b[meter] ?? 0n);
  }
  return result;
}

export function amountWords(amounts: Exact): string[] {
  return Object.entries(amounts).flatMap(([meter, n]) => [meter, `${n}`]);
}

export function optionWords(options: Options): string[] {
  return Object.entries(options).flatMap(([name, value]) => {
    if (value === null || typeof value === "boolean") return [name, value ? "yes" : "-"];
    return [name, typeof value === "string" ? value : `${whole(name, value)}`];
  });
}

export function grantOf(reply: unknown): Grant {
  const [granted, limit, level, waitMs, available, left] = reply as [bigint, string, bigint, bigint, bigint, bigint[]];
  const requests = left.length > 0 ? { size: Number(left[0]), remaining: Number(left[1]), resetAfterMs: Number(left[2]) } : undefined;
  if (granted === 0n) throw new Refused(limit, Number(level), waitMs < 0n ? undefined : Number(waitMs), available, requests);
  return new Grant(available, requests);
}
