package rpc

import (
	"testing"
	"time"
)

func TestManyConnectionsCannotEachHaveTheirAllowance(t *testing.T) {
	const clients = 2 * ReserveBytes / allowedBytes
	f := start(t, 0)
	for range clients {
		c := f.dial(t)
		go func() {
			for call := range uint32(allowedBytes / CallBytes) {
				c.begin(2*call+1, "/echo")
			}
			c.WritePing(false, [8]byte{})
		}()
		for got := c.next(); got != "ping"; got = c.next() {
			if got != "ResourceExhausted" && got != "reset NO_ERROR" {
				t.Fatalf("got %s", got)
			}
		}
	}
	if taken := f.Buffers.Taken(); taken > ReserveBytes+clients*(ownBytes+growth*leastOutputBytes) {
		t.Errorf("they hold %d bytes", taken)
	}
	f.each((*Conn).hangUp)
	f.stop()
	if <-f.stopped; f.reserve.Taken() != 0 {
		t.Errorf("%d bytes of the reserve are still taken", f.reserve.Taken())
	}
}

func TestAClientWithoutRoomCannotPileUpAnswers(t *testing.T) {
	f := start(t, 0)
	c := f.dial(t)
	for err := error(nil); err == nil; err = c.WritePing(false, [8]byte{}) {
		c.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	}
	if taken := f.Buffers.Taken(); taken > 2*growth*leastOutputBytes {
		t.Errorf("it holds %d bytes", taken)
	}
}
