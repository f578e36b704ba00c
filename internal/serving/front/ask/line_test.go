package ask

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// ledger is a backend that notes its packs, and answers only when the test does.
type ledger struct {
	submit.Backend
	submit.Source
	deliver func(submit.Pack)
	packs   []string
	tags    []uint64
}

func (l *ledger) Open(deliver func(submit.Pack)) submit.Source {
	l.deliver = deliver
	return l
}

func (l *ledger) Submit(commands submit.Pack, terms submit.Terms) {
	l.packs = append(l.packs, fmt.Sprint(commands.Count(), " of ", terms.User, " within ", terms.Timeout))
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		l.tags = append(l.tags, tag)
	}
}

func TestALineSharesPacksAndKeepsRequestsApart(t *testing.T) {
	users, backend, now := authtest.Users(t), new(ledger), time.Now()
	line := NewLine(backend, func() {})
	var finished []string
	ask := func(name string, timeout time.Duration, commands int) {
		user, _ := users.AuthenticateHeader(authtest.Bearer(name))
		debit := command.Op{Kind: command.KindDebit, Key: []byte("shop:k"), N: 1}.Append(nil)
		line.Ask(Caller{User: user, Arrived: now, Timeout: timeout}, slices.Repeat([]command.Command{debit}, commands), func(replies []command.Reply, err error) {
			finished = append(finished, fmt.Sprintf("%s %s %v", name, []byte(slices.Concat(replies...)), err != nil))
		})
	}
	ask("gateway", time.Second, 2)
	ask("reader", time.Second, 1)
	ask("gateway", time.Second, 1)
	ask("twin", time.Second, 1)
	ask("twin", time.Minute, 1)
	line.Flush()
	if want := []string{"3 of gateway within 1s", "1 of twin within 1s", "1 of twin within 1m0s"}; !slices.Equal(backend.packs, want) {
		t.Fatalf("the packs were %q", backend.packs)
	}

	var reused submit.Pack
	for i, tag := range slices.Backward(backend.tags) {
		reused = reused[:0].Append(tag, []byte{'a' + byte(i)})
		backend.deliver(reused)
		line.Collect()
	}
	if want := []string{"reader  true", "twin e false", "twin d false", "gateway c false", "gateway ab false"}; !slices.Equal(finished, want) {
		t.Errorf("they finished as %q", finished)
	}
}
