# 260. A proxy's client could speak to the gate

**How it showed.** Found by reading. Behind a proxy that sets `Authorization`, a client could add
`Tallyhouse-Authorization`, and tell from the answer whether it had guessed a secret. And it could send the
key's header twice: the gate charged the first, and the service may believe the last.

**The cause.** The gate preferred one header to the other, and read only a header's first value.

**The mend.** The gate tries both headers, and runs as whichever user has the right. So the proxy's credential
always works, and the client's changes nothing. A key's header that comes twice gets 400. Off the gate,
`Tallyhouse-Authorization` no longer decides whose connection it is.

**The test.** `web.TestAProxysClientCannotChangeWhoAsksTheGate`, `TestTheGateRefusesTwoValuesForItsKey`.

**The cost.** Up to four credentials are checked for one request.
