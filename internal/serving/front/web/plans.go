package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (a api) setPlan(r *http.Request, user *auth.User) (any, error) {
	var op command.Op
	err := a.decode(r, user, func(args arguments) (err error) {
		op, err = readPlan(args)
		return err
	})
	if err == nil {
		_, err = a.changePlan(r, user, op)
	}
	return object{}, err
}

func readPlan(args arguments) (command.Op, error) {
	f, hasFrom := fields{args: args}, args["from"] != nil
	f.require("name")
	p := command.Plan{Allowance: f.integer("allowance"), Overdraft: f.integer("overdraft"), Prefix: f.text("prefix")}
	if args["period_ms"] != nil {
		p.Unit, p.LengthMs = command.Fixed, f.integer("period_ms")
	}
	if every := f.text("every"); every != nil {
		var known bool
		if p.Unit, known = command.UnitNamed(string(every)); !known {
			f.fail(badRequest(`"every" must be day, week, month, or fixed with "period_ms"`))
		}
	}
	if p.From = f.integer("from"); hasFrom && p.From == 0 {
		f.fail(badRequest(`"from" must be at least 1`))
	}
	var err error
	if zone := f.text("zone"); zone != nil {
		p.Zone, err = ask.Zone(string(zone))
	}
	for _, percent := range optional[[]int64](&f, "alerts", "a list of percentages") {
		err = cmp.Or(err, p.AddAlert(percent))
	}
	if err != nil {
		f.fail(badRequest("%v", err))
	}
	return command.SetPlan(f.text("name"), &p), f.end()
}

func (a api) changePlan(r *http.Request, user *auth.User, op command.Op) (command.Reply, error) {
	// To pass over the header would invite a repeat, which can undo somebody's later change.
	if len(r.Header.Values("Idempotency-Key")) > 0 {
		return nil, badRequest("send no Idempotency-Key here: a change of a plan cannot be remembered, so read the plan before you repeat one")
	}
	return a.runOnPlan(r, user, op)
}

func (a api) runOnPlan(r *http.Request, user *auth.User, op command.Op) (command.Reply, error) {
	if err := command.CheckPlanName(op.Key); err != nil {
		return nil, badRequest("%v", err)
	}
	return a.run(r, user, op.Append(nil))
}

func (a api) deletePlan(r *http.Request, user *auth.User) (any, error) {
	reply, err := a.changePlan(r, user, command.DeletePlan([]byte(r.URL.Query().Get("name"))))
	if err != nil {
		return nil, err
	}
	return renderDeletion(reply)
}

func (a api) getPlan(r *http.Request, user *auth.User) (any, error) {
	reply, err := a.runOnPlan(r, user, command.GetPlan([]byte(r.URL.Query().Get("name"))))
	plan := object{}
	for name, value := range reply.Fields() {
		switch v, _, _ := value.Next(); v.Type {
		case command.TypeBulk:
			plan[name] = string(v.Bytes)
		case command.TypeArray:
			plan[name], _ = value.Ints([]int64{})
		default:
			plan[name] = v.Int
		}
	}
	if len(plan) == 0 {
		return object{"found": false}, err
	}
	return object{"found": true, "plan": plan}, err
}

func (a api) books(r *http.Request, user *auth.User) (any, error) {
	if r.URL.Query().Has("key") {
		return a.booksOfKey(r, user)
	}
	cursor, err := readCursor(r.URL.Query())
	if err != nil {
		return nil, err
	}
	q, err := a.readQuery(r, user, books.EveryPeriod, 1)
	if err != nil {
		return nil, err
	}
	next, rows, err := q.Page(cursor)
	return object{"cursor": strconv.FormatUint(next, 10), "rows": showRows(rows)}, cmp.Or(err, payForRows(r, rows))
}

func readCursor(query url.Values) (uint64, error) {
	cursor, err := strconv.ParseUint(cmp.Or(query.Get("cursor"), "0"), 10, 64)
	if err != nil || command.IsFresh(cursor) {
		return 0, badRequest(`"cursor" must be 0, or what the last page gave`)
	}
	return cursor, nil
}

func (a api) booksOfKey(r *http.Request, user *auth.User) (any, error) {
	query := r.URL.Query()
	if query.Has("prefix") || cmp.Or(query.Get("cursor"), "0") != "0" {
		return nil, badRequest(`"key" gives one page for one key, so leave out "prefix" and "cursor"`)
	}
	atMs, err := natural(query, "at_ms", books.EveryPeriod)
	if err != nil {
		return nil, err
	}
	q := books.Query{Prefix: []byte(query.Get("key")), AtMs: atMs}
	reply, err := a.run(r, user, q.Inspection())
	if err != nil {
		return nil, err
	}
	rows, err := q.Inspected(reply)
	if err != nil {
		return nil, badRequest("%v", err)
	}
	return object{"cursor": "0", "rows": showRows(rows)}, nil
}

