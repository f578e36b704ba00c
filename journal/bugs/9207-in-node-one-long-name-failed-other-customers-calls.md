# In Node, one long name failed other customers' calls

**Found by** an independent check of the clients.

**How it showed.** One visitor's name of 270 KB got 30 to 40% of another customer's requests a 503, and a suspended customer served.

**Cause.** The edge closes a connection after so long a command, and all calls share one.

**Mend.** Both packages check a request's path and id, and the size of any command, before they send it. So no outage admits a path that could never be charged, either. A try that times out no longer closes a connection that still answers others.

**Cost.** The packages repeat the store's bounds on paths and ids.

**Tests.** In `packages.TestEveryClient`: "what is too long is neither sent nor admitted".
