// A token bucket for each API key, on node-redis: five requests an hour.
//
//   npm install && node node-redis.mjs
//   curl -i -H 'x-api-key: ann' localhost:8000
import { createServer } from "node:http";
import { createClient } from "redis";

const tallyhouse = await createClient({ url: process.env.TALLYHOUSE_URL ?? "redis://127.0.0.1:7379" })
  .on("error", console.error)
  .connect();

createServer(async (request, response) => {
  const key = `node:rate:${request.headers["x-api-key"]}`;
  try {
    const [granted, remaining, retryAfterMs] = await tallyhouse.sendCommand(["TH.TAKE", key, "1", "5", "3600000"]);
    if (granted) {
      response.writeHead(200, { "RateLimit-Remaining": remaining }).end("hello\n");
    } else {
      response.writeHead(429, { "Retry-After": Math.ceil(retryAfterMs / 1000) }).end("slow down\n");
    }
  } catch (error) {
    console.error(error);
    response.writeHead(503).end();
  }
}).listen(process.env.PORT ?? 8000, "127.0.0.1");
