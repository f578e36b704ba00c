package resp

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// answerPlan is TH.PLAN.
func answerPlan(r *request, args [][]byte) error {
	return r.answerInOrder(func() (command.Command, error) {
		op, err := readPlanOp(args)
		if err != nil {
			return nil, err
		}
		cmd := op.Append(nil)
		if err := cmp.Or(command.CheckPlanName(op.Key), cmd.Validate()); err != nil {
			return nil, fmt.Errorf("ERR %w", err)
		}
		return cmd, nil
	})
}

// answerInOrder runs a command on a plan or a tier. A connection's order goes by keys, and those are
// none. So this waits for the commands before it, and those behind it wait for its reply.
func (r *request) answerInOrder(encode func() (command.Command, error)) error {
	return r.aside(nil, r.server.planning, func() error {
		cmd, err := encode()
		if err != nil {
			return err
		}
		if err := r.user.Allow(cmd); err != nil {
			return err
		}
		r.auditCommand(cmd)
		replies, err := r.ask(cmd)
		if err == nil {
			r.reply.buf = appendReply(r.reply.buf, replies[0], r.reply.resp3)
		}
		return err
	})
}

func readPlanOp(args [][]byte) (op command.Op, err error) {
	t := syntax.Reader{Args: args}
	switch {
	case t.Word("GET"):
		op = command.GetPlan(t.Bytes())
	case t.Word("DEL"):
		op = command.DeletePlan(t.Bytes())
	case t.Word("SET"):
		name, p := t.Bytes(), new(command.Plan)
		for len(t.Args) > 0 {
			if err := readPlanOption(&t, p); err != nil {
				t.Fail(fmt.Errorf("ERR %w", err))
			}
		}
		op = command.SetPlan(name, p)
	default:
		return op, fmt.Errorf("ERR expected SET, GET or DEL, not '%s'", syntax.Clip(args[0]))
	}
	if len(t.Args) > 0 {
		t.Fail(syntax.ErrArity("th.plan"))
	}
	return op, t.Err
}

func readPlanOption(t *syntax.Reader, p *command.Plan) (err error) {
	switch {
	case t.Word("ALLOWANCE"):
		p.Allowance = t.NamedInt("ALLOWANCE")
	case t.Word("OVERDRAFT"):
		p.Overdraft = t.NamedInt("OVERDRAFT")
	case t.Word("FROM"):
		if p.From = t.NamedInt("FROM"); p.From == 0 {
			return errors.New("FROM must be at least 1")
		}
	case t.Word("EVERY"):
		return readEvery(t.Named("the period after EVERY"), &p.Calendar)
	case t.Word("ZONE"):
		p.Zone, err = ask.Zone(string(t.Named("the name after ZONE")))
	case t.Word("PREFIX"):
		p.Prefix = t.Named("the text after PREFIX")
	case t.Word("ALERT"):
		return p.AddAlert(t.NamedInt("ALERT"))
	default:
		return fmt.Errorf("expected ALLOWANCE, EVERY, FROM, ZONE, OVERDRAFT, PREFIX or ALERT, not '%s'", syntax.Clip(t.Args[0]))
	}
	return err
}

func readEvery(word []byte, c *command.Calendar) error {
	var known bool
	if c.LengthMs, known = syntax.ParseInt(word); known {
		c.Unit = command.Fixed
	} else if c.Unit, known = command.UnitNamed(string(bytes.ToLower(word))); !known {
		return fmt.Errorf("EVERY takes DAY, WEEK, MONTH or milliseconds, not '%s'", syntax.Clip(word))
	}
	return nil
}

// readQuery reads the options of TH.BOOKS or TH.TOP.
func readQuery(r *request, t *syntax.Reader, q books.Query, top int64) (books.Query, error) {
	q.Database, q.List = r.database, func(l command.Listing) (uint64, [][]byte, error) { return listPage(r, l) }
	for len(t.Args) > 0 {
		switch {
		case t.Word("AT"):
			if q.AtMs = t.NamedInt("AT"); q.AtMs < 0 {
				t.Fail(errors.New("ERR AT must be a Unix time in milliseconds"))
			}
		case t.Word("COUNT"):
			q.Count = int(min(t.NamedInt("COUNT"), books.PageKeys))
		default:
			t.Fail(fmt.Errorf("ERR expected AT or COUNT, not '%s'", syntax.Clip(t.Args[0])))
		}
	}
	if err := q.Check(top); err != nil {
		t.Fail(fmt.Errorf("ERR %w", err))
	}
	return q, t.Err
}

