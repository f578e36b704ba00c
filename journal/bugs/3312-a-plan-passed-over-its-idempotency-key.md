# 3312. A change of a plan passed over its Idempotency-Key

**Found by** an independent check of the front ends.

**How it showed.** A job repeated `POST /v1/plan` under the same key, got 200, and undid a change that somebody had made since.

**The cause.** `TH.ONCE` cannot hold a plan, and the endpoint ran without it and said nothing.

**The mend.** `POST` and `DELETE /v1/plan` answer 400 to that header, as `hold` and `close` do. To honour it would take an id that spans groups.

**The test** is `web.TestNoPartOfARequestIsPassedOver`.

**The cost.** A program that sends the header with every request must leave it out here.