func (a api) top(r *http.Request, user *auth.User) (any, error) {
	n, err := natural(r.URL.Query(), "n", 10)
	if err != nil {
		return nil, err
	}
	knowsPeriod := r.URL.Query().Has("at_ms") || a.Browser.KnowsTime()
	q, err := a.readQuery(r, user, a.Browser.Now().UnixMilli(), n)
	if err != nil {
		return nil, err
	}
	if !knowsPeriod {
		return nil, cannotRead("books", errors.New("this process does not have the cluster's time yet"))
	}
	rows, err := q.Top(int(n))
	return object{"rows": showRows(rows)}, cmp.Or(err, payForRows(r, rows))
}

// natural reads a parameter that must not be negative.
func natural(query url.Values, name string, otherwise int64) (int64, error) {
	if !query.Has(name) {
		return otherwise, nil
	}
	n, err := integer(name, query.Get(name))
	if n < 0 {
		return 0, badRequest("%q must not be negative", name)
	}
	return n, err
}

func (a api) readQuery(r *http.Request, user *auth.User, defaultAtMs, top int64) (books.Query, error) {
	query := r.URL.Query()
	atMs, badTime := natural(query, "at_ms", defaultAtMs)
	count, badCount := natural(query, "count", books.PageKeys)
	q := books.Query{Prefix: []byte(query.Get("prefix")), AtMs: atMs, Count: int(min(count, books.PageKeys))}
	q.List = func(l command.Listing) (uint64, [][]byte, error) {
		next, items, err := a.list(r.Context(), user, l)
		return next, items, cannotRead("books", err)
	}
	if err := cmp.Or(badTime, badCount); err != nil {
		return q, err
	}
	if err := q.Check(top); err != nil {
		return q, badRequest("%v", err)
	}
	if denied, ok := errors.AsType[*auth.Denied](user.AllowBooks(q.Prefix)); ok {
		return q, a.audited(r, user, &ask.Error{Code: denied.Code, Text: denied.Reason})
	}
	return q, nil
}

func (a api) list(ctx context.Context, user *auth.User, l command.Listing) (next uint64, items [][]byte, err error) {
	err = a.browse(ctx, user, l.Cursor == 0, func(ctx context.Context) (err error) {
		next, items, err = a.Browser.List(ctx, l)
		return err
	})
	return next, items, err
}

// browse asks the Browser in the user's turn. If it is fenced, it sees every command that has been acknowledged.
func (a api) browse(ctx context.Context, user *auth.User, fenced bool, work func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.RESPBrowse)
	defer cancel()
	if a.Fence != nil && fenced {
		if err := a.Fence(ctx); err != nil {
			return err
		}
	}
	if !a.Browsing.Take(user.Name(), ctx.Done()) {
		return ctx.Err()
	}
	defer a.Browsing.Release()
	return work(ctx)
}

func cannotRead(what string, err error) error {
	if err == nil {
		return nil
	}
	if reason, denied := strings.CutPrefix(err.Error(), command.CodeNoPerm.String()+" "); denied { // to the edge's own user
		return &ask.Error{Code: command.CodeNoPerm, Text: reason}
	}
	if command.IsBelowFormat10(err) {
		return ask.Failure(command.NeedsFormat10)
	}
	if books.WasSplit(err) {
		return &ask.Error{Code: command.CodeErr, Text: books.ErrSplit.Error()}
	}
	return &ask.Error{Code: command.CodeTryAgain, Text: "cannot read the " + what + " now: " + err.Error()}
}

func payForRows(r *http.Request, rows []books.Row) error {
	const figuresBytes = 32
	bytes := 0
	for _, row := range rows {
		bytes += len(row.Key) + figuresBytes
	}
	return payForReply(r, bytes)
}

func payForReply(r *http.Request, bytes int) error {
	if !r.Context().Value(roomKey{}).(*replyRoom).take(replyGrowth * bytes) {
		return ask.Failure(noRoomForReply)
	}
	return nil
}

// shownRow also has a key that JSON cannot spell, and the encoder would make one with others.
type shownRow struct {
	books.Row
	KeyBase64 []byte `json:"key_base64,omitempty"`
}

func showRows(rows []books.Row) []shownRow {
	shown := make([]shownRow, len(rows))
	for i, row := range rows {
		if shown[i].Row = row; !utf8.ValidString(row.Key) {
			shown[i].Key, shown[i].KeyBase64 = "", []byte(row.Key)
		}
	}
	return shown
}
