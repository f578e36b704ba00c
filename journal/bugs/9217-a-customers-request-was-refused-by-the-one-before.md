# A customer's request was refused by the one before

**Found by** an independent check that played a new user.

**How it showed.** With `calls 1` and two gateways, half of 200 requests in turn got 429.

**Cause.** The middlewares ended a call after its last byte had gone.

**Mend.** If every held meter has been reported, they end it before that. Express keeps the last bytes in the socket's buffer meanwhile, since to delay `res.end` would make the response look unfinished to other middleware.

**Cost.** Such a response's last byte waits for a round trip to the store, and for a try's time in an outage. Its call cannot be extended afterwards. **Left open,** as K75: a handler that has not reported by then may still do so, and to end its call would charge the estimate. Express also cannot tell the last byte of a response that is written in parts with a `Content-Length`.

**Tests.** In `packages.TestEveryClient`: "a call has ended when its caller has the last byte".

**Undone** the same day, since it [charged too much](9234-a-lower-report-just-after-the-response-was-overcharged.md). K75 now covers every request.
