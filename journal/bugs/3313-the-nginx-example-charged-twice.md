# 3313. The nginx example charged twice when an edge died

**Found by** an independent check of the front ends.

**How it showed.** One of two edges was killed, and 24 requests were charged 34 times.

**The cause.** A subrequest is a `GET`, which nginx by default repeats at the next server, and the gate can take no id.

**The mend** is `proxy_next_upstream off` in the example. The guide now says that no proxy may ask twice.

An independent check of this mend found the same with Traefik, which has no such setting: Go's HTTP client repeats a `GET` when a connection that it has used before breaks.
So the gate closes the connection of a request with `X-Forwarded-Method`, which Traefik and Caddy send, unless its URL says `keep_alive=true`. An id would cost no connection, but Traefik makes none, and a visitor could choose it.

**The tests** are `examples.TestNginxDoesNotAskASecondEdgeWhatTheFirstMayHaveCharged` and `web.TestAProxyWrittenInGoDoesNotRepeatWhatADyingEdgeHasCharged`.

**The cost.** Those requests get 500. So does one that finds an edge down, after which nginx passes over that edge for ten seconds: its `error` does not tell a failed connect from a lost answer.
Traefik makes a connection for each request, with a handshake under TLS. That is not measured.
