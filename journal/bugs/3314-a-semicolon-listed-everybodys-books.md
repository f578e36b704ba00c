# 3314. A semicolon in a prefix listed everybody's books

**Found by** an independent check of the front ends.

**How it showed.** `GET /v1/books?prefix=acme;eu:`, or `?prefx=acme:`, answered 200 with the rows of every customer.

**The cause.** `URL.Query` drops a pair that it cannot parse, and only `/v1/events` looked for unknown names.

**The mend.** Each endpoint lists its parameters, and one check comes before them all. It answers 400 to a query that is malformed, to a name that is unknown or repeated, to a query beside a body, to a body beside a query, and to a repeated deadline or `Idempotency-TTL-Ms`. The gate refuses a repeated parameter too.

**The tests** are `web.TestNoPartOfARequestIsPassedOver` and `TestEveryParameterThatIsDescribedIsTaken`.

**The cost.** A program that adds parameters of its own, such as one to get past a cache, must leave them out. A query is parsed once more, which is not measured.
