package client

import (
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Plan is the terms of any number of keys. A [Source] only names it.
type Plan struct {
	// Allowance is what each key may spend in a period, before it draws on its balance.
	Allowance int64
	// Every is the period. It begins at midnight in the Zone, such as "Europe/Stockholm" or by default UTC, on the day From
	// of the month or of the week. That is 1 by default, the first or Monday. A month that has no such day uses its last.
	Every Period
	From  int
	Zone  string
	// Length is that of [Fixed] periods.
	Length time.Duration
	// Overdraft is how far below zero a Spend may take its last source.
	Overdraft int64
	// Prefix, if it is not empty, is what a key must start with to be spent under this plan.
	Prefix string
	// Alerts are the percentages of the allowance at which its use is an event.
	Alerts []int
}

// Period says how often an allowance renews.
type Period int

// The periods. Fixed ones have a Length, and count from the Unix epoch.
const (
	Month = Period(command.Monthly)
	Week  = Period(command.Weekly)
	Day   = Period(command.Daily)
	Fixed = Period(command.Fixed)
)

// SetPlan makes or replaces a plan, and needs an admin of every key. A new allowance or overdraft applies to every key at
// once, and a new calendar when the key's period ends. The zone is looked up here, with [time.LoadLocation].
func (c *Client) SetPlan(ctx context.Context, name string, p Plan) error {
	place, err := time.LoadLocation(p.Zone)
	encoded := command.Plan{
		Allowance: p.Allowance, Overdraft: p.Overdraft, Prefix: []byte(p.Prefix),
		Calendar: command.Calendar{Unit: command.Unit(p.Every), LengthMs: millis(p.Length), From: int64(p.From), Zone: command.ZoneOf(place)},
	}
	for _, percent := range p.Alerts {
		err = errors.Join(err, encoded.AddAlert(int64(percent)))
	}
	if p.Every < Month || p.Every > Fixed {
		err = errors.New("a plan's Every must be Month, Week, Day or Fixed")
	}
	if err != nil {
		return &Error{Kind: ErrInvalid, cause: err}
	}
	_, err = doOnPlan(ctx, c.commands, command.SetPlan([]byte(name), &encoded), decodeStatus)
	return err
}

func doOnPlan[T any](ctx context.Context, c commands, op command.Op, decode func(command.Reply) (T, error)) (none T, err error) {
	if err := command.CheckPlanName(op.Key); err != nil {
		return none, &Error{Kind: ErrInvalid, cause: err}
	}
	return do(ctx, c, op, decode)
}

// GetPlan returns a plan, with its defaults filled in.
func (c *Client) GetPlan(ctx context.Context, name string) (p Plan, found bool, err error) {
	found, err = doOnPlan(ctx, c.commands, command.GetPlan([]byte(name)), p.decode)
	return p, found, err
}

func (p *Plan) decode(reply command.Reply) (found bool, err error) {
	var from, lengthMs int64
	err = decodeNumbers(reply, map[string]*int64{"allowance": &p.Allowance, "overdraft": &p.Overdraft, "from": &from, "period_ms": &lengthMs})
	p.From, p.Length = int(from), duration(lengthMs)
	for name, value := range reply.Fields() {
		switch v, _, _ := value.Next(); name {
		case "every":
			unit, _ := command.UnitNamed(string(v.Bytes))
			p.Every, found = Period(unit), true
		case "zone":
			p.Zone = string(v.Bytes)
		case "prefix":
			p.Prefix = string(v.Bytes)
		case "alerts":
			percents, _ := value.Ints(nil)
			for _, percent := range percents {
				p.Alerts = append(p.Alerts, int(percent))
			}
		}
	}
	return found, err
}

// DeletePlan reports whether there was such a plan. A Spend that names it then gets [ErrInvalid].
func (c *Client) DeletePlan(ctx context.Context, name string) (found bool, err error) {
	deleted, err := doOnPlan(ctx, c.commands, command.DeletePlan([]byte(name)), decodeInt)
	return deleted > 0, err
}

// Usage is what one key under a plan has used in one period.
type Usage struct {
	Key        string
	Start, End time.Time
	// Closed means that the figures are final.
	Closed bool
	// Used is the sum of what the Allowance, the key's own Balance, and the Others among the sources have paid.
	// Another source with a plan has a Usage of its own.
	Used, Allowance, Balance, Others int64
}

// Books yields each key with the prefix that has used anything in its period at a time, once and in no order. For the
// zero time it yields all the periods that are kept: the open one, and at least the three before. It ends at the first error,
// which is [ErrUnavailable] if a group is split meanwhile.
func (c *Client) Books(ctx context.Context, prefix string, at time.Time) iter.Seq2[Usage, error] {
	return func(yield func(Usage, error) bool) {
		q, err := c.query(ctx, prefix, at, 1)
		for cursor, more := uint64(0), err == nil; more; more = cursor != 0 && err == nil {
			var rows []books.Row
			cursor, rows, err = q.Page(cursor)
			for _, row := range rows {
				if !yield(usageOf(row), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(Usage{}, err)
		}
	}
}

// BooksOf returns all the periods that are kept of one key, the latest first. Unlike Books, it is one quick read.
func (c *Client) BooksOf(ctx context.Context, key string) ([]Usage, error) {
	q := books.Query{Prefix: []byte(key), AtMs: books.EveryPeriod}
	return do(ctx, c.commands, command.Op{Kind: command.KindInspect, Key: q.Prefix}, func(reply command.Reply) ([]Usage, error) {
		rows, err := q.Inspected(reply)
		if err != nil {
			return nil, &Error{Kind: ErrInvalid, cause: err}
		}
		return usagesOf(rows), nil
	})
}

// TopSpenders returns the n keys with the prefix that have used the most in their periods at a time, the most first.
// The zero time is now. n is at most 1,000. It reads through the whole store, as Books does.
func (c *Client) TopSpenders(ctx context.Context, prefix string, at time.Time, n int) (top []Usage, err error) {
	if at.IsZero() {
		at = c.uplink.Now()
	}
	q, err := c.query(ctx, prefix, at, n)
	if err != nil {
		return nil, err
	}
	rows, err := q.Top(n)
	return usagesOf(rows), err
}

func usagesOf(rows []books.Row) (usages []Usage) {
	for _, row := range rows {
		usages = append(usages, usageOf(row))
	}
	return usages
}

func usageOf(row books.Row) Usage {
	return Usage{row.Key, time.UnixMilli(row.StartMs), time.UnixMilli(row.EndMs), row.Closed, row.Used, row.Allowance, row.Balance, row.Others}
}

func (c *connection) query(ctx context.Context, prefix string, at time.Time, top int) (books.Query, error) {
	q := books.Query{Prefix: []byte(prefix), AtMs: max(at.UnixMilli(), 0), Count: books.PageKeys}
	if q.List = func(l command.Listing) (uint64, [][]byte, error) { return c.list(ctx, l) }; at.IsZero() {
		q.AtMs = books.EveryPeriod
	}
	if err := q.Check(int64(top)); err != nil {
		return q, &Error{Kind: ErrInvalid, cause: err}
	}
	return q, nil
}

func (c *connection) list(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	if c.closed.Load() {
		return 0, nil, &Error{Kind: ErrClosed}
	}
	next, items, err = c.uplink.List(ctx, l)
	return next, items, c.listingError(err)
}

func (c *connection) listingError(err error) error {
	switch {
	case err == nil:
		return nil
	case c.closed.Load():
		return &Error{Kind: ErrClosed}
	case command.IsBelowFormat10(err):
		return &Error{Kind: ErrInvalid, cause: err}
	case strings.HasPrefix(err.Error(), command.CodeNoPerm.String()):
		return &Error{Kind: ErrDenied, cause: err}
	}
	return &Error{Kind: ErrUnavailable, cause: err}
}
