package client_test

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

func TestSpendingUnderAPlan(t *testing.T) {
	ctx, c := t.Context(), dial(t, serve(resp.Config{}))
	want(t, "<nil>")(c.SetPlan(ctx, "weekly", client.Plan{Every: client.Week, Alerts: []int{80}}))
	want(t, "{0 1 1 UTC 0s 0  [80]} true <nil>")(c.GetPlan(ctx, "weekly"))
	wantError(t, client.ErrInvalid)(c.SetPlan(ctx, "pro", client.Plan{Zone: "Nowhere"}))
	want(t, "<nil>")(c.SetPlan(ctx, "pro", client.Plan{Allowance: 100, Overdraft: 5, Every: client.Fixed, Length: 100 * 365 * 24 * time.Hour}))

	month, paid := client.Source{Key: "acme", Plan: "pro"}, client.Source{Key: "paid"}
	for range 2 {
		d, err := c.Once("id", time.Hour).Spend(ctx, 30, month, paid)
		want(t, "true 75 30 <nil>")(d.Granted, d.Remaining, d.Amount, err)
	}
	v, err := c.Hold(ctx, "call", time.Hour, client.SpendUpTo(999, month, paid), client.Debit("other", 0))
	want(t, "true [70 5] 2 <nil>")(v.Granted, v.Checks[0].Shares[:2], len(v.Checks), err)
	r, err := c.CloseHold(ctx, "call", client.Spend(72, month, paid), client.Debit("other", 0))
	want(t, "true 3 <nil>")(r.Found, r.Checks[0].Remaining, err)
	v, err = c.All(ctx, client.Spend(7, client.Source{Key: "beta", Plan: "pro"}, paid))
	want(t, "true <nil>")(v.Granted, err)

	var total int64
	for u, err := range c.Books(ctx, "", time.Time{}) {
		want(t, "false <nil>")(u.Closed, err)
		total += u.Used
	}
	top, err := c.TopSpenders(ctx, "", time.Time{}, 1)
	want(t, "109 acme 102 2 <nil>")(total, top[0].Key, top[0].Used, top[0].Others, err)
	own, err := c.BooksOf(ctx, "acme")
	want(t, "1 true <nil>")(len(own), own[0] == top[0], err)
	want(t, "[] <nil>")(c.BooksOf(ctx, "acm"))
	key, err := c.Inspect(ctx, "acme", client.Rate{})
	want(t, "books true <nil>")(key.Kind, key.Periods[0] == top[0], err)
	want(t, "true <nil>")(c.DeletePlan(ctx, "pro"))
	wantError(t, client.ErrInvalid)(c.SpendUpTo(ctx, 1, month))
}
