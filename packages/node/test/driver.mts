// Does what the table in cases_test.go says, through one client: a line of JSON in, and a line of text out.

import { once } from "node:events";
import { writeSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { PassThrough, pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";

import express from "express";
import { type Call, type Options, Rejected, Tallyhouse, Unavailable, metered } from "tallyhouse";

const say = (line: string) => writeSync(1, `${line}\n`);
const given = JSON.parse(process.argv[3]!);
const th = new Tallyhouse(process.argv[2], {
  onOutage: given.on_outage,
  timeoutMs: 1000 * given.timeout,
  leaseMs: 1000 * given.lease,
  keepMs: 1000 * given.keep,
  idleMs: 1000 * given.idle,
  onLost: (lost) => say(`lost ${lost.amounts.cost}${lost.mayHaveRun ? " may have run" : ""}`),
});
const calls: Call[] = [];
const started: Promise<string>[] = [];

const methods: Record<string, (...args: never[]) => unknown> = {
  charge: (path: string, cost: number, id?: string) => th.charge(path, { cost }, { id }),
  async begin(path: string, cost: number, count = 1) {
    for (let start = 0; start < count; start += 50) {
      calls.push(...(await Promise.all(Array.from({ length: Math.min(50, count - start) }, () => th.begin(path, { cost })))));
    }
  },
  async burst(path: string, count: number) {
    const outcomes = await Promise.allSettled(Array.from({ length: count }, () => th.charge(path)));
    const failure = outcomes.find((outcome) => outcome.status === "rejected");
    if (failure) throw failure.reason;
  },
  used: (cost: number) => calls.forEach((call) => call.used({ cost })),
  end: () => Promise.all(calls.map((call) => call.end())),
  account: (path: string, options: Options) => th.setAccount(path, options),
  tier: (name: string, options: Options) => th.setTier(name, options),
  close: (seconds: number) => th.close(1000 * seconds),
  start: (method: string, ...args: never[]) => started.push(run(method, ...args)),
  busy(seconds: number) {
    say("busy");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000 * seconds);
  },
  join: async () => (await Promise.all(started)).join(", "),
  exit: () => process.exit(),
  serve,
};

async function serve(path: string): Promise<string> {
  const app = express().set("env", "test");
  // A request's query names a level below the path.
  app.use(metered(th, (req) => ({ path: [path, ...req.url!.split("?").slice(1)].join("/"), cost: 400 }), { graceMs: 600_000 }));
  app.get("/methods", (_, res) => void res.end());
  app.get(["/fails", "/fails-later"], async (req, res) => {
    res.flushHeaders();
    if (req.path === "/fails-later") res.write("Once");
    await sleep(10);
    throw new Error("expected");
  });
  app.get("/waits", (_, res) => res.flushHeaders());
  app.get("/fails-upstream", (_, res) => {
    res.flushHeaders();
    const source = new PassThrough();
    pipeline(source, res, () => {});
    setTimeout(() => source.destroy(new Error("expected")), 10);
  });
  app.get("/endless", async (_, res) => {
    res.write("more");
    await once(res, "close");
    res.end();
    await sleep(300);
    res.locals.call.used({ cost: 30 });
  });
  app.get("/corrects", (_, res) => {
    res.locals.call.used({ cost: 500 });
    res.on("finish", () => res.locals.call.used({ cost: 300 })).send("Once");
  });
  app.all(["/reports", "/silent"], (req, res) => {
    if (req.path === "/reports") res.locals.call.used({ cost: 7 });
    res.send("Once");
  });
  app.get("/:status", (req, res) => void res.status(Number(req.params.status)).end());
  const server = app.listen(0, "127.0.0.1");
  await once(server, "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function run(method: string, ...args: never[]): Promise<string> {
  try {
    const result = await methods[method]!(...args);
    return typeof result === "string" ? result : "ok";
  } catch (error) {
    if (error instanceof Unavailable) return `Unavailable${error.mayHaveRun ? ", may have run" : ""}${error.id ? ` as ${error.id}` : ""}`;
    return error instanceof Rejected ? `Rejected ${error.code}` : (error as Error).name;
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const [method, ...args] = JSON.parse(line) as [string, ...never[]];
  say(await run(method, ...args));
}
