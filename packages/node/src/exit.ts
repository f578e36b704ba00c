// Closes the clients of a process that is ending, so that their usage is charged or reported.

import { constants } from "node:os";

export const closeTimeoutMs = 10_000;

interface Closable {
  close(timeoutMs: number): Promise<void>;
  stop(): void;
}

const signals = ["SIGTERM", "SIGINT"] as const;
const watched = new Set<Closable>();

export function watch(client: Closable): void {
  if (watched.size === 0) {
    process.on("exit", onExit);
    signals.forEach(listenFor);
  }
  watched.add(client);
}

export function unwatch(client: Closable): void {
  watched.delete(client);
  if (watched.size > 0) return;
  process.off("exit", onExit);
  for (const signal of signals) process.off(signal, onSignal);
}

function listenFor(signal: NodeJS.Signals): void {
  if (!process.listeners(signal).includes(onSignal)) process.prependOnceListener(signal, onSignal);
}

/** Nothing can be sent any more. */
function onExit(): void {
  for (const client of watched) client.stop();
}

/** We act only where the signal would have killed the process at once. Whoever else listens ends the process in order. */
function onSignal(signal: NodeJS.Signals): void {
  if (process.listenerCount(signal) > 0) {
    // It may end the process by sending the signal again. Until it has run, we must not look as if we were in charge.
    process.nextTick(() => watched.size > 0 && listenFor(signal));
    return;
  }
  void Promise.all(Array.from(watched, (client) => client.close(closeTimeoutMs))).then(() => {
    process.kill(process.pid, signal);
    process.exit(128 + constants.signals[signal]); // the first process of a container does not die of that
  });
}
