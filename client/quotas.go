package client

import (
	"context"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Decision is the answer to a request for quota.
type Decision struct {
	// Granted is whether there was room. If not, nothing was charged.
	Granted bool
	// Remaining is what is left afterwards: a budget's balance, or the room in
	// a bucket or window.
	Remaining int64
	// RetryAfter is how long until a bucket or window could grant what it has
	// refused. It is negative if it never can, and otherwise 0.
	RetryAfter time.Duration
	// ResetAfter is how long until a bucket is full, or a window starts anew.
	ResetAfter time.Duration

	// Amount is what a Spend has taken or holds, and Shares has each source's part of that, in their order.
	// Its Remaining is what the sources could still give. Its ResetAfter is how long until an allowance renews, or negative.
	Amount int64
	Shares [MaxSources]int64
}

// Rate describes a token bucket. Its zero Burst means Limit.
type Rate struct {
	// Limit tokens arrive in each Period, evenly spread.
	Limit  int64
	Period time.Duration
	// Burst is the most tokens that the bucket holds.
	Burst int64
}

// Settlement is the answer to Settle.
type Settlement struct {
	// Found is false if the hold is unknown or has expired. Then nothing changed.
	Found   bool
	Balance int64
}

// Add adds n, of either sign, to a counter; a missing one counts as 0. It
// returns no total, so adds need no order among themselves, and stay fast
// however many fall on one key.
func (c commands) Add(ctx context.Context, key string, n int64) error {
	_, err := do(ctx, c, command.Op{Kind: command.KindAdd, Key: []byte(key), N: n}, decodeStatus)
	return err
}

// Debit subtracts n from a budget, if its balance is at least n.
func (c commands) Debit(ctx context.Context, key string, n int64) (Decision, error) {
	return do(ctx, c, Debit(key, n).op(), decodeDecision)
}

// Take takes n tokens from a bucket, which starts full. Taking 0 only looks.
func (c commands) Take(ctx context.Context, key string, n int64, rate Rate) (Decision, error) {
	return do(ctx, c, Take(key, n, rate).op(), decodeDecision)
}

// Window counts n against a limit that starts anew each period. Periods are
// aligned to the Unix epoch, so a day's window turns at midnight UTC. Counting
// 0 only looks.
func (c commands) Window(ctx context.Context, key string, n, limit int64, period time.Duration) (Decision, error) {
	return do(ctx, c, Window(key, n, limit, period).op(), decodeDecision)
}

// Slide counts n against a sliding window, which grants at most limit in any stretch of time as long
// as the period. A grant counts for one period, and for at most a sixteenth more. Counting 0 only looks.
func (c commands) Slide(ctx context.Context, key string, n, limit int64, period time.Duration) (Decision, error) {
	return do(ctx, c, Slide(key, n, limit, period).op(), decodeDecision)
}

// Reserve debits n and remembers it under the name hold, for work whose cost
// is known only afterwards. If the hold is not settled within ttl, n comes
// back. Repeating a hold that is open charges nothing more, and is granted unless
// it asks for more than is held. Give each hold a new name: for 30 seconds
// after one is settled, its name gets [ErrInvalid].
func (c commands) Reserve(ctx context.Context, key, hold string, n int64, ttl time.Duration) (Decision, error) {
	return do(ctx, c, Reserve(key, hold, n, ttl).op(), decodeDecision)
}

// Settle closes a hold and charges actual in place of what was reserved. Zero
// releases it all; more than was reserved may take the balance below 0.
func (c commands) Settle(ctx context.Context, key, hold string, actual int64) (Settlement, error) {
	d, err := do(ctx, c, command.Op{Kind: command.KindSettle, Key: []byte(key), Hold: []byte(hold), N: actual}, decodeDecision)
	return Settlement{Found: d.Granted, Balance: d.Remaining}, err
}
