// Prints the microseconds of a call, which is a begin and an end, through this package and through node-redis alone.

import { randomUUID } from "node:crypto";

import { createClient } from "redis";
import { Tallyhouse } from "tallyhouse";

import { url } from "./harness.js";

const [warmUps, calls] = [1000, 2000];
const [acme, th, bare] = [randomUUID(), new Tallyhouse(url), await createClient({ url }).connect()];
await th.setAccount(acme);

const ways = Object.entries({
  bare: async () => {
    const id = randomUUID();
    for (const step of ["TH.BEGIN", "TH.END"]) await bare.sendCommand([step, acme, id, "tokens", "10"]);
  },
  package: () => th.call(acme, { tokens: 10 }, () => {}),
}).map(([name, call]) => ({ name, call, waits: [] as number[], processor: 0 }));

for (let i = -warmUps; i < calls; i++) {
  for (const way of ways) {
    const [began, beganCpu] = [performance.now(), process.cpuUsage()];
    await way.call();
    if (i < 0) continue;
    const { user, system } = process.cpuUsage(beganCpu);
    way.waits.push(performance.now() - began);
    way.processor += user + system;
  }
}
for (const { name, waits, processor } of ways) {
  console.log(`${name}-median-µs ${Math.round(waits.toSorted((a, b) => a - b)[calls / 2]! * 1000)}`);
  console.log(`${name}-cpu-µs ${Math.round(processor / calls)}`);
}
await th.close();
bare.destroy();
