package resp

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// run gives one command its place in the pipeline, with or without an answer.
func (c *conn) run(args [][]byte) {
	c.pipe.resends.see(args, c.admission.last)
	err := c.dispatch(args)
	c.roams = c.roams && c.transaction.open
	if err != nil {
		c.server.count.refused.Add(1)
		c.auditRefusal(err)
		c.transaction.spoil()
		c.reply.buf = c.reply.buf[:0]
		c.reply.failure(err.Error())
	}
	if c.queueReply(); c.transaction.open {
		c.pipe.resends.queued()
	}
	if err != nil && c.user == nil {
		c.awaitStrangersTurn()
	}
}

func (c *conn) queueReply() {
	if len(c.reply.buf) > 0 {
		c.pipe.addAnswered(c.reply.buf)
		c.pipe.seen = c.pipe.seen || len(c.reply.buf) > allowanceBytes
		c.reply.buf = shrunk(c.reply.buf)[:0]
	}
}

// endWith makes err the connection's last reply.
func (c *conn) endWith(err error) {
	c.pipe.resends.see(nil, true)
	c.reply.failure(err.Error())
	c.queueReply()
	c.advance(finishing)
}

func (c *conn) dispatch(args [][]byte) error {
	cmd := lookup(args[0])
	c.mayNameOtherDatabase = c.database == 0 && slices.ContainsFunc(args, isOfAnotherDatabase)
	switch {
	case cmd == nil && (syntax.Is(args[0], "POST") || syntax.Is(args[0], "HOST:")):
		// A web page can make a browser post commands to a port on loopback,
		// where no credentials are asked for. Stop before the body.
		c.advance(finishing)
		return errHTTP
	case !c.user.Valid() && (cmd == nil || cmd.flags&beforeAuth == 0):
		return auth.ErrNoCredential
	case cmd == nil:
		return errUnknownCommand(args)
	case !syntax.Accepts(cmd.arity, len(args)):
		return cmd.errArity()
	case cmd.answer == nil:
		return c.forward(cmd, args)
	case c.transaction.open && cmd.flags&inMulti == 0:
		return errNotInMulti
	case cmd.flags&quick == 0 && (cmd.name != "client" || surveysClients(args[1:])):
		return c.answerAside(cmd, args[1:])
	}
	return cmd.answer(c, args[1:])
}

// answerAside leaves the loop, which other clients are waiting for. One connection
// at a time may work there, or a few hundred would leave the loop no core. Users
// take turns, so one with a long queue delays only itself.
func (c *conn) answerAside(cmd *commandSpec, args [][]byte) error {
	turns := c.server.answering
	if cmd.name == "client" {
		turns = c.server.surveying
	} else if cmd.name == "script" {
		turns = c.server.loading
	}
	return c.aside(nil, turns, func() error { return cmd.answer(c, args) })
}

// aside does work off the loop, in one of the turns. The fence, if there is one, comes first, since it needs no turn.
func (c *conn) aside(fence submit.Fence, turns *share.Turns, work func() error) (err error) {
	// Replies that came meanwhile would pile up unpaid for. And a pipeline that
	// writes and then lists must see what it would unpipelined.
	if !c.waitUntil(func() bool { return c.pipe.depth() == 0 }) {
		return errors.New("ERR the connection is closed")
	}
	c.unlocked(func() {
		c.socket.Aside(func() {
			ctx, cancel := context.WithTimeout(c.server.closed, timeouts.RESPBrowse)
			defer cancel()
			if fence != nil {
				if err = cannotRead(fence(ctx)); err != nil {
					return
				}
			}
			if !turns.Take(c.user.Name(), ctx.Done()) {
				err = errors.New("TRYAGAIN too many commands of this kind are waiting")
				return
			}
			defer turns.Release()
			runtime.Gosched() // or each would pass its thread straight to the next, ahead of the loop
			if c.socket.Closed() {
				return
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			err = work()
		})
	})
	return err
}

// forward sends a command on its way to the backend.
func (c *conn) forward(cmd *commandSpec, args [][]byte) error {
	if !c.transaction.open && c.shed() {
		c.countShed(args)
		return nil
	}
	encoded, err := c.encode(cmd, args)
	if err != nil {
		return err
	}
	if err := c.allow(encoded); err != nil {
		return err
	}
	if c.transaction.open {
		return c.queueInTransaction(encoded)
	}
	if !c.coverCommand(encoded) {
		return errNoMemory
	}
	c.propose(encoded)
	return nil
}

// allow comes before any command is proposed or queued.
func (c *conn) allow(cmd command.Command) error {
	if c.mayNameOtherDatabase && leavesFirstDatabase(cmd) {
		return errOtherDatabase
	}
	return c.user.Allow(cmd)
}

var errOtherDatabase = errors.New(`ERR in database 0 a key may not start with "\xff\x00db", which marks those of the others`)

func isOfAnotherDatabase(key []byte) bool {
	database, _ := command.SplitKey(key)
	return database != 0
}

// leavesFirstDatabase tells keys from the other arguments, which may be any bytes.
func leavesFirstDatabase(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.Kind != command.KindForget && isOfAnotherDatabase(op.Key) {
			return true
		}
	}
	return false
}

func (c *conn) encode(cmd *commandSpec, args [][]byte) (command.Command, error) {
	if cmd.plain == nil {
		return cmd.encode(c, args)
	}
	encoded, err := c.translator.Translate(cmd.plain, args[1:], c.calls.Prefix)
	if err == syntax.ErrString {
		return cmd.encode(c, args)
	}
	if inner, ok := err.(*syntax.NotInOnceError); ok && lookup(inner.Args[0]) == nil {
		return nil, errUnknownCommand(inner.Args)
	}
	return encoded, err
}

func (c *conn) propose(cmd command.Command) {
	if c.markArrival(cmd); c.roams {
		c.pipe.expectRoamer(c.user, c.calls.Prefix)
	}
	if held := c.pipe.add(cmd, c.usage.For(cmd), c.reply.resp3, c.admission.arrivedAt); held {
		c.server.count.held.Add(1)
	}
	if cmd.MayReserve() {
		c.pipe.dateReserve(c.earliest())
	}
}

func errUnknownCommand(args [][]byte) error {
	var first strings.Builder
	for _, arg := range args[1:] {
		if first.Len() < syntax.MaxQuotedBytes {
			fmt.Fprintf(&first, "'%s' ", arg[:min(len(arg), syntax.MaxQuotedBytes-first.Len())])
		}
	}
	return fmt.Errorf("ERR unknown command '%s', with args beginning with: %s", syntax.Clip(args[0]), first.String())
}
