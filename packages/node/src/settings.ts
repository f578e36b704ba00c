import type { RedisClientOptions } from "redis";

import type { Lost } from "./values.js";

export type OnOutage = "refuse" | "admit";

/** The README has the defaults. */
export interface Settings {
  onOutage?: OnOutage;
  timeoutMs?: number;
  leaseMs?: number;
  keepMs?: number;
  idleMs?: number;
  onLost?: (lost: Lost) => void;
  redis?: Pick<RedisClientOptions, "socket" | "username" | "password" | "name">;
}

const defaults: Required<Settings> = {
  onOutage: "refuse",
  timeoutMs: 2000,
  leaseMs: 60_000,
  keepMs: 30_000,
  idleMs: 3_600_000,
  onLost: (lost) => console.error("tallyhouse: usage is lost:", lost),
  redis: {},
};

export function withDefaults(settings: Settings): Required<Settings> {
  const given = Object.entries(settings).filter(([, value]) => value !== undefined);
  const unknown = given.find(([name]) => !(name in defaults));
  if (unknown) throw new TypeError(`unknown setting: ${unknown[0]}`);
  const all: Required<Settings> = { ...defaults, ...Object.fromEntries(given) };
  admits(all.onOutage);
  if (!(all.timeoutMs > 0 && all.idleMs > 0 && all.leaseMs >= 1000 && all.keepMs >= 30_000)) {
    throw new RangeError("timeoutMs and idleMs must be above 0, leaseMs at least 1000, and keepMs at least 30000");
  }
  return all;
}

export function admits(onOutage: OnOutage): boolean {
  if (onOutage !== "refuse" && onOutage !== "admit") throw new RangeError(`onOutage must be "refuse" or "admit", not ${String(onOutage)}`);
  return onOutage === "admit";
}
