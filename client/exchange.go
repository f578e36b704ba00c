package client

import (
	"context"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// exchange is what one call needs, kept for the next. Each has its own source,
// so calls share no table of tags, and giving one up is closing its source.
type exchange struct {
	source   submit.Source
	command  command.Command
	pack     submit.Pack
	reply    command.Reply
	answered chan struct{}
}

// begin returns an exchange whose command lacks only the call itself.
func (c commands) begin() *exchange {
	x, _ := c.exchanges.Get().(*exchange)
	if x == nil {
		x = &exchange{answered: make(chan struct{}, 1)}
		x.source = c.uplink.Open(x.deliver)
	}
	x.command = x.command[:0]
	if c.once {
		x.command = command.AppendOnce(x.command, []byte(c.onceID), millis(c.onceTTL))
	}
	return x
}

func (x *exchange) deliver(replies submit.Pack) {
	_, reply, _, _ := replies.Next()
	x.reply = append(x.reply[:0], reply...)
	x.answered <- struct{}{}
}

// do runs one op, and decodes its reply unless that is an error.
func do[T any](ctx context.Context, c commands, op command.Op, decode func(command.Reply) (T, error)) (T, error) {
	x := c.begin()
	x.command = op.Append(x.command)
	return finish(ctx, c, x, decode)
}

func finish[T any](ctx context.Context, c commands, x *exchange, decode func(command.Reply) (T, error)) (T, error) {
	var none T
	if err := c.run(ctx, x); err != nil {
		return none, err // and x is not reused: its reply may be on the way
	}
	defer c.exchanges.Put(x)
	if x.reply.Code() == command.CodeClusterDown || x.reply.IsGroupDown() {
		if refusal := c.uplink.WrongCredential(); refusal != nil { // which is no outage, in which a gateway may admit everybody
			return none, dialError(refusal)
		}
	}
	if x.reply.Code() != 0 {
		return none, replyError(x.reply)
	}
	return decode(x.reply)
}

// run sends the exchange's command and waits for its reply.
func (c *connection) run(ctx context.Context, x *exchange) error {
	if c.closed.Load() {
		return &Error{Kind: ErrClosed}
	}
	if err := x.command.Validate(); err != nil {
		return &Error{Kind: ErrInvalid, cause: err}
	}
	if err := ctx.Err(); err != nil {
		return &Error{Kind: ErrUnavailable, cause: err}
	}
	var timeout time.Duration
	if deadline, ok := ctx.Deadline(); ok {
		timeout = max(time.Until(deadline), time.Microsecond)
	}
	x.pack = x.pack[:0].Append(0, x.command)
	x.source.Submit(x.pack, submit.Terms{Timeout: timeout})

	select {
	case <-x.answered:
		return nil
	case <-ctx.Done():
		x.source.Close()
		if x.command.IsRead() {
			return &Error{Kind: ErrUnavailable, cause: ctx.Err()}
		}
		return &Error{Kind: ErrUnknown, cause: ctx.Err()}
	}
}

// millis rounds up, so that a short positive time does not become none.
func millis(d time.Duration) int64 {
	if d <= 0 {
		return d.Milliseconds()
	}
	return (d - 1).Milliseconds() + 1
}
