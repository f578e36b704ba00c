package resp

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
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

func TestATryThatIsHeldUpIsRefusedAlone(t *testing.T) {
	op := func(kind command.Kind, key string) command.Command {
		return command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil)
	}
	once := func(id string) command.Command {
		return append(command.AppendOnce(nil, []byte(id), 1000), op(command.KindDebit, "k")...)
	}
	eval := func(source string) command.Command {
		return new(script.Builder).Eval([]byte(source), [][]byte{[]byte("k")}, nil, false)
	}
	commands := map[rune]command.Command{
		'a': op(command.KindAdd, "k"), 'd': op(command.KindDebit, "k"), 'o': once("fresh"), 'H': once("held up"),
		'R': command.Op{Kind: command.KindReserve, Key: []byte("k"), N: 1, Hold: []byte("hold"), TTLMs: 1000}.Append(nil),
		's': eval("return redis.call('INCR', KEYS[1])"), 'S': eval("return redis.call('TH.ONCE', 'held up', 1000, 'INCR', KEYS[1])"),
	}
	// Capitals must be refused, though the backend refuses only H.
	for _, c := range []struct {
		old, fresh string
		trips      int
	}{
		{"ddHRd", "do", 3},
		{"dHd", "o", 3},
		{"daaH", "d", 3},
		{"dHHHH", "", 2},
		{"ssSs", "", 3},
		{"", "daaHod", 6}, // it is in doubt, which only the backend can tell
	} {
		p, trips := pipeline{sawError: func(command.Command, command.Reply) {}}, 0
		p.budget = &fixedBudget{&p, 100 * maxReplyBytes}
		for i, letter := range c.old + c.fresh {
			arrivedAt := sinceStart() + time.Hour // however slowly this runs
			if i < len(c.old) {
				arrivedAt = -6 * time.Second
			}
			p.add(commands[letter], false, dates{arrivedAt: arrivedAt, earliest: arrivedAt})
		}
		for pack, _ := p.takeReady(); len(pack) > 0; pack, _ = p.takeReady() {
			var replies submit.Pack
			for tag, cmd, rest, ok := pack.Next(); ok; tag, cmd, rest, ok = rest.Next() {
				var reply command.Reply
				parts := slices.Collect(command.Command(cmd).Parts())
				if command.Command(cmd).Kind() == command.KindMulti {
					reply = command.AppendArray(nil, len(parts))
				}
				for range parts {
					reply = command.AppendOK(reply)
				}
				if bytes.Contains(cmd, []byte("held up")) {
					reply = command.HeldUp
				}
				replies = replies.Append(tag, reply)
			}
			p.completeAll(replies)
			trips++
		}
		got := strings.Split(string(p.out), "\r\n")
		for i, letter := range c.old + c.fresh {
			if i >= len(got) || (got[i] == "+OK") == unicode.IsUpper(letter) {
				t.Fatalf("%s %s got %q", c.old, c.fresh, got)
			}
		}
		if trips != c.trips || p.depth() > 0 {
			t.Errorf("%s %s took %d round trips, want %d, and %d are unanswered", c.old, c.fresh, trips, c.trips, p.depth())
		}
	}
}
