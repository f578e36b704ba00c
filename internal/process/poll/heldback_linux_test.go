package poll

import (
	"io"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

const stall = timeouts.ReaderStalled + 200*time.Millisecond

// readDated returns the earliest date of the last of so many bytes.
func readDated(t *testing.T, server *Watched, bytes int) time.Time {
	t.Helper()
	if _, err := io.CopyN(io.Discard, server, int64(bytes)); err != nil {
		t.Fatal(err)
	}
	return server.Arrival().Earliest
}

// datedPair has carried so many bytes, and waits for the kernel, which takes a moment to begin its dates.
func datedPair(t *testing.T, bytes int) (client io.Writer, server *Watched) {
	client, server = watchedPair(t)
	client.Write(make([]byte, bytes))
	readDated(t, server, bytes)
	for deadline := time.Now().Add(20 * time.Second); server.socket.ageAt(time.Now()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no packet is ever dated")
		}
		client.Write([]byte("?"))
		readDated(t, server, 1)
	}
	return client, server
}

func TestWhatFollowsAStallIsAsOldAsWhatWaitedInIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, waiting int
		mayBeHeldBack   bool
	}{
		"behind a full socket": {openingBytes, 2 * leastFullBytes, true},
		"behind a handshake":   {1, 300, true},
		"after one command":    {openingBytes, 300, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server := datedPair(t, c.before)
			client.Write(make([]byte, c.waiting))
			time.Sleep(stall)
			woke := time.Now()
			readDated(t, server, c.waiting)
			client.Write([]byte("x"))
			earliest := readDated(t, server, 1)
			if time.Since(woke) >= timeouts.ReaderStalled {
				t.Skip("this machine has stalled too")
			}
			if isOld := earliest.Before(woke.Add(-timeouts.ReaderStalled)); isOld != c.mayBeHeldBack {
				t.Errorf("it can have been sent from %v after the stall's end on", earliest.Sub(woke))
			}

			time.Sleep(stall)
			client.Write([]byte("x"))
			if earliest := readDated(t, server, 1); earliest.Before(woke) {
				t.Errorf("much later, input is still dated %v before the stall's end", woke.Sub(earliest))
			}
		})
	}
}
