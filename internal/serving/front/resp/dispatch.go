package resp

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// request is the command that a connection is running. The commands that are answered on the spot are functions of it.
// They and its methods need the connection's mu.
type request struct {
	*conn
	usage      *usage.Sheet // as of the last read
	translator syntax.Translator
	calls      script.Builder
	reply      output // if it is answered on the spot
	// mayNameOtherDatabase means that an argument is spelled like a key of another database.
	mayNameOtherDatabase bool
	// roams means that the command or its transaction has a script that roams.
	roams  bool
	dating dating
	// hasBegun means that a command which is answered aside has been found to be in time.
	hasBegun bool
	// fenceTook is how long its own fence took, which does not make it late.
	fenceTook time.Duration
	// missing has the scripts that no replica has given since the input was read. All of that input
	// was sent before they were asked, so a pipeline need not wait for a round trip at each call.
	missing []script.Hash
}

// run gives one command its place in the pipeline, with or without an answer.
func (r *request) run(args [][]byte) {
	r.pipe.resends.see(args, r.pipe.depth() > 0)
	r.hasBegun = false
	r.fenceTook = 0
	err := r.dispatch(args)
	r.roams = r.roams && r.transaction.open
	if err != nil {
		r.server.count.refused.Add(1)
		r.auditRefusal(err)
		r.transaction.spoil()
		r.reply.buf = r.reply.buf[:0]
		r.reply.failure(err.Error())
	}
	r.queueReply()
	if err != nil && r.user == nil {
		r.awaitStrangersTurn()
	}
}

func (r *request) queueReply() {
	if len(r.reply.buf) > 0 {
		r.pipe.addAnswered(r.reply.buf)
		r.pipe.seen = r.pipe.seen || len(r.reply.buf) > allowanceBytes
		r.reply.buf = shrunk(r.reply.buf)[:0]
	}
}

// endWith makes err the connection's last reply.
func (r *request) endWith(err error) {
	r.pipe.resends.see(nil, true)
	r.reply.failure(err.Error())
	r.queueReply()
	r.advance(finishing)
}

func (r *request) dispatch(args [][]byte) error {
	cmd := lookup(args[0])
	if isAccountListing(cmd, args) {
		cmd = accountListing
	}
	r.mayNameOtherDatabase = r.database == 0 && slices.ContainsFunc(args, isOfAnotherDatabase)
	switch {
	case cmd == nil && (syntax.Is(args[0], "POST") || syntax.Is(args[0], "HOST:")):
		// A web page can make a browser post commands to a port on loopback,
		// where no credentials are asked for. Stop before the body.
		r.advance(finishing)
		return errHTTP
	case !r.user.Valid() && (cmd == nil || cmd.flags&beforeAuth == 0):
		return auth.ErrNoCredential
	case cmd == nil:
		return errUnknownCommand(args)
	case !syntax.Accepts(cmd.arity, len(args)):
		return cmd.errArity()
	case cmd.answer == nil:
		return r.forward(cmd, args)
	case r.transaction.open && cmd.flags&inMulti == 0:
		return errNotInMulti
	case cmd.flags&quick == 0 && (cmd.name != "client" || surveysClients(args[1:])):
		return r.answerAside(cmd, args[1:])
	}
	return cmd.answer(r, args[1:])
}

// answerAside leaves the loop, which other clients are waiting for. One connection
// at a time may work there, or a few hundred would leave the loop no core. Users
// take turns, so one with a long queue delays only itself.
func (r *request) answerAside(cmd *commandSpec, args [][]byte) error {
	turns := r.server.answering
	if cmd.name == "client" {
		turns = r.server.surveying
	} else if cmd.name == "script" {
		turns = r.server.loading
	}
	err := r.aside(nil, turns, func() error { return cmd.answer(r, args) })
	if err == errNoTurn && cmd.name == "script" && isLoad(args) {
		// The turns are slow because the replicas are. A load can do without them, and some libraries never get over its failure.
		return r.aside(nil, r.server.answering, func() error { return loadScript(r, args[1], hearScript) })
	}
	return err
}

var (
	errNoTurn = errors.New("TRYAGAIN too many commands of this kind are waiting")
	errClosed = errors.New("ERR the connection is closed")
)

