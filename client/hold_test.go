package client_test

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

func TestAHoldIsRaisedAndClosedOnce(t *testing.T) {
	ctx, c := t.Context(), dial(t, serve(resp.Config{}))
	cost := func(n int64) []client.Check {
		return []client.Check{client.Debit("budget", n), client.Take("tokens", n, client.Rate{Limit: 1, Period: time.Hour, Burst: 500})}
	}
	hold := func(n int64) (bool, int64, error) {
		v, err := c.Hold(ctx, "call", time.Hour, cost(n)...)
		return v.Granted, v.Checks[0].Remaining, err
	}
	want(t, "<nil>")(c.Add(ctx, "budget", 100))
	want(t, "true 60 <nil>")(hold(40))
	want(t, "true 20 <nil>")(hold(80))
	want(t, "false 20 <nil>")(hold(101))
	for range 2 {
		r, err := c.CloseHold(ctx, "call", cost(30)...)
		want(t, "true 70 470 <nil>")(r.Found, r.Checks[0].Remaining, r.Checks[1].Remaining, err)
	}
	wantError(t, client.ErrInvalid)(c.Hold(ctx, "call", time.Hour, cost(1)...))
	wantError(t, client.ErrInvalid)(c.Hold(ctx, "other", time.Hour, client.Reserve("budget", "h", 1, time.Hour)))
	wantError(t, client.ErrInvalid)(c.CloseHoldAndKeep(ctx, "other", time.Second, cost(1)...))
	want(t, "70 true <nil>")(c.Get(ctx, "budget"))
}
