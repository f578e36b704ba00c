# 363. What is left at the front ends

Two known issues were left here: a new visitor in a full store, and a flood. See [550](550-a-full-store-switched-envoys-limits-off.md) and
[551](551-a-call-that-was-shed-let-its-request-in.md).

Four limits that break no promise:

- **An edge has no `--max-memory`.** It now has [a ceiling](552-an-edges-memory-had-no-ceiling.md).
- **Handshakes from thousands of addresses delay logins.** Nothing tells them from honest ones before they end. Whoever
  is logged in keeps its place, and the promise about strangers has always named this exception.
- **A reader can take half of a user's connections,** if that user had them all. Each user is promised an equal
  part, and keeps it. Otherwise the first to fill a process would shut out the rest. `max_connections` holds a reader to less.
- **A gRPC or HTTP connection's place is its last user's.** Only a request with that user's secret moves it, never past
  `max_connections`, and the next request moves it back. Rights and gRPC's buffers go by each request.
