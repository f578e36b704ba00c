package accounts

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
)

// Write describes an account for a person.
func Write(w io.Writer, path string, a client.Account) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(label, format string, args ...any) { fmt.Fprintf(table, label+"\t"+format+"\n", args...) }
	row("account", "%s", Printable(path))
	row("tier", "%s", Printable(cmp.Or(a.Tier, "none")))
	row("options", "%s", pairs(withDate(a.Options), Printable))
	row("used", "%s", pairs(a.Used, status.Commas))
	row("left", "%s", pairs(a.Left, status.Commas))
	row("open calls", "%s", status.Commas(a.Calls))
	if c := a.Customer; c != nil {
		row("period", "%s to %s", date(c.Start), date(c.End))
		row("available", "%s", status.Commas(c.Available))
		row("money", "%s", pairs(map[string]int64{"allowance left": c.AllowanceLeft, "balance": c.Balance, "held": c.Held}, status.Commas))
		for _, p := range c.Promotions {
			row("promotion", "%s, until %s", status.Commas(p.Left), date(p.Expires))
		}
		for _, r := range slices.Backward(c.Refusals) {
			row("refused", "%s at level %d: %s from %s to %s", r.Limit, r.Level, status.Commas(r.Count), date(r.First), date(r.Last))
		}
	}
	return table.Flush()
}

// withDate writes the option "from" as a date, which OptionValue reads back to the millisecond.
func withDate(options client.Terms) client.Terms {
	if ms, err := strconv.ParseInt(options["from"], 10, 64); err == nil {
		options = maps.Clone(options)
		options["from"] = time.UnixMilli(ms).UTC().Format(time.RFC3339Nano)
	}
	return options
}

func pairs[T any](all map[string]T, show func(T) string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		parts = append(parts, name+" "+show(all[name]))
	}
	return cmp.Or(strings.Join(parts, "; "), "none")
}

func date(t time.Time) string { return t.UTC().Format(time.RFC3339) }

// Printable quotes a name that could act on a terminal, or pass for two lines. A gateway's visitors may have chosen it.
func Printable(name string) string {
	if quoted := strconv.Quote(name); quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}

// Paths returns a whole listing, in order. It starts again if a group is split meanwhile.
func Paths(ctx context.Context, store client.Accounts, prefix string, filter client.Filter) (paths []string, err error) {
	for path, err := range store.List(ctx, prefix, filter) {
		if books.WasSplit(err) {
			return Paths(ctx, store, prefix, filter)
		} else if err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	slices.Sort(paths)
	return paths, nil
}
