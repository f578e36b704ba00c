package resp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

//lint:file-ignore ST1005 The texts are Redis's, full stops included.

var errLongTransaction = fmt.Errorf("ERR a transaction holds at most %d commands and %d bytes", command.MaxOps, command.MaxCommandBytes)

// transaction collects the commands between MULTI and EXEC, which then go to
// the backend as one.
type transaction struct {
	open bool
	// spoiled means that a command was refused, so that none may run.
	spoiled bool
	count   int
	parts   []byte
}

func (t *transaction) spoil() { t.spoiled = t.open }
func (t *transaction) end()   { *t = transaction{parts: t.parts[:0]} }

func (c *conn) multi([][]byte) error {
	if c.transaction.open {
		// Not returned as an error, because Redis lets the transaction go on.
		c.reply.failure("ERR MULTI calls can not be nested")
		return nil
	}
	c.transaction.open = true
	return c.ok()
}

func (c *conn) queueInTransaction(cmd command.Command) error {
	t := &c.transaction
	switch size := len(t.parts) + len(cmd); {
	case t.count == command.MaxOps || size > command.MaxCommandBytes:
		return errLongTransaction
	case size > smallFrameBytes && c.starved():
		return errNoMemory
	}
	t.parts = append(t.parts, cmd...)
	t.count++
	c.reply.status("QUEUED")
	return nil
}

func (c *conn) exec([][]byte) error {
	t := &c.transaction
	if !t.open {
		return errors.New("ERR EXEC without MULTI")
	}
	defer c.endTransaction()
	switch {
	case t.spoiled:
		return errors.New("EXECABORT Transaction discarded because of previous errors.")
	case c.watched.failed:
		c.reply.nullArray()
		return nil
	case len(c.watched.keys) > 0:
		t.parts, t.count = slices.Insert(t.parts, 0, c.builder().Guard(c.watched.keys, c.watched.versions)...), t.count+1
	case t.count == 0:
		c.reply.array(0)
		return nil
	}
	cmd := append(command.AppendGroup(c.translator.Out[:0], command.KindMulti, t.count), t.parts...)
	c.translator.Out = cmd
	if err := cmd.Validate(); err != nil {
		return fmt.Errorf("EXECABORT Transaction discarded because of: %w", err)
	}
	// The user's rights may have shrunk since the parts were queued.
	if err := c.allow(cmd); err != nil {
		return err
	}
	c.propose(cmd)
	return nil
}

func (c *conn) discard([][]byte) error {
	if !c.transaction.open {
		return errors.New("ERR DISCARD without MULTI")
	}
	c.endTransaction()
	return c.ok()
}

func (c *conn) endTransaction() {
	c.transaction.end()
	c.watched = watched{}
}
