package client

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
)

// Call is one request whose cost is known only afterwards. It has an id of its own, and is charged at most once.
// It is for one goroutine at a time.
type Call struct {
	accounts Accounts
	path, id string
	state    callState
	// due is what End will charge: the holds that were granted, unless it has been told the real use.
	due     Amounts
	isExact bool
	// doubtedAt is when the first End was sent that may have run, or zero. It is on the wall
	// clock too, since the monotonic one stands still while a machine is suspended.
	doubtedAt time.Time
}

type callState uint8

const (
	callIdle callState = iota // nothing is held, and nothing is due
	callOwed
	callEnding
	callEnded
)

// idCharacters give 80 random bits. An id need only differ from the others of its path.
const idCharacters = 16

var (
	errCallEnding = errors.New("the call has been ended")
	errCallLost   = errors.New("an earlier try may have charged the call, and its receipt may be gone")
)

// Call prepares a call, and sends nothing. Follow it with [Call.Hold], and always with [Call.End].
func (a Accounts) Call(path string) *Call {
	return &Call{accounts: a, path: path, id: rand.Text()[:idCharacters]}
}

// ID is for logs, and for charging by hand what End could not.
func (c *Call) ID() string { return c.id }

// Hold opens the call with an estimate, or raises it to a higher one. A raise that is refused leaves the holds as they were.
// It is safe to repeat. The holds last at least the customer's "lease", by default a minute, from the last Hold that was granted.
//
// After an error the caller decides whether to serve the request. If it does, End charges only what it has [Call.Used], so it should
// report the estimate at once.
func (c *Call) Hold(ctx context.Context, estimate Amounts) (Admission, error) {
	if c.state >= callEnding {
		return Admission{}, &Error{Kind: ErrInvalid, cause: errCallEnding}
	}
	admission, err := c.accounts.Begin(ctx, c.path, c.id, estimate)
	if admission.Granted || errors.Is(err, ErrUnknown) {
		c.state = callOwed
	}
	if admission.Granted && !c.isExact {
		c.due = Amounts{max(c.due.Cost, estimate.Cost), max(c.due.Tokens, estimate.Tokens), max(c.due.Units, estimate.Units)}
	}
	return admission, err
}

// Used says what the call has used in all. Without it End charges the estimate, so that a caller who hangs up is not free.
func (c *Call) Used(amounts Amounts) {
	if c.state <= callOwed {
		c.due, c.isExact = amounts, true
	}
	if c.state == callIdle && amounts != (Amounts{}) {
		c.state = callOwed
	}
}

// End charges the call and releases its holds. It goes on although ctx has ended, and through an outage for up to 20 seconds.
// After an error it may be called again at any time, and never charges twice. For a call that was refused, it sends nothing.
func (c *Call) End(ctx context.Context) error {
	if c.state == callIdle || c.state == callEnded {
		c.state = callEnded
		return nil
	}
	c.state = callEnding
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeouts.EndCall)
	defer cancel()
	for pause := timeouts.FirstResendOfUsage; ; pause = min(2*pause, timeouts.LongestResendOfUsage) {
		err := c.tryToEnd(ctx)
		if err == nil {
			c.state = callEnded
			return nil
		}
		if mayPass(err) && sleep(ctx, pause) {
			continue
		}
		if !c.doubtedAt.IsZero() && !errors.Is(err, ErrUnknown) {
			return &Error{Kind: ErrUnknown, cause: errors.New(err.Error())}
		}
		return err
	}
}

// tryToEnd relies on a receipt only for as long as one surely lasts. Later it charges only a call that is still open.
func (c *Call) tryToEnd(ctx context.Context) error {
	now := time.Now()
	if !c.doubtedAt.IsZero() && max(now.Sub(c.doubtedAt), now.Round(0).Sub(c.doubtedAt)) > timeouts.EndCall {
		ending, err := c.accounts.EndIfOpen(ctx, c.path, c.id, c.due)
		if err == nil && ending == NotCharged {
			return &Error{Kind: ErrUnknown, cause: errCallLost}
		}
		return err
	}
	_, err := c.accounts.End(ctx, c.path, c.id, c.due)
	if errors.Is(err, ErrUnknown) && c.doubtedAt.IsZero() {
		c.doubtedAt = now
	}
	return err
}

// mayPass counts a wrong credential too, since a secret may be in mid rotation.
func mayPass(err error) bool {
	return errors.Is(err, ErrUnavailable) || upstream.IsWrongCredential(err) || errors.Is(err, ErrFull) || errors.Is(err, ErrUnknown) && !errors.Is(err, errCallLost)
}

// sleep reports false if the context has ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
