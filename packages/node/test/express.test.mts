// This is a module, and the other tests are CommonJS, so that both can import the package.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { type AddressInfo, connect } from "node:net";
import { type TestContext, test } from "node:test";

import express, { type Request } from "express";
import { type Call, metered } from "tallyhouse";

import { inOutage, setUp, until } from "./harness.js";

/** Its streams last until "finish". */
async function serve(t: TestContext, graceMs = 600_000) {
  const fixture = await setUp(t, { "requests/day": 100 });
  const events = new EventEmitter();
  const app = express().set("env", "test");
  const estimate = async (req: Request) => {
    if (req.path === "/early") await Promise.all([once(req.res!, "close"), events.emit("arrived")]);
    return req.path === "/free" ? undefined : { path: fixture.acme, cost: 400 };
  };
  app.use(metered(fixture.th, estimate, { graceMs }));
  app.get("/raising", () => Promise.reject(new Error("expected")));
  app.get(["/stream", "/counting", "/early"], async (req, res) => {
    const call: Call = res.locals.call;
    if (req.path === "/counting") call.used({ cost: 3 });
    res.on("close", () => events.emit("closed")).write("Once");
    await once(events, "finish");
    res.end();
    call.used({ cost: 7 });
  });
  const server = app.listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  const { port } = server.address() as AddressInfo;
  const get = (path: string, signal?: AbortSignal) => fetch(`http://127.0.0.1:${port}${path}`, { signal });
  const hangUp = async (path: string) => {
    const closed = once(events, "closed");
    await (await get(path)).body!.cancel();
    await closed;
  };
  return { ...fixture, events, port, get, hangUp };
}

test("a stream is held until it ends", async (t) => {
  const { get, events, expect } = await serve(t);
  const streams = [await get("/stream"), await get("/stream")];
  assert.equal(streams[0]!.headers.get("RateLimit-Remaining"), "99");
  const refusal = await get("/stream");
  assert.deepEqual([refusal.status, refusal.headers.get("Retry-After"), await refusal.json()], [429, "1", { error: "refused", limit: "money", level: 1 }]);
  assert.equal((await get("/free")).status, 404);
  await expect(0, 2);
  events.emit("finish");
  assert.deepEqual(await Promise.all(streams.map((stream) => stream.text())), ["Once", "Once"]);
  await expect(14);
});

test("a caller who hangs up pays what was reported, or else the estimate", async (t) => {
  const { hangUp, expect } = await serve(t, 10);
  await hangUp("/stream");
  await expect(400);
  await hangUp("/counting");
  await expect(403);
});

test("a caller who hangs up on pipelined requests pays for each", async (t) => {
  const { port, events, expect } = await serve(t, 10);
  const caller = connect(port, "127.0.0.1");
  caller.write("GET /stream HTTP/1.1\r\nHost: test\r\n\r\n".repeat(2));
  await until(() => events.listenerCount("finish") === 2);
  caller.destroy();
  await expect(800);
});

test("a handler that outlasts its caller keeps the hold, and reports", async (t) => {
  const { hangUp, events, spent, expect } = await serve(t);
  await hangUp("/stream");
  assert.deepEqual(await spent(), [0, 1]);
  events.emit("finish");
  await expect(7);
});

test("a failure is free, and so is a caller who was gone before the handler", async (t) => {
  const { get, events, account, expect } = await serve(t);
  assert.deepEqual([(await get("/missing")).status, (await get("/raising")).status], [404, 500]);
  const caller = new AbortController();
  events.once("arrived", () => caller.abort());
  await assert.rejects(get("/early", caller.signal));
  await until(async () => (await account()).used.requests === 3n);
  await expect(0);
});

test("a stream that ends in an outage is charged after it", async (t) => {
  const { th, get, events, expect } = await serve(t);
  const stream = await get("/stream");
  await inOutage(async () => {
    events.emit("finish");
    await stream.text();
    assert.equal((await get("/stream")).status, 503);
    await until(() => th.waiting > 0);
  });
  await expect(7);
});

test("a request can pass two middlewares, on a connection that is kept", async (t) => {
  const { th, acme, expect } = await setUp(t);
  const app = express();
  for (const cost of [1, 10]) {
    app.use(metered(th, () => ({ path: acme, cost: 100 })), (_, res, next) => {
      res.locals.call.used({ cost });
      next();
    });
  }
  const server = app.use((_, res) => void res.send("Once")).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  for (const total of [11, 22, 33]) {
    const reply = await fetch(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
    assert.equal(await reply.text(), "Once");
    await expect(total);
  }
});