// aside does work off the loop, in one of the turns. The fence, if there is one, comes first, since it needs no turn.
func (r *request) aside(fence submit.Fence, turns *share.Turns, work func() error) (err error) {
	// Replies that came meanwhile would pile up unpaid for. And a pipeline that
	// writes and then lists must see what it would unpipelined.
	if !r.waitUntil(func() bool { return r.pipe.depth() == 0 }) {
		return errClosed
	}
	began := sinceStart()
	defer func() { r.admission.excuse(sinceStart() - began) }()
	r.unlocked(func() {
		r.socket.Aside(func() {
			ctx, cancel := context.WithTimeout(r.server.closed, timeouts.RESPBrowse)
			defer cancel()
			if fence != nil {
				if err = cannotRead(fence(ctx)); err != nil {
					return
				}
				r.fenceTook = sinceStart() - began
			}
			if !turns.Take(r.user.Name(), ctx.Done()) {
				err = errNoTurn
				return
			}
			defer turns.Release()
			runtime.Gosched() // or each would pass its thread straight to the next, ahead of the loop
			if r.socket.Closed() {
				return
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			err = work()
		})
	})
	return err
}

// ask is the only way to the backend for a request that has stepped aside. It takes the connection's deadline up to its first
// commands. Later ones, as of a flush, each get the user's, since to stop half way would help nobody.
func (r *request) ask(commands ...command.Command) (replies []command.Reply, err error) {
	user, terms := r.user, r.admission.terms(r.user, r.admission.arrivedAt)
	if r.hasBegun {
		terms = submit.Terms{User: terms.User, Timeout: user.Deadline(), Patient: terms.Patient}
	}
	r.hasBegun = true
	r.unlocked(func() {
		replies, err = ask.RunUnder(r.server.closed, terms, r.server.config.Backend, user, commands...)
	})
	return replies, err
}

// begin is for work of many steps, before the first of them. It refuses what is late, and otherwise lets it go on to its end.
func (r *request) begin() error {
	if !r.hasBegun && r.admission.isLate(r.user, r.fenceTook) {
		return ask.ErrLate
	}
	r.hasBegun = true
	return nil
}

// forward sends a command on its way to the backend.
func (r *request) forward(cmd *commandSpec, args [][]byte) error {
	r.admission.noteCommand(cmd, args, r.user, &r.server.pipes)
	if !r.transaction.open && r.admission.sheds() {
		r.admission.refused++
		r.pipe.addAnswered(replyOverloaded)
		r.countShed(cmd, args)
		return nil
	}
	if r.transaction.open && cmd.plain != nil && cmd.plain.StandsAlone {
		return errNotInMulti
	}
	encoded, err := r.encode(cmd, args)
	if err != nil {
		return err
	}
	if err := r.allow(encoded); err != nil {
		return err
	}
	if r.transaction.open {
		return queueInTransaction(r, encoded)
	}
	if !r.coverCommand(encoded) {
		return errNoMemory
	}
	r.auditCommand(encoded)
	r.propose(encoded)
	return nil
}

// allow comes before any command is proposed or queued.
func (r *request) allow(cmd command.Command) error {
	if r.mayNameOtherDatabase && leavesFirstDatabase(cmd) {
		return errOtherDatabase
	}
	return r.user.Allow(cmd)
}

var errOtherDatabase = errors.New(`ERR in database 0 a key may not start with "\xff\x00db", which marks those of the others`)

func isOfAnotherDatabase(key []byte) bool {
	database, _ := command.SplitKey(key)
	return database != 0
}

// leavesFirstDatabase tells keys from the other arguments, which may be any bytes.
func leavesFirstDatabase(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.Kind != command.KindForget && op.Kind != command.KindAccount && isOfAnotherDatabase(op.Key) {
			return true
		}
	}
	return false
}

func (r *request) encode(cmd *commandSpec, args [][]byte) (command.Command, error) {
	if cmd.plain == nil {
		return cmd.encode(r, args)
	}
	encoded, err := r.translator.Translate(cmd.plain, args[1:], r.calls.Prefix)
	if err == syntax.ErrString {
		return cmd.encode(r, args)
	}
	if inner, ok := err.(*syntax.NotInOnceError); ok && lookup(inner.Args[0]) == nil {
		return nil, errUnknownCommand(inner.Args)
	}
	return encoded, err
}

func (r *request) propose(cmd command.Command) {
	if r.markArrival(cmd); r.roams {
		r.pipe.expectRoamer(r.user, r.calls.Prefix)
	}
	if held := r.pipe.add(cmd, r.reply.resp3, dates{r.admission.arrivedAt, r.earliest(cmd), r.admission.deadline}); held {
		r.server.count.held.Add(1)
	}
}

func errUnknownCommand(args [][]byte) error {
	var first strings.Builder
	for _, arg := range args[1:] {
		if first.Len() < syntax.MaxQuotedBytes {
			fmt.Fprintf(&first, "'%s' ", arg[:min(len(arg), syntax.MaxQuotedBytes-first.Len())])
		}
	}
	if reason := syntax.WhyNot(args[0]); reason != "" {
		fmt.Fprintf(&first, "(%s)", reason)
	}
	return fmt.Errorf("ERR unknown command '%s', with args beginning with: %s", syntax.Clip(args[0]), first.String())
}