// answerBooks is TH.BOOKS.
func answerBooks(r *request, args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil {
		return errCursor
	}
	options := slices.DeleteFunc(slices.Clone(args[2:]), isExact)
	q, err := readQuery(r, &syntax.Reader{Args: options}, books.Query{Prefix: bytes.Clone(args[0]), AtMs: books.EveryPeriod, Count: 100}, 1)
	if err != nil {
		return err
	}
	if len(options) < len(args[2:]) {
		return showBooksOfKey(r, q, cursor)
	}
	if err := r.user.AllowBooks(q.Prefix); err != nil {
		return err
	}
	return r.atBrowser(cursor == 0, func() error {
		next, rows, err := q.Page(cursor)
		r.reply.array(2)
		r.reply.text(strconv.FormatUint(next, 10))
		return showRows(r, rows, err)
	})
}

func isExact(word []byte) bool { return bytes.EqualFold(word, []byte("EXACT")) }

var (
	errCursor      = errors.New("ERR invalid cursor")
	errExactCursor = errors.New("ERR with EXACT there is one page, so the cursor must be 0")
)

// showBooksOfKey is TH.BOOKS with EXACT.
func showBooksOfKey(r *request, q books.Query, cursor uint64) error {
	if cursor != 0 {
		return errExactCursor
	}
	return r.aside(nil, r.server.planning, func() error {
		reply, err := runAlone(r, q.Inspection())
		if err != nil {
			return err
		}
		rows, err := q.Inspected(reply)
		if err != nil {
			return fmt.Errorf("ERR %w", err)
		}
		r.reply.array(2)
		r.reply.text("0")
		return showRows(r, rows, nil)
	})
}

// runAlone is for a request that has stepped aside. The reply is no error.
func runAlone(r *request, cmd command.Command) (command.Reply, error) {
	if err := r.user.Allow(cmd); err != nil {
		return nil, err
	}
	replies, err := r.ask(cmd)
	if err != nil {
		return nil, err
	}
	return replies[0], ask.Failure(replies[0])
}

// rankingsAtOnce each hold a page and a list of rows.
const rankingsAtOnce = 4

// answerTop is TH.TOP. It reads every page, so it keeps out of the turns of other listings, and a user has only one of its own.
func answerTop(r *request, args [][]byte) error {
	t := syntax.Reader{Args: args}
	prefix, n := bytes.Clone(t.Bytes()), t.NamedInt("n")
	q, err := readQuery(r, &t, books.Query{Prefix: prefix, AtMs: books.EveryPeriod, Count: books.PageKeys}, n)
	if err == nil {
		err = r.user.AllowBooks(q.Prefix)
	}
	if err != nil {
		return err
	}
	name := r.user.Name()
	own, _ := r.server.rankingOf.LoadOrStore(name, share.NewTurns(1))
	return r.aside(r.server.config.Fence, own.(*share.Turns), func() error {
		if err := r.browse(func(ctx context.Context) error {
			if !r.server.ranking.Take(name, ctx.Done()) {
				return ctx.Err()
			}
			return nil
		}); err != nil {
			return err
		}
		defer r.server.ranking.Release()
		if q.AtMs == books.EveryPeriod {
			q.AtMs = r.server.config.Browser.Now().UnixMilli()
		}
		rows, err := q.Top(int(n))
		return showRows(r, rows, err)
	})
}

func showRows(r *request, rows []books.Row, err error) error {
	r.reply.array(len(rows))
	for _, row := range rows {
		closed := int64(0)
		if row.Closed {
			closed = 1
		}
		figures := []int64{row.StartMs, row.EndMs, closed, row.Used, row.Allowance, row.Balance, row.Others}
		r.reply.array(1 + len(figures))
		r.reply.text(row.Key)
		for _, n := range figures {
			r.reply.integer(n)
		}
	}
	if err == nil && !r.mayList(len(r.reply.buf)) {
		return errNoMemory
	}
	return err
}
