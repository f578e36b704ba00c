# 4511. ioredis loses its WATCH

**Found by** an independent check of clients.

**How it showed.** On the guide's settings, ioredis sent `WATCH` and `GET`, and its edge restarted. Its `EXEC` then overwrote another client's debit.

**The cause.** It reconnects unseen, as [Lettuce](3906-lettuce-and-redisson-resend.md) does. No server can mend that: the new connection sends the same bytes as a transaction that never had a guard.

**The guide** now names `retryStrategy: null`. With that, the same case on real processes gives the client an error, and keeps the debit. No test in the repository covers it.
