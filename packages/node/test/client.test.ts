import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Refused, Tallyhouse, Unavailable, path } from "tallyhouse";

import { inOutage, setUp, until, url } from "./harness.js";

test("a call is held, raised, and charged what it used", async (t) => {
  const { th, acme, account, lost, expect } = await setUp(t, { "requests/day": 5 });
  const ended = await th.call(path(acme, "a/b"), { cost: 100, tokens: 50n }, async (call) => {
    assert.equal(call.grant.available, 900n);
    assert.equal(call.grant.headers()["RateLimit-Remaining"], "4");
    await call.extend({ cost: 300 });
    await assert.rejects(call.extend({ cost: 1001 }), { name: "Refused", limit: "money", level: 1 });
    assert.equal((await account()).held, 300n);
    call.used({ cost: 70 });
    return call;
  });
  await ended.end();
  assert.deepEqual((await account(`${acme}/a%2Fb`)).used, { cost: 70n, tokens: 50n, units: 0n, requests: 1n });
  ended.used({ cost: 75 });
  await expect(75);
  assert.deepEqual(lost, []);
});

test("an exception pays the estimate, unless it is waived", async (t) => {
  const { th, acme, spent } = await setUp(t);
  await assert.rejects(th.call(acme, { cost: 100 }, () => Promise.reject(new RangeError())), RangeError);
  {
    await using call = await th.begin(acme, { cost: 30 });
    call.waive();
  }
  assert.deepEqual(await spent(), [100, 0]);
});

test("parallel calls never overspend", async (t) => {
  const { th, acme, spent } = await setUp(t);
  const outcomes = await Promise.allSettled(Array.from({ length: 50 }, () => th.call(acme, { cost: 50 }, () => {})));
  assert.equal(outcomes.filter((one) => one.status === "rejected" && one.reason instanceof Refused).length, 30);
  assert.deepEqual(await spent(), [1000, 0]);
});

test("money stays exact, and terms can be set and read", async (t) => {
  const { th, acme, account } = await setUp(t);
  const list = async (paths: AsyncIterable<string>) => {
    const all = [];
    for await (const one of paths) all.push(one);
    return all.toSorted();
  };
  await th.setTier(acme, { "tokens/minute": 10 });
  await th.setAccount(acme, { tier: acme, allowance: null, suspended: false });
  const most = 10n ** 15n - 1n;
  for (let payment = 0; payment < 12; payment++) await th.grant(acme, `payment-${payment % 11}`, most);
  await th.grant(acme, "gift", 2, { expiresMs: 4e12 });
  assert.equal((await th.charge(acme, { cost: 10 })).available, 11n * most - 8n);
  await th.refund(acme, "sorry", 2);
  assert.equal((await account()).balance, 11n * most - 6n);
  assert.deepEqual([await th.tier(acme), await th.tier("none"), await th.account("nobody")], [{ "tokens/minute": "10" }, null, null]);
  assert.ok((await th.tiers()).includes(acme));
  await th.setAccount(`${acme}/ann`);
  assert.deepEqual(await list(th.accounts(acme)), [acme, `${acme}/ann`]);
  await th.deleteAccount(`${acme}/ann`);
  assert.deepEqual([await list(th.accounts(acme, { customers: true })), await list(th.accounts(acme, { below: 5 }))], [[acme], []]);
});

test("bad input is no outage", async (t) => {
  const th = (await setUp(t)).client({ onOutage: "admit" });
  await assert.rejects(th.begin("a", { tokens: 1.5 }), TypeError);
  await assert.rejects(th.begin("a", { tokens: -1 }), RangeError);
  await assert.rejects(th.grant("a", "id", 2 ** 53), TypeError);
  // @ts-expect-error The meter is misspelt.
  await assert.rejects(th.begin("a", { token: 1 }), TypeError);
  // @ts-expect-error A missing header would give such a path.
  await assert.rejects(th.begin(undefined), TypeError);
  // @ts-expect-error There is no such choice.
  assert.throws(() => new Tallyhouse(url, { onOutage: "allow" }), RangeError);
  await assert.rejects(th.charge("a//b"), { name: "Rejected", code: "ERR" });
  await assert.rejects(th.charge("nobody"), { name: "Refused", limit: "unknown", retryAfterMs: undefined });
  await assert.rejects(th.charge("nobody"), /customer has not been set/);
});

