package resp

import "runtime"

// A storm of pipelines can keep every thread reading. Go then looks at its
// sockets only every 10 ms, and a goroutine that it finds there queues behind
// all the readers. The backend, whose every round trip takes several such steps,
// would stand still just when it is needed most. So bulk reads take turns, and
// there is one turn fewer than there are threads.

func newTurns() chan struct{} { return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)) }

// takeTurn is for the reader, without mu.
func (c *conn) takeTurn() {
	c.server.turns <- struct{}{}
	c.hasTurn = true
}

// endTurn must precede anything that the reader waits for.
func (c *conn) endTurn() {
	if c.hasTurn {
		c.hasTurn = false
		<-c.server.turns
	}
}
