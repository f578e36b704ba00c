// Package client is the Go client for Tallyhouse, a replicated store of
// budgets, rate limits and reservations.
//
//	c, err := client.Dial(ctx, []string{"th0:7379", "th1:7379", "th2:7379", "th3:7379", "th4:7379"})
//	...
//	decision, err := c.Debit(ctx, "budget:acme", 25)
//	if err == nil && decision.Granted { ... }
//
// Every call is linearizable and, once answered, durable on a majority of the
// replicas. Running out of quota is not an error: it is a [Decision] that is
// not Granted, and charges nothing.
//
// # One client, many goroutines
//
// Make one [Client] and share it. A lone call is sent at once, and calls made
// at the same time share packets. Calls that overlap may take effect in either
// order.
//
// # Failover
//
// The client keeps a connection to every address, which may be replicas or
// edges. When one dies or stalls, its calls move to another within
// milliseconds. Each write carries a number, and the cluster runs a number only
// once, so no failover can charge twice. Do not wrap calls in retries of your
// own for that purpose.
//
// # Errors
//
// An error from a write says whether the write ran. If it matches [ErrUnknown]
// it may have, at most once, or may yet. After any other error it certainly
// did not. To repeat a call safely after ErrUnknown, or after a crash of your
// own, give it an id with [Client.Once].
package client
