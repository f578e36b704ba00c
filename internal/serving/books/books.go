// Package books reads what keys under plans have used, for every front end and the Go client: page by page
// for an export, all the way through for the top spenders, or for one key.
package books

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Row is what one key has used in one period.
type Row struct {
	Key     string `json:"key"`
	StartMs int64  `json:"start_ms"`
	EndMs   int64  `json:"end_ms"`
	// Closed means that the figures are final, on every replica.
	Closed bool `json:"closed"`
	// Used is the sum of what the allowance, the key's own balance and the SPEND's keys without a plan have paid.
	Used      int64 `json:"used"`
	Allowance int64 `json:"allowance"`
	Balance   int64 `json:"balance"`
	Others    int64 `json:"others"`
}

const (
	// EveryPeriod is an AtMs.
	EveryPeriod = -1
	// MaxTop is the longest list of top spenders.
	MaxTop = 1000
	// PageKeys is a good Count for a reader that goes through everything.
	PageKeys = 1000
)

// ErrSplit ends a listing that began before a split, since the new group would list again what its parent had listed.
var ErrSplit = errors.New("a group has been split since this listing began; start again from the cursor 0")

// WasSplit recognises ErrSplit, also in the text that another process has sent.
func WasSplit(err error) bool { return err != nil && strings.HasSuffix(err.Error(), ErrSplit.Error()) }

// Query chooses rows.
type Query struct {
	// List is submit.Browser's. The first page must come after a Fence, or a period that has just ended may still seem open.
	List     func(command.Listing) (next uint64, items [][]byte, err error)
	Database int
	Prefix   []byte
	// AtMs chooses each key's period that has this Unix time.
	AtMs  int64
	Count int
}

// Check refuses bad arguments. top is the length of a list of top spenders, and otherwise 1.
func (q Query) Check(top int64) error {
	switch {
	case len(q.Prefix) > command.MaxKeyBytes:
		return fmt.Errorf("a prefix is at most %d bytes long", command.MaxKeyBytes)
	case top < 1 || top > MaxTop:
		return fmt.Errorf("n must be 1 to %d", MaxTop)
	case q.Count < 1:
		return fmt.Errorf("the count must be at least 1, not %d", q.Count)
	}
	return nil
}

// Page returns some rows, perhaps none. A cursor of zero starts and ends, and between those no row comes twice.
func (q Query) Page(cursor uint64) (next uint64, rows []Row, err error) {
	next, items, err := q.List(command.Listing{Of: command.Books, Prefix: q.Prefix, Cursor: cursor, Count: q.Count})
	for _, item := range items {
		rows = q.appendRows(rows, item)
	}
	return next, rows, err
}

func (q Query) appendRows(rows []Row, item command.Reply) []Row {
	_, rest, _ := item.CutArray()
	key, _, _ := rest.Next()
	database, name := command.SplitKey(key.Bytes)
	if database != q.Database {
		return rows
	}
	return append(rows, q.atItsTime(Rows(name, item))...)
}

// atItsTime drops the rows of other periods.
func (q Query) atItsTime(rows []Row) []Row {
	return slices.DeleteFunc(rows, func(row Row) bool { return q.AtMs != EveryPeriod && (q.AtMs < row.StartMs || row.EndMs <= q.AtMs) })
}

// ErrFormat9 is for the books of one key, which only a listing shows until then.
var ErrFormat9 = errors.New("the books of one key can be read once format 10 is activated; until then, read them by a prefix")

// Inspection returns the command that reads the books of the one key that the Prefix spells. It takes no longer in a large store.
func (q Query) Inspection() command.Command {
	return command.Op{Kind: command.KindInspect, Key: append(command.DatabasePrefix(q.Database), q.Prefix...)}.Append(nil)
}

// Inspected returns the rows in the reply of that command.
func (q Query) Inspected(reply command.Reply) ([]Row, error) {
	fields := maps.Collect(reply.Fields())
	kind, _, _ := fields["kind"].Next()
	if fields["periods"] == nil && (string(kind.Bytes) == "none" || string(kind.Bytes) == "counter") {
		return nil, ErrFormat9
	}
	return q.atItsTime(Rows(q.Prefix, fields["periods"])), nil
}

// Rows decodes the periods of a key, as a listing or TH.INSPECT has them.
func Rows(key []byte, periods command.Reply) (rows []Row) {
	for period := range periods.Elements() {
		if n, _ := period.Ints(make([]int64, 0, 7)); len(n) == 7 {
			rows = append(rows, Row{string(key), n[0], n[1], n[2] == 1, n[3], n[4], n[5], n[6]})
		}
	}
	return rows
}

// Top returns the n rows that have used the most, in that order, and then by key.
func (q Query) Top(n int) (top []Row, err error) {
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		var rows []Row
		if cursor, rows, err = q.Page(cursor); WasSplit(err) {
			return q.Top(n)
		} else if err != nil {
			return nil, err
		}
		top = append(top, rows...)
		slices.SortFunc(top, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Used, a.Used), cmp.Compare(a.Key, b.Key)) })
		top = top[:min(len(top), n)]
	}
	return top, nil
}
