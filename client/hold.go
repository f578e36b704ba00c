package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// ReceiptLife is how long [Client.CloseHold] is safe to repeat.
const ReceiptLife = command.ReceiptLifeMs * time.Millisecond

// Receipt is the answer to CloseHold.
type Receipt struct {
	// Found is false if the hold had lapsed or was unknown. The amounts were charged all the same.
	Found bool
	// Checks shows each key afterwards, in the order given.
	Checks []Decision
}

// Hold sees that the amounts of 1 to 64 checks, or 16 with a [Slide], are held under a name, for at least ttl from now.
// The checks are [Debit], [Spend], [Take], [Window] and [Slide], each on a different key. It charges only what is
// not held yet, on all keys or none. So the same call opens, repeats, raises and extends a
// hold, and a raise that is refused leaves it as it was.
//
// If the hold is not closed in time, its budgets come back, and its buckets and windows stay charged.
// Give each hold a new name. A user that is limited to a prefix of keys must begin the name with that prefix.
func (c *Client) Hold(ctx context.Context, name string, ttl time.Duration, checks ...Check) (Verdict, error) {
	return c.joint(ctx, command.Joint{Kind: command.KindHold, Name: []byte(name), LifeMs: millis(ttl)}, checks)
}

// CloseHold charges the real amounts in place of those that Hold took, on the same keys and at one
// moment. It gives back what was not used, may overdraw, and charges even if the hold has lapsed.
//
// A repeat within [ReceiptLife] gets the first answer. A later one is charged again.
func (c *Client) CloseHold(ctx context.Context, name string, checks ...Check) (Receipt, error) {
	return c.CloseHoldAndKeep(ctx, name, ReceiptLife, checks...)
}

// CloseHoldAndKeep is CloseHold for a caller that may go on repeating it for longer. keep is at least [ReceiptLife].
func (c *Client) CloseHoldAndKeep(ctx context.Context, name string, keep time.Duration, checks ...Check) (Receipt, error) {
	if err := command.CheckReceiptLife("keep", millis(keep)); err != nil {
		return Receipt{}, &Error{Kind: ErrInvalid, cause: err}
	}
	v, err := c.joint(ctx, command.Joint{Kind: command.KindClose, Name: []byte(name), LifeMs: millis(keep)}, checks)
	return Receipt{Found: v.Granted, Checks: v.Checks}, err
}

func (c *Client) joint(ctx context.Context, j command.Joint, checks []Check) (Verdict, error) {
	for i, check := range checks {
		if !check.kind.FitsInJoint() {
			return Verdict{}, &Error{Kind: ErrInvalid, cause: fmt.Errorf("check %d must be a Debit, a Spend, a Take, a Window or a Slide", i+1)}
		}
	}
	x := c.begin()
	x.command = j.AppendHead(x.command, countOps(checks))
	for _, check := range checks {
		for op := range check.ops {
			x.command = j.AppendCheck(x.command, op)
		}
	}
	return finish(ctx, c.commands, x, decodeVerdict)
}
