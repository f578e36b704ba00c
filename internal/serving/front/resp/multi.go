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

func answerMulti(r *request, _ [][]byte) error {
	if r.transaction.open {
		// Not returned as an error, because Redis lets the transaction go on.
		r.reply.failure("ERR MULTI calls can not be nested")
		return nil
	}
	r.transaction.open = true
	return r.ok()
}

func queueInTransaction(r *request, cmd command.Command) error {
	t := &r.transaction
	switch size := len(t.parts) + len(cmd); {
	case t.count == command.MaxOps || size > command.MaxCommandBytes:
		return errLongTransaction
	case size > smallFrameBytes && r.starved():
		return errNoMemory
	}
	t.parts = append(t.parts, cmd...)
	t.count++
	r.reply.status("QUEUED")
	return nil
}

func answerExec(r *request, _ [][]byte) error {
	t := &r.transaction
	if !t.open {
		return errors.New("ERR EXEC without MULTI")
	}
	defer endTransaction(r)
	switch {
	case t.spoiled:
		return errors.New("EXECABORT Transaction discarded because of previous errors.")
	case r.watched.failed:
		r.reply.nullArray()
		return nil
	case len(r.watched.keys) > 0:
		t.parts, t.count = slices.Insert(t.parts, 0, r.builder().Guard(r.watched.keys, r.watched.versions)...), t.count+1
	case t.count == 0:
		r.reply.array(0)
		return nil
	}
	cmd := append(command.AppendGroup(r.translator.Out[:0], command.KindMulti, t.count), t.parts...)
	r.translator.Out = cmd
	err := cmd.Validate()
	if err == nil {
		if confined := r.user.ConfinePlans(cmd); confined != nil {
			cmd, err = confined, confined.Validate()
		}
	}
	if err != nil {
		return fmt.Errorf("EXECABORT Transaction discarded because of: %w", err)
	}
	// The user's rights may have shrunk since the parts were queued.
	if err := r.allow(cmd); err != nil {
		return err
	}
	r.propose(cmd)
	return nil
}

func answerDiscard(r *request, _ [][]byte) error {
	if !r.transaction.open {
		return errors.New("ERR DISCARD without MULTI")
	}
	endTransaction(r)
	return r.ok()
}

func endTransaction(r *request) {
	r.transaction.end()
	r.watched = watched{}
}
