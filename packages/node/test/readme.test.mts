// Runs the README's examples as they stand, but for the edge's address and the customer's name.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import express from "express";
import { Tallyhouse, metered } from "tallyhouse";

import { setUp, until, url } from "./harness.js";

const examples = Array.from(readFileSync("../README.md", "utf8").matchAll(/```ts\n(.*?)```/gs), (found) => found[1]!);

/** A busy machine gets more time than the default. */
async function run(example: string, acme: string, given: Record<string, unknown>): Promise<void> {
  const body = example.replace(/^import .*/, "").replace('["redis://127.0.0.1:7379"]', `["${url}"], { timeoutMs: 60_000 }`).replaceAll("acme", acme);
  await new Function(...Object.keys(given), `return (async () => {${body}})()`)(...Object.values(given));
}

test("the README has the examples that are tested here", () => {
  assert.equal(examples.length, 2);
});

test("the first example charges what it used", async (t) => {
  const { acme, spent } = await setUp(t);
  await run(examples[0]!, acme, { Tallyhouse });
  assert.deepEqual(await spent(), [2400, 0]);
});

test("the middleware stops a customer whose money is gone", async (t) => {
  const { th, acme, account, spent } = await setUp(t, { allowance: 5000 });
  const app = express();
  await run(examples[1]!, acme, { app, th, metered, accountOf: () => acme });
  const server = app.listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const statuses = [];
  for (let i = 0; i < 5; i++) {
    const reply = await fetch(`http://127.0.0.1:${(server.address() as AddressInfo).port}/chat`, { method: "POST" });
    statuses.push(reply.status);
    await until(async () => (await account()).calls === 0n);
  }
  assert.deepEqual([statuses, await spent()], [[200, 200, 200, 429, 429], [4200, 0]]);
});
