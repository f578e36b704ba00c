// packages_test.go starts the cluster, and names its edge and the switch of its outage in the environment.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";

import { type Lost, type Options, type Settings, Tallyhouse } from "tallyhouse";

export const url = `redis://${process.env.TALLYHOUSE_EDGE}`;
const patienceMs = 60_000;

export async function until(holds: () => unknown): Promise<void> {
  for (const deadline = performance.now() + patienceMs; !(await holds()); await sleep(10)) {
    assert.ok(performance.now() < deadline, "it never happened");
  }
}

export async function inOutage(work: () => Promise<void>): Promise<void> {
  await fetch(`${process.env.TALLYHOUSE_SWITCH}/down`);
  try {
    await work();
  } finally {
    await fetch(`${process.env.TALLYHOUSE_SWITCH}/up`);
  }
}

type Fault = "lose reply" | "lose reply and close" | "hold" | "delay";
/** A try that ends so only asks for the time. */
const probe = "WITHIN\r\n$1\r\n0\r\n$1\r\n1\r\n";

/** Stands before the edge. A fault strikes the next command that has its word, and can run. */
export class Proxy {
  readonly faults = new Map<string, Fault>();
  readonly seen: string[] = [];
  isClosed = false;
  isFull = false;
  hasWindows = true;
  /** Sends the command that is held, and waits for its reply. */
  deliver?: () => Promise<unknown>;
  readonly #server = createServer((near) => this.#carry(near)).unref();

  async listen(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `redis://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  #carry(near: Socket): void {
    const { hostname, port } = new URL(url);
    const far = connect(Number(port), hostname);
    let fault: Fault | undefined;
    for (const socket of [near, far]) socket.on("error", () => {});
    near.on("close", () => fault === "hold" || far.destroy());
    near.on("data", (request: Buffer) => {
      if (this.isClosed) return void near.destroy();
      if (!this.hasWindows && request.includes("WITHIN")) return void near.write("-ERR WITHIN needs format 11\r\n");
      this.seen.push(request.toString());
      if (this.isFull) return void near.end("-ERR max number of clients reached\r\n");
      const word = Array.from(this.faults.keys()).find((one) => request.includes(one) && !request.includes(probe));
      if (word) {
        fault = this.faults.get(word);
        this.faults.delete(word);
      }
      if (fault === "delay") {
        // For longer than the shortest receipt can be relied on.
        fault = undefined;
        near.pause();
        return void sleep(3100).then(() => (far.write(request), near.resume()));
      }
      if (fault !== "hold") return void far.write(request);
      this.deliver ??= () => (far.write(request), once(far, "data").finally(() => far.destroy()));
    });
    far.on("data", (reply: Buffer) => {
      this.isClosed ||= fault === "lose reply and close";
      if (fault) near.destroy();
      else near.write(reply);
    });
  }
}

/** Gives a test a customer with 1,000 to spend, and clients that reach the edge through a proxy. */
export async function setUp(t: TestContext, options: Options = {}) {
  const acme = randomUUID();
  const lost: Lost[] = [];
  const proxy = new Proxy();
  const proxyUrl = await proxy.listen();
  const client = (settings: Settings = {}, urls = [proxyUrl]) => {
    const th = new Tallyhouse(urls, { timeoutMs: patienceMs, keepMs: 600_000, leaseMs: 600_000, onLost: (one) => lost.push(one), ...settings });
    t.after(() => th.close());
    return th;
  };
  const [admin, th] = [client({}, [url]), client()];
  await admin.setAccount(acme, { allowance: 1000, lease: 600_000, keep: 600_000, ...options });
  const account = async (path: string = acme) => (await admin.account(path))!;
  /** The cost that was charged, and the calls that are open. */
  const spent = async () => {
    const level = await account();
    return [Number(level.used.cost), Number(level.calls)];
  };
  const expect = (cost: number, calls = 0) => until(async () => th.waiting === 0 && isDeepStrictEqual(await spent(), [cost, calls]));
  return { acme, th, client, proxy, proxyUrl, lost, account, spent, expect };
}
