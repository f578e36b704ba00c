// Middleware for Express. It needs only Node's own types.

import type { IncomingMessage, ServerResponse } from "node:http";
import type { Socket } from "node:net";

import type { Call } from "./call.js";
import type { Tallyhouse } from "./client.js";
import type { OnOutage } from "./settings.js";
import { type Amounts, Refused, Unavailable } from "./values.js";

export type Estimate = Amounts & { path: string; onOutage?: OnOutage };

type Response = ServerResponse & { locals: Record<string, unknown> };

/**
 * Makes each request a call, which handlers find in res.locals.call. estimate returns undefined for a request that is free.
 *
 * The call ends with the response. If the caller hangs up, the handler has graceMs to report.
 */
export function metered<Request extends IncomingMessage>(
  th: Tallyhouse,
  estimate: (req: Request) => Estimate | undefined | Promise<Estimate | undefined>,
  { graceMs = 5000 }: { graceMs?: number } = {},
): (req: Request, res: Response, next: (error?: unknown) => void) => void {
  const admit = async (req: Request, res: Response): Promise<boolean> => {
    const wanted = await estimate(req);
    if (wanted === undefined) return true;
    const { path, onOutage, ...amounts } = wanted;
    const call = await th.begin(path, amounts, { onOutage });
    if (res.closed || res.writableEnded || req.socket.destroyed) {
      call.waive(); // no handler will run
      await call.end();
      return false;
    }
    res.locals.call = call;
    endWithResponse(call, res, graceMs);
    setHeaders(res, call.grant.headers());
    return true;
  };
  return (req, res, next) => {
    admit(req, res).then(
      (isAdmitted) => isAdmitted && next(),
      (error: unknown) => {
        if (error instanceof Refused) turnAway(res, 429, error.headers(), { error: "refused", limit: error.limit, level: error.level });
        else if (error instanceof Unavailable) turnAway(res, 503, { "Retry-After": "1" }, { error: "unavailable" });
        else next(error || new Error("the estimate failed")); // Express would take a falsy one for success
      },
    );
  };
}

/** A response that waits behind a pipelined one has no socket yet, and is never told that its caller has hung up. */
function whenClosed(res: Response, then: () => void): void {
  const closed = () => {
    res.off("close", closed);
    socket?.off("close", closed);
    then();
  };
  const socket = res.socket ? undefined : res.req.socket.setMaxListeners(0).once("close", closed);
  res.once("close", closed);
}

/** With no usage reported, a call is free unless it has served something, or its caller hung up first. */
function endWithResponse(call: Call, res: Response, graceMs: number): void {
  const { socket } = res.req;
  let hasBody = false;
  let isClosed = false;
  beforeWrite(res, (chunk) => {
    hasBody ||= (chunk as { length?: number } | undefined)?.length !== 0;
  });
  call.isUnserved = () => !isClosed && (res.writableEnded ? servesNothing(res) : !hasBody);
  whenClosed(res, () => {
    isClosed = true;
    const isFree = res.writableEnded ? servesNothing(res) : !hasBody && isCutByUs(res, socket);
    if (isFree && !call.hasReported) call.waive();
    if (res.writableEnded || isFree) setImmediate(() => void call.end()); // a handler may report just after it has ended the response
    else endAfterGrace(call, res, graceMs);
  });
}

/** Otherwise its caller has hung up. HTTP/2 does not tell. */
function isCutByUs(res: Response, socket: Socket): boolean {
  return res.req.httpVersionMajor === 1 && !socket.readableEnded && (!socket.errored || socket.errored === res.errored);
}

function servesNothing(res: Response): boolean {
  const listsMethods = res.hasHeader("allow") || res.hasHeader("access-control-allow-methods");
  // A handler has run for a 304.
  return (res.statusCode >= 300 && res.statusCode !== 304) || (res.req.method === "OPTIONS" && listsMethods);
}

/** No event says that a handler has ended a response whose caller is gone. */
function endAfterGrace(call: Call, res: Response, graceMs: number): void {
  const deadline = performance.now() + graceMs;
  const watch = setInterval(() => {
    if (!(res.writableEnded && call.hasReportedAll) && performance.now() < deadline) return;
    clearInterval(watch);
    void call.end();
  }, 50).unref();
}

function beforeWrite(res: Response, first: (chunk: unknown) => void): void {
  const then = res.write as (...args: unknown[]) => never;
  res.write = (...args: unknown[]) => {
    first(args[0]);
    return then.apply(res, args);
  };
}

function setHeaders(res: Response, headers: Record<string, string>): void {
  if (res.headersSent) return;
  for (const [name, value] of Object.entries(headers)) res.setHeader(name, value);
}

function turnAway(res: Response, status: number, headers: Record<string, string>, body: object): void {
  res.statusCode = status;
  setHeaders(res, { ...headers, "Content-Type": "application/json" });
  if (!res.writableEnded) res.end(JSON.stringify(body));
}
