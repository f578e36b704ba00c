package resp

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// faltering lists so many pages and runs so many commands, and then refuses.
type faltering struct {
	*submittest.Backend
	pages, commands int
}

func (b *faltering) List(ctx context.Context, l command.Listing) (uint64, [][]byte, error) {
	if b.pages--; b.pages < 0 {
		return 0, nil, errors.New("TRYAGAIN the replica is gone")
	}
	_, items, err := b.Backend.List(ctx, l)
	return 1, items, err
}

func (b *faltering) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			reply := command.AppendError(nil, command.CodeTryAgain, "overloaded")
			if b.commands--; b.commands >= 0 {
				reply = b.Do(cmd)
			}
			deliver(submit.Pack(nil).Append(tag, reply))
		}
	})
}

func TestAPurgeThatStopsHalfWayDoesNotSayThatItDidNotRun(t *testing.T) {
	for _, c := range []struct {
		pages, commands int
		want            string
	}{{0, 9, "-TRYAGAIN"}, {1, 9, "-UNKNOWN"}, {9, 1, "-UNKNOWN"}} {
		store := submittest.New(submittest.Options{})
		store.Do(command.Op{Kind: command.KindAdd, Key: []byte("budget"), N: 3}.Append(nil))
		for i := range 3 {
			store.Do(command.Op{Kind: command.KindReserve, Key: []byte("budget"), Hold: fmt.Append(nil, i), N: 1, TTLMs: 3_600_000}.Append(nil))
		}
		_, addr := start(t, Config{Backend: &faltering{store, c.pages, c.commands}})
		w := dial(t, addr)
		w.send("TH.PURGE HOLDS b 0")
		if got := w.reply(); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAPrefixFindsHoldsInEveryDatabase(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	w := dial(t, addr)
	for _, step := range [][2]string{
		{"SELECT 3", "OK"}, {"SET acme:budget 10", "OK"}, {"TH.RESERVE acme:budget h 5 600000", "5"}, {"SELECT 0", "OK"},
		{"TH.LIST HOLDS acme: 0 COUNT 1000", `[["acme:budget" "h" 5 `}, {"TH.PURGE HOLDS acme: 0", `["0" 1]`},
		{"SELECT 3", "OK"}, {"GET acme:budget", "10"},
	} {
		w.send(step[0])
		if got := w.reply(); !strings.Contains(got, step[1]) {
			t.Errorf("%s: got %q, want %q in it", step[0], got, step[1])
		}
	}
}

func TestAPrefixFindsEveryIdThatItsSpenderMayName(t *testing.T) {
	g := startGuarded(t, Config{})
	w := g.login("gateway")
	w.send("TH.ONCE \xff\x00db\x01a:hidden 60000 TH.DEBIT a:budget 1")
	w.expect("[1 99]")
	g.login("manager").play(`TH.PURGE IDS a: 0 → ["0" 1]`)
}
