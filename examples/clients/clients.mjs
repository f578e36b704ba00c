// ioredis and node-redis in each mode. README.md says what it answers.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster, createSentinel } from "redis";

const ca = readFileSync(process.env.SSL_CERT_FILE);
const ignore = () => {};
const script = "return redis.call('INCR', KEYS[1])";

function ioredis({ mode, careful, secret, timeout = 60 }, nodes) {
  const options = {
    commandTimeout: 1000 * timeout,
    ...(secret && { username: "limiter", password: secret, tls: { ca } }),
    ...(careful && mode !== "cluster" && { maxRetriesPerRequest: 0 }),
  };
  const toSentinels = secret && { sentinelUsername: "limiter", sentinelPassword: secret, sentinelTLS: { ca }, enableTLSForSentinelMode: true };
  const client = {
    single: () => new Redis({ ...nodes[0], ...options }),
    cluster: () => new Cluster(nodes, { redisOptions: options, ...(careful && { retryDelayOnFailover: 0 }) }),
    sentinel: () => new Redis({ name: "quotas", sentinels: nodes, ...options, ...toSentinels }),
  }[mode]().on("error", ignore);
  const check = (results) => results.forEach(([error]) => { if (error) throw error; });
  return {
    incr: (key) => client.incr(key),
    pipeline: (key) => client.pipeline().incr(key).incr(`${key}:2`).exec().then(check),
    transaction: (key) => client.multi().incr(key).incr(`${key}:2`).exec().then(check),
    script: async (key) => client.evalsha(await client.script("LOAD", script), 1, key),
    once: (key) => client.call("TH.ONCE", key, 600000, "INCR", key),
  };
}

async function nodeRedis({ mode, careful, secret, cache }, nodes) {
  const options = secret ? { username: "limiter", password: secret, socket: { tls: true, ca } } : {};
  const caching = cache && { RESP: 3, clientSideCache: {} };
  const client = {
    single: () => createClient({ ...options, socket: { ...options.socket, ...nodes[0] }, ...caching }),
    cluster: () => createCluster({ rootNodes: nodes.map((socket) => ({ socket })), defaults: options, ...caching }),
    sentinel: () => createSentinel({
      name: "quotas", sentinelRootNodes: nodes, nodeClientOptions: options, sentinelClientOptions: options, ...caching,
      passthroughClientErrorEvents: true, ...(careful && { maxCommandRediscovers: 0 }),
    }),
  }[mode]();
  await new Promise((resolve, reject) => client.on("error", reject).on("node-error", reject).connect().then(resolve, reject));
  const send = (key, args) => ({
    single: () => client.sendCommand(args),
    cluster: () => client.sendCommand(key, false, args),
    sentinel: () => client.sendCommand(false, args),
  })[mode]();
  return {
    incr: (key) => client.incr(key),
    pipeline: (key) => client.multi().incr(key).incr(`${key}:2`).execAsPipeline(),
    transaction: (key) => client.multi().incr(key).incr(`${key}:2`).exec(),
    script: async (key) => client.evalSha(await client.scriptLoad(script), { keys: [key] }),
    once: (key) => send(key, ["TH.ONCE", key, "600000", "INCR", key]),
  };
}

function connect(settings) {
  const nodes = settings.addrs.split(",").map((addr) => addr.split(":")).map(([host, port]) => ({ host, port: Number(port) }));
  return (settings.library === "ioredis" ? ioredis : nodeRedis)(settings, nodes);
}

const clients = {};
createServer(async (request, response) => {
  const url = new URL(request.url, "http://localhost");
  const [, action, key] = decodeURIComponent(url.pathname).split("/");
  try {
    const client = await (clients[url.search] ??= connect(Object.fromEntries(url.searchParams)));
    await client[action](key);
    response.end();
  } catch (error) {
    response.writeHead(500).end(String(error));
  }
}).listen(process.env.PORT, "127.0.0.1");
