# A redirect, or a stream that failed at once, cost a whole estimate

**Found by** an independent check that played a new user.

**How it showed.** Ten answers of 100 cost 21,000, since each came after Starlette's redirect or Express's answer to `OPTIONS`. Ten streams that failed before their first byte took an allowance of 20,000.

**Cause.** The middlewares waived only from status 400, and decided when the headers were sent.

**Mend.** With nothing reported, a redirect is free, and so is a stream that fails before its first byte. `OPTIONS` is free only if the answer lists methods, or a visitor could use a handler of all methods for nothing. A 304 is charged, since a handler has run and the caller can provoke it.

**Cost.** A handler that sells a redirect must report its cost.

**Tests.** In `packages.TestEveryClient`: "with nothing reported, only what is served is charged".