test("ids that would be sent as the same bytes are refused", async (t) => {
  const { th, acme } = await setUp(t);
  await assert.rejects(th.charge(acme, { cost: 1 }, { id: "\ud800" }), TypeError);
  await th.charge(acme, { cost: 1 }, { id: "\u{1f600}" });
});

test("an end waits for an edge that has too many connections", async (t) => {
  const { th, acme, proxy, lost, spent } = await setUp(t);
  await th.call(acme, { cost: 100 }, () => ([proxy.isFull, proxy.seen.length] = [true, 0]));
  await until(() => proxy.seen.length > 3 || lost.length > 0);
  proxy.isFull = false;
  await until(() => th.waiting === 0);
  assert.deepEqual([await spent(), lost], [[100, 0], []]);
});

test("money that only looks free is not spent again", async (t) => {
  const { client, acme, proxy, spent, expect } = await setUp(t, { lease: 1000 });
  const th = client({ leaseMs: 1000 });
  await th.call(acme, { cost: 1000 }, () => (proxy.isClosed = true));
  await expect(0);
  proxy.isClosed = false;
  await assert.rejects(th.begin(acme, { cost: 1000 }), Refused);
  assert.deepEqual(await spent(), [1000, 0]);
});

test("a repeat that has waited for its connection is not sent", async (t) => {
  const { client, acme, proxy } = await setUp(t);
  proxy.hasWindows = false;
  const th = client({ keepMs: 30_000 });
  await th.account(acme);
  proxy.faults.set("TH.CHARGE", "lose reply").set("HELLO", "delay");
  await assert.rejects(th.charge(acme, { cost: 1 }), Unavailable);
  assert.equal(proxy.seen.filter((sent) => sent.includes("TH.CHARGE")).length, 1);
});

test("a spender calls over TLS, and a denial is no outage", async (t) => {
  const { client } = await setUp(t);
  const socket = { tls: true as const, ca: readFileSync(process.env.TALLYHOUSE_CA!) };
  const guarded = (credential: string) => client({ onOutage: "admit", redis: { socket } }, [`rediss://${credential}@${process.env.TALLYHOUSE_GUARDED_EDGE}`]);
  const [ops, gateway] = [guarded("ops:the/secret+of/these+tests"), guarded("gateway:the/secret+of/these+tests")];
  await ops.setAccount("acme", { allowance: 10 });
  await gateway.call("acme/ann", { cost: 3 }, () => {});
  assert.equal((await gateway.charge("acme")).available, 7n);
  await assert.rejects(gateway.charge("other"), { name: "Rejected", code: "NOPERM" });
  await assert.rejects(guarded("gateway:wrong").charge("acme"), { name: "Rejected", code: "NOAUTH" });
});

test("lost replies charge once", async (t) => {
  const { th, acme, proxy, lost, account, expect } = await setUp(t);
  for (const word of ["TH.BEGIN", "TH.END", "TH.CHARGE", "TH.GRANT"]) proxy.faults.set(word, "lose reply");
  await th.call(acme, { cost: 100 }, (call) => call.used({ cost: 7 }));
  await th.charge(acme, { cost: 20 });
  await th.grant(acme, "payment", 5);
  await expect(27);
  const { used, balance } = await account();
  assert.deepEqual([used.requests, balance, proxy.faults.size, lost], [2n, 5n, 0, []]);
});

test("an end in doubt is not repeated once its receipt may be gone", async (t) => {
  const endInDoubt = async (leaseMs: number, losses: boolean[]) => {
    const { client, acme, proxy, lost, spent } = await setUp(t);
    proxy.hasWindows = false;
    const th = client({ keepMs: 30_000, leaseMs });
    await th.call(acme, { cost: 100 }, () => proxy.faults.set("TH.END", "lose reply and close"));
    await until(() => proxy.isClosed);
    await sleep(3100);
    proxy.isClosed = false;
    await until(() => th.waiting === 0);
    assert.deepEqual(proxy.seen.filter((sent) => sent.includes("TH.END") && sent.includes("cost")).map((sent) => sent.includes("IFOPEN")), [false, true]);
    assert.deepEqual([await spent(), lost.map((one) => one.mayHaveRun)], [[100, 0], losses]);
  };
  await Promise.all([endInDoubt(600_000, []), endInDoubt(3000, [true])]);
});

