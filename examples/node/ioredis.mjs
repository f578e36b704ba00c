// A rate limit and a prepaid budget, charged together or not at all, on ioredis.
//
//   npm install && node ioredis.mjs
//   redis-cli -p 7379 TH.ADD node:credit:ann 100
//   curl -i -H 'x-api-key: ann' localhost:8000
import { randomUUID } from "node:crypto";
import { createServer } from "node:http";
import Redis from "ioredis";

const tallyhouse = new Redis(process.env.TALLYHOUSE_URL ?? "redis://127.0.0.1:7379");
const price = 10;

createServer(async (request, response) => {
  const customer = request.headers["x-api-key"];
  try {
    // After a reconnect, ioredis resends what was unanswered. Under TH.ONCE
    // the second copy gets the first one's reply, and charges nothing.
    const [granted, [withinRate], [, balance]] = await tallyhouse.call(
      "TH.ONCE", `node:request:${randomUUID()}`, 60_000,
      "TH.ALL",
      "TAKE", `node:rate:${customer}`, 1, 5, 3_600_000,
      "DEBIT", `node:credit:${customer}`, price,
    );
    response.writeHead(granted ? 200 : withinRate ? 402 : 429).end(`balance ${balance}\n`);
  } catch (error) {
    console.error(error);
    response.writeHead(503).end();
  }
}).listen(process.env.PORT ?? 8000, "127.0.0.1");
