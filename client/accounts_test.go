package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func cost(n int64) client.Amounts { return client.Amounts{Cost: n} }

func TestAccounts(t *testing.T) {
	c := dial(t, serve(resp.Config{}))
	ctx, a := t.Context(), c.Accounts()
	want(t, "<nil>")(a.SetTier(ctx, "pro", client.Terms{"allowance": "100", "requests/day": "9", "calls": "1"}))
	want(t, "<nil>")(a.SetTier(ctx, "pro", client.Terms{"calls": client.Remove}))
	want(t, "map[allowance:100 requests/day:9] true <nil>")(a.GetTier(ctx, "pro"))
	want(t, "map[] false <nil>")(a.GetTier(ctx, "none"))
	want(t, "[pro] <nil>")(a.Tiers(ctx))
	want(t, "{false unknown 1 -1ms 0 {0 0 0s} false} <nil>")(a.Charge(ctx, "acme", cost(1)))
	wantError(t, client.ErrInvalid)(a.Set(ctx, "acme", client.Terms{"colour": "red"}))
	wantError(t, client.ErrInvalid)(a.ChargeOnce(ctx, "acme", "", cost(1)))
	wantError(t, client.ErrInvalid)(c.GetPlan(ctx, "@pro"))
	wantError(t, client.ErrInvalid)(a.Charge(ctx, "acme//", cost(1)))
	want(t, "<nil>")(a.Set(ctx, "acme", client.Terms{"tier": "pro"}))

	expires := time.UnixMilli(3_000_000_000_000).UTC()
	want(t, "true <nil>")(a.Grant(ctx, "acme", "paid", 50))
	want(t, "false <nil>")(a.Grant(ctx, "acme", "paid", 50))
	want(t, "true <nil>")(a.Promote(ctx, "acme", "welcome", 5, expires))
	for range 2 {
		got, err := a.ChargeOnce(ctx, "acme/k", "one", client.Amounts{Cost: 2, Tokens: 3, Units: 4})
		want(t, "true 153 9 <nil>")(got.Granted, got.Available, got.Requests.Size, err)
	}
	refused, err := a.Begin(ctx, "acme/k", "two", cost(999))
	want(t, "false money 1 <nil>")(refused.Granted, refused.Limit, refused.Level, err)
	acme, found, err := a.Get(ctx, "acme")
	want(t, "true pro true money 1 <nil>")(found, acme.Tier, acme.Customer.Promotions[0] == client.Promotion{Left: 5, Expires: expires}, acme.Customer.Refusals[0].Limit, acme.Customer.Refusals[0].Count, err)

	want(t, "0 <nil>")(a.EndIfOpen(ctx, "acme/k", "two", cost(110)))
	want(t, "2 <nil>")(a.End(ctx, "acme/k", "two", cost(110)))
	want(t, "true <nil>")(a.Refund(ctx, "acme", "sorry", 1))
	for path, err := range a.List(ctx, "", client.Spent(100)) {
		want(t, "acme <nil>")(path, err)
		want(t, "<nil>")(a.Set(ctx, path, client.Terms{"from": "60000"}))
	}
	acme, _, err = a.Get(ctx, "acme")
	totals := acme.Customer.Statements[0].Totals
	want(t, "{50 5 1 0 100 5 7 1 3 4} 112 44 44 {0 0 0 0 0 0 0 0 0 0} <nil>")(totals, totals.Cost(), totals.Balance(), acme.Customer.Balance, acme.Customer.Totals.Minus(totals), err)
	key, _, err := a.Get(ctx, "acme/k")
	want(t, "<nil> <nil>")(key.Customer, err)
	want(t, "true <nil>")(a.Delete(ctx, "acme/k"))
}

func withCustomer(t *testing.T, config resp.Config, options ...client.Option) client.Accounts {
	a := dial(t, serve(config), options...).Accounts()
	for a.Set(t.Context(), "acme", client.Terms{"overdraft": "100"}) != nil && t.Context().Err() == nil {
	}
	return a
}

func wantCharged(t *testing.T, a client.Accounts, costAndCalls string) {
	t.Helper()
	acme, _, err := a.Get(t.Context(), "acme")
	for err != nil {
		acme, _, err = a.Get(t.Context(), "acme")
	}
	want(t, costAndCalls)(acme.Customer.Totals.Cost(), acme.Calls)
}

func TestACallChargesWhatItUsedOrElseWhatItWasGranted(t *testing.T) {
	for charged, work := range map[string]func(context.Context, *client.Call){
		"7 0": func(ctx context.Context, c *client.Call) {
			c.Hold(ctx, cost(10))
			c.Used(cost(7))
			c.Hold(ctx, cost(20))
		},
		"30 0": func(ctx context.Context, c *client.Call) {
			c.Hold(ctx, cost(30))
			c.Hold(ctx, cost(101))
			c.Hold(ctx, cost(5))
		},
		"0 0": func(ctx context.Context, c *client.Call) { c.Hold(ctx, cost(101)) },
		"3 0": func(_ context.Context, c *client.Call) { c.Used(cost(3)) },
	} {
		a := withCustomer(t, resp.Config{})
		ctx, hangUp := context.WithCancel(t.Context())
		call := a.Call("acme/k")
		work(ctx, call)
		hangUp()
		want(t, "<nil> <nil>")(call.End(ctx), call.End(ctx))
		wantError(t, client.ErrInvalid)(call.Hold(t.Context(), cost(1)))
		wantCharged(t, a, charged)
	}
}

// deaf runs every TH.END, and answers none until it has seen two numbers, which takes a second try by its caller.
type deaf struct {
	*submittest.Backend
	first, ends *atomic.Uint64
}

func (d deaf) Open(deliver func(submit.Pack)) submit.Source {
	return deafSource{d.Backend.Open(deliver), d}
}

type deafSource struct {
	submit.Source
	deaf deaf
}

func (s deafSource) Submit(commands submit.Pack, terms submit.Terms) {
	s.Source.Submit(commands.Rewritten(func(_ uint64, cmd []byte) []byte {
		op, _ := command.Command(cmd).Op()
		if n, _, _ := command.Command(cmd).Numbering(); op.Kind == command.KindAccount && op.Verb() == command.VerbEnd {
			if s.deaf.first.CompareAndSwap(0, n.Number); s.deaf.first.Load() == n.Number {
				s.deaf.Do(cmd)
				return nil
			}
			s.deaf.ends.Add(1)
		}
		return cmd
	}), terms)
}

func TestAnEndWhoseReplyIsLostIsRepeatedAndChargedOnce(t *testing.T) {
	backend := deaf{submittest.New(submittest.Options{}), new(atomic.Uint64), new(atomic.Uint64)}
	a := withCustomer(t, resp.Config{Backend: backend}, client.WithTimeout(500*time.Millisecond))
	call := a.Call("acme")
	call.Used(cost(7))
	err := call.End(t.Context())
	want(t, "<nil> true")(err, backend.ends.Load() > 0)
	wantCharged(t, a, "7 0")
}

func TestAnEndThatOutlastsItsReceiptChargesOnlyAnOpenCall(t *testing.T) {
	ctx, a := t.Context(), withCustomer(t, resp.Config{})
	open, gone := a.Call("acme"), a.Call("acme")
	open.Hold(ctx, cost(7))
	gone.Used(cost(50))
	open.DoubtSince(time.Now().Add(-time.Minute))
	gone.DoubtSince(time.Now().Add(-time.Minute))
	want(t, "<nil>")(open.End(ctx))
	wantError(t, client.ErrUnknown)(gone.End(ctx))
	wantCharged(t, a, "7 0")
}