test("a late try changes nothing", async (t) => {
  const holdUp = async (word: string) => {
    const { client, acme, proxy, spent, expect } = await setUp(t);
    proxy.faults.set(word, "hold");
    await client({ timeoutMs: 4000, onOutage: "admit" }).call(acme, { cost: 100 }, () => {});
    await expect(100);
    await proxy.deliver!();
    assert.deepEqual(await spent(), [100, 0]);
  };
  await Promise.all([holdUp("TH.BEGIN"), holdUp("TH.END")]);
});

test("a begin that is given up leaves no hold", async (t) => {
  const { client, acme, proxy, spent, expect } = await setUp(t);
  const th = client();
  proxy.faults.set("TH.BEGIN", "lose reply and close");
  const begun = assert.rejects(th.begin(acme, { cost: 100 }));
  await until(() => proxy.isClosed);
  assert.deepEqual(await spent(), [0, 1]);
  await inOutage(async () => {
    proxy.isClosed = false;
    await begun;
  });
  await expect(0);
});

test("another edge is tried", async (t) => {
  const { client, acme, proxy, proxyUrl, spent } = await setUp(t);
  proxy.isClosed = true;
  for (let i = 0; i < 8; i++) await client({}, [proxyUrl, url]).charge(acme, { cost: 1 });
  assert.deepEqual(await spent(), [8, 0]);
});

test("a long call is renewed, and one that has lapsed is charged", async (t) => {
  const { th, client, acme, account, expect } = await setUp(t, { lease: 1000 });
  const calls = [await th.begin(acme, { cost: 1 }), await client({ leaseMs: 1000 }).begin(acme, { cost: 100 })];
  await sleep(2100);
  await until(async () => (await account()).held === 100n);
  await Promise.all(calls.map((call) => call.end()));
  await expect(101);
});

test("an outage means what the caller chose, and loses nothing", async (t) => {
  const { th, client, acme, lost, expect } = await setUp(t);
  const [open, stopping] = [await th.begin(acme, { cost: 100 }), client()];
  await stopping.begin(acme, { cost: 5 });
  await inOutage(async () => {
    await open.end();
    await assert.rejects(th.call(acme, { cost: 1 }, () => assert.fail("it was admitted")), Unavailable);
    await assert.rejects(th.charge(acme, { cost: 1 }), Unavailable);
    await th.call(acme, { cost: 900 }, (call) => call.extend({ cost: 2000 }), { onOutage: "admit" });
    assert.equal((await th.charge(acme, { cost: 30 }, { onOutage: "admit" })).available, undefined);
    await stopping.close(100);
  });
  await expect(2130, 1);
  assert.deepEqual(lost.map((one) => one.amounts), [{ cost: 5n }]);
});

test("a try that has waited behind others still gets its time", async (t) => {
  // It takes 5 s over each read but the first. So the one behind a thousand is answered after 10 s, and a try has 9.
  let reads = 0;
  const edge = createServer((socket) => {
    let heard = "";
    let answered = 0;
    socket.on("error", () => {});
    socket.on("data", (bytes: Buffer) => {
      heard += bytes.toString();
      const commands = heard.split(/^\*\d+\r\n/m).slice(1).filter((one) => /^\$\d+\r\n[A-Z.]+\r\n/.test(one));
      for (const command of commands.slice(answered)) {
        if (!command.includes("TH.ACCOUNT")) socket.write("+OK\r\n");
        else setTimeout(() => socket.write("_\r\n"), reads === 0 ? 0 : 5000);
      }
      answered = commands.length;
      reads = commands.filter((one) => one.includes("TH.ACCOUNT")).length;
    });
  }).unref();
  await once(edge.listen(0, "127.0.0.1"), "listening");
  const th = new Tallyhouse(`redis://127.0.0.1:${(edge.address() as AddressInfo).port}`, { timeoutMs: 18_000 });
  t.after(() => th.close());
  await th.account("acme");
  await Promise.all(Array.from({ length: 1001 }, () => th.account("acme")));
  assert.equal(reads, 1002);
});
