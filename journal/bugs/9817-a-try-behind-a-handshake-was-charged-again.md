# A try that waited for a paused process's TLS handshake was charged again

**Found by** an independent check of the core, by a model that had not written the code. Its random load met four double charges.

**How it showed.** A repeat was sent on a new TLS connection to a process that was paused for longer than the id lived. It was charged again, over HTTPS and Redis's protocol, at edges and replicas.

**The cause.** The client cannot send before the handshake ends, so its command arrived after the pause, as new. A client that waits for the reply to `AUTH` or `HELLO` does the same without TLS.

**The mend** is [that for a full socket](9816-tries-behind-a-full-socket-were-charged-again.md). A connection that has carried under 4 KiB counts as holding more back. Closing a connection whose handshake has waited was simpler, but in a storm of handshakes it would have thrown each one away after paying for it.

**The test** is `TestWhatFollowsAStallIsAsOldAsWhatWaitedInIt`.
