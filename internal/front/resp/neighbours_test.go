package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/admit"
	"github.com/tallyhouse/tallyhouse/internal/submit"
	"github.com/tallyhouse/tallyhouse/internal/submit/submittest"
)

// stalled is a store that runs nothing until its stall has ended, and then refuses what is past its deadline.
type stalled struct {
	submit.Backend
	ended chan struct{}
}

func (stalled) OrdersWrites() bool { return false }

func (b stalled) Open(deliver func(submit.Pack)) submit.Source {
	return stalledSource{b.Backend.Open(deliver), b.ended, deliver}
}

type stalledSource struct {
	submit.Source
	ended   chan struct{}
	deliver func(submit.Pack)
}

func (s stalledSource) Submit(commands submit.Pack, terms submit.Terms) {
	commands, arrivedAt := slices.Clone(commands), sinceStart()-terms.Age
	go func() {
		if <-s.ended; sinceStart()-arrivedAt < admit.MayWait(terms.Timeout) {
			s.Source.Submit(commands, terms)
			return
		}
		for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
			s.deliver(submit.Pack{}.Append(tag, admit.Overloaded))
		}
	}()
}

// The early commands wait for each other, and the late ones are sent as one with them.
func TestACommandKeepsItsDeadlineBesideAnOlderOne(t *testing.T) {
	t.Parallel()
	const deadline = 3 * time.Second
	for name, c := range map[string]struct{ early, late, want string }{
		"writes":           {"INCRBY k 1, INCRBY k 2, INCRBY k 4", "INCRBY k 8, INCRBY k 16", `8 24 "24"`},
		"adds":             {"GET k, TH.ADD k 2, TH.ADD k 4", "TH.ADD k 8, TH.ADD k 300", `OK OK "308"`},
		"adds and a write": {"GET k, TH.ADD k 200", "TH.ADD k 4, INCRBY k 8", `OK 12 "12"`},
		"a last write":     {"GET k, TH.ADD k 2, TH.ADD k 4, INCRBY k 8", "INCRBY k 16", `16 "16"`},
		"reads":            {"TH.ADD k 1, GET k", "GET k, SET k 2", `nil OK "2"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backend := stalled{submittest.New(submittest.Options{}), make(chan struct{})}
			_, addr := start(t, Config{Backend: backend})
			w, early, late := dial(t, addr), strings.Split(c.early, ", "), strings.Split(c.late, ", ")
			w.play("TH.DEADLINE 3000 → OK")
			w.Write([]byte(strings.Join(early, "\r\n") + "\r\n"))
			time.Sleep(deadline + time.Second)
			w.Write([]byte(strings.Join(late, "\r\n") + "\r\n"))
			time.Sleep(100 * time.Millisecond)
			close(backend.ended)
			for _, cmd := range early {
				if got := w.reply(); !strings.HasPrefix(got, "-TRYAGAIN") {
					t.Errorf("%s got %s after its deadline", cmd, got)
				}
			}
			var got []string
			for range late {
				got = append(got, w.reply())
			}
			if w.send("GET k"); strings.Join(append(got, w.reply()), " ") != c.want {
				t.Errorf("%s got %q; with a GET behind them, want %s", c.late, got, c.want)
			}
		})
	}
}
