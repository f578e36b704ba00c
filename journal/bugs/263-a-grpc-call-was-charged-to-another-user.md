# 263. A gRPC call was charged to another user

**How it showed.** Found by reading. One Envoy can carry two users' calls on one connection. Whenever a
credential was shown, all the connection's calls moved to that user's buffers, so one user's calls could use
up the other's.

**The cause.** The account was the connection's.

**The mend.** A call is charged to the user who made it, until its response is written. The connection's place
still counts as its last user's: it must be somebody's, and only a client that has a user's secret can make it
that user's.

**The test.** `envoy.TestACallIsChargedToItsOwnUser`.

**The cost.** A small allocation for each write. Not measured.
