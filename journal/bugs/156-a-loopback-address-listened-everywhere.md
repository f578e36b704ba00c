# A loopback address was listened for on every interface

**How it showed.** With `--peers [::1%lo]:7000` a replica needed no TLS, and took votes on port 7000 of every interface.

**Cause.** The check and the listener parsed the address differently. To the check it was loopback. The listener did not know zones, took it for a host name, and for a name it listens everywhere.

**Mend.** Both parse it alike. And the rule is now also applied to the address that has really been bound, on the peer port, `--listen`, `--http` and `--grpc`, before any connection is accepted. That covers a `localhost` that resolves to something else.

**Tests.** `peer.TestALoopbackAddressWithAZoneIsListenedAtAsItIs` and `replica.TestThePeerPortIsJudgedByTheAddressThatIsBound`.

**Cost.** None.

**The attack.** Somebody else gave 29 odd spellings of a host to each of the five flags that open a port, and read the kernel's list of sockets. Each was refused, or bound to loopback.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
