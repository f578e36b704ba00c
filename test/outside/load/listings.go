package load

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A firstPage is the start of a listing, which a process without a majority must not answer.
type firstPage struct {
	process    int
	sent, done time.Duration
	command    string
	answered   bool
}

// ListAt begins listings at some processes, again and again, until it is told to stop.
func (ld *Load) ListAt(ids []int) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	for _, id := range ids {
		ld.clients.Go(func() { ld.repeat(ctx, id, 50*time.Millisecond, ld.beginListing) })
	}
	return stop
}

func (ld *Load) beginListing(conn *talk.Conn) {
	command := Pick("DBSIZE", "SCAN 0 COUNT 1", "TH.LIST IDS none: 0 COUNT 1", "TH.LIST HOLDS none: 0 COUNT 1")
	page := firstPage{process: conn.Process, sent: ledger.Now(), command: command}
	page.answered = !talk.IsError(conn.Do(strings.Fields(command)...))
	page.done = ledger.Now()
	ld.Probes.mu.Lock()
	defer ld.Probes.mu.Unlock()
	ld.Probes.pages = append(ld.Probes.pages, page)
}

// listings are ways to make something, to list it, and to remove it.
var listings = []struct{ make, list, remove string }{
	{"SET $ 1 EX 3600", "SCAN CURSOR MATCH $ COUNT 10000", "DEL $"},
	{"TH.ONCE $ 3600000 TH.DEBIT $ 0", "TH.LIST IDS $ CURSOR COUNT 10000", "TH.FORGET $"},
	{"TH.ADD $ 1|TH.RESERVE $ h 1 3600000", "TH.LIST HOLDS $ CURSOR COUNT 10000", "TH.SETTLE $ h 0"},
}

// freshListing wants a listing to show what has just been made through another process, and not what has just been removed.
func freshListing(at attempt) {
	l := Pick(listings...)
	if _, clean := at.on(at.a, l.make); !clean {
		return
	}
	if shown, whole := at.list(l.list); whole {
		at.ledger.Of(7).Expect(shown, "%q, begun at process %d, misses what %q made for %s", l.list, at.b.Process, l.make, at.key)
	}
	if _, clean := at.on(at.a, l.remove); !clean {
		return
	}
	if shown, whole := at.list(l.list); whole {
		at.ledger.Of(7).Expect(!shown, "%q, begun at process %d, shows %s after %q", l.list, at.b.Process, at.key, l.remove)
	}
}

// list looks for the attempt's key in all pages. Half of the time, those after the first come from another process.
func (at attempt) list(command string) (shown, whole bool) {
	later := at.cluster.RESP(Pick(at.b.Process, Pick(cluster.Everybody...))).Within(at.b.Patience).Dial()
	defer later.Close()
	for conn, cursor := at.b, "0"; ; conn = later {
		replies, clean := at.on(conn, strings.Replace(command, "CURSOR", cursor, 1))
		if !clean {
			return false, false
		}
		words := strings.Fields(replies[0])
		shown = shown || slices.Contains(words, at.key)
		if cursor = words[1]; cursor == "0" {
			at.ledger.Count("whole listings", 1)
			return shown, true
		}
	}
}
