package client

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Accounts meters customers whose limits and money the store knows, so a call says only who and how much.
// A path such as "acme/lab/key1" has one to four levels. The first is the customer, which pays.
type Accounts struct{ commands commands }

// Accounts returns the calls on accounts and tiers. They need format 10.
func (c *Client) Accounts() Accounts { return Accounts{c.commands} }

// Amounts has a number from 0 to 10^15 for each meter. Cost is money.
type Amounts struct{ Cost, Tokens, Units int64 }

// Admission is the answer to a request on an account.
type Admission struct {
	// Granted is whether there was room at every level. If not, nothing was charged or held.
	Granted bool
	// Limit says what refused: one such as "tokens/minute", "money", "suspended", or "unknown" for a customer
	// that has not been set. Level says where, and the customer's is 1.
	Limit string
	Level int
	// RetryAfter is how long to wait after a refusal. It is negative if waiting cannot help.
	RetryAfter time.Duration
	// Available is the money that the customer can still spend.
	Available int64
	// Requests is the limit on requests that has the least left, if the path HasRequests.
	Requests    Headroom
	HasRequests bool
}

// Headroom is the state of one limit.
type Headroom struct {
	Size, Remaining int64
	// ResetAfter is how long until all of it is back.
	ResetAfter time.Duration
}

// Ending says what [Accounts.End] has done.
type Ending int

// The endings.
const (
	NotCharged     Ending = iota // the id was charged before, or [Accounts.EndIfOpen] found no open call
	Charged                      // in place of the call's hold
	ChargedNotOpen               // although the call had lapsed, or had never begun
)

// Charge charges the amounts and one request, if all fit.
func (a Accounts) Charge(ctx context.Context, path string, amounts Amounts) (Admission, error) {
	return a.admit(ctx, request(account.OpCharge, path, "", amounts))
}

// ChargeOnce is Charge with an id. For the customer's "keep", by default 30 seconds, a repeat is granted and charges nothing.
func (a Accounts) ChargeOnce(ctx context.Context, path, id string, amounts Amounts) (Admission, error) {
	if id == "" {
		return Admission{}, &Error{Kind: ErrInvalid, cause: errors.New("the id is empty")}
	}
	return a.admit(ctx, request(account.OpCharge, path, id, amounts))
}

// Begin charges one request and holds the amounts, if all fit. On an open call it raises the holds to those amounts, so it is
// safe to repeat. [Accounts.Call] is simpler, unless another process is to end the call.
func (a Accounts) Begin(ctx context.Context, path, id string, amounts Amounts) (Admission, error) {
	return a.admit(ctx, request(account.OpBegin, path, id, amounts))
}

// End releases a call's holds and charges the amounts, past any limit. It is safe to repeat for the customer's "keep".
func (a Accounts) End(ctx context.Context, path, id string, amounts Amounts) (Ending, error) {
	return ask(ctx, a, request(account.OpEnd, path, id, amounts), decodeEnding)
}

// EndIfOpen is End, but does nothing unless the call is open. So it is safe to repeat at any time.
func (a Accounts) EndIfOpen(ctx context.Context, path, id string, amounts Amounts) (Ending, error) {
	c := request(account.OpEnd, path, id, amounts)
	c.IfOpen = true
	return ask(ctx, a, c, decodeEnding)
}

// Grant adds n, which may be negative, to a customer's balance. The id should be the payment's.
// For 35 days a repeat changes nothing and reports false, and one that differs gets [ErrInvalid].
func (a Accounts) Grant(ctx context.Context, customer, id string, n int64) (applied bool, err error) {
	return ask(ctx, a, payment(account.OpGrant, customer, id, n), decodeBool)
}

// Promote is Grant for money that is lost unless it is spent before it expires. That must be still to come. A customer may have eight such promotions.
func (a Accounts) Promote(ctx context.Context, customer, id string, n int64, expires time.Time) (applied bool, err error) {
	c := payment(account.OpGrant, customer, id, n)
	c.Promotion, c.Expires = true, expires.UnixMilli()
	return ask(ctx, a, c, decodeBool)
}

// Refund is Grant for giving back what the balance has paid. More than that gets [ErrInvalid].
func (a Accounts) Refund(ctx context.Context, customer, id string, n int64) (applied bool, err error) {
	return ask(ctx, a, payment(account.OpRefund, customer, id, n), decodeBool)
}

func request(op account.Op, path, id string, a Amounts) account.Command {
	return account.Command{
		Op: op, Path: []byte(path), ID: []byte(id),
		Amounts: account.Amounts{account.Cost: a.Cost, account.Tokens: a.Tokens, account.Units: a.Units},
	}
}

func payment(op account.Op, customer, id string, n int64) account.Command {
	return account.Command{Op: op, Path: []byte(customer), ID: []byte(id), N: n}
}

func (a Accounts) admit(ctx context.Context, c account.Command) (Admission, error) {
	c.Left = true
	return ask(ctx, a, c, decodeAdmission)
}

// ask runs one command, and decodes its reply unless that is an error.
func ask[T any](ctx context.Context, a Accounts, c account.Command, decode func(command.Reply) (T, error)) (none T, err error) {
	if err := c.Validate(); err != nil {
		return none, &Error{Kind: ErrInvalid, cause: err}
	}
	x := a.commands.begin()
	x.command = c.Append(x.command)
	return finish(ctx, a.commands, x, decode)
}

func decodeAdmission(reply command.Reply) (Admission, error) {
	v, ok := account.VerdictOf(reply)
	if !ok {
		return Admission{}, unexpected(reply)
	}
	return Admission{
		Granted: v.Granted, Limit: string(v.Limit), Level: int(v.Level), RetryAfter: duration(v.RetryAfterMs), Available: v.Available,
		Requests: Headroom{v.Size, v.Remaining, duration(v.ResetAfterMs)}, HasRequests: v.HasLeft,
	}, nil
}

func decodeEnding(reply command.Reply) (Ending, error) {
	n, err := decodeInt(reply)
	return Ending(n), err
}

func decodeBool(reply command.Reply) (bool, error) {
	n, err := decodeInt(reply)
	return n == 1, err
}
