# On a server that shares ASGI's state, a customer paid for another

**Found by** an independent check that played a new user.

**How it showed.** On Hypercorn 0.17, a customer who had used 10 paid another's 1,900.

**Cause.** That server gives one state to all requests of a connection, and the middleware wrote its call into it.

**Mend.** Each request gets a copy of the state. The scope itself is not copied, so outer middleware still sees the route.

**Cost.** An outer middleware that has kept the old state does not see what handlers add.

**Tests.** In Python's `test_process.py`: `test_requests_that_share_a_state_each_pay_their_own`.
