package accounts

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Export chooses statements: those of the customers under a Prefix that ended After one time, and no later than Until. Either may be zero.
// So exports for times that adjoin have each statement once.
type Export struct {
	Prefix       string
	After, Until time.Time
}

// figures are the columns that a row has twice: for its period, and in total.
var figures = []struct {
	name string
	of   func(client.Totals) int64
}{
	{"cost", client.Totals.Cost},
	{"from_allowance", func(t client.Totals) int64 { return t.FromAllowance }},
	{"from_promotions", func(t client.Totals) int64 { return t.FromPromotions }},
	{"from_balance", func(t client.Totals) int64 { return t.FromBalance }},
	{"topped_up", func(t client.Totals) int64 { return t.ToppedUp }},
	{"refunded", func(t client.Totals) int64 { return t.Refunded }},
	{"promoted", func(t client.Totals) int64 { return t.Promoted }},
	{"expired", func(t client.Totals) int64 { return t.Expired }},
	{"requests", func(t client.Totals) int64 { return t.Requests }},
	{"tokens", func(t client.Totals) int64 { return t.Tokens }},
	{"units", func(t client.Totals) int64 { return t.Units }},
}

// readsAtOnce hides the round trips, and is little beside a gateway's traffic.
const readsAtOnce = 64

// Write writes a row for each statement, by customer and number. It counts the rows that have only totals, because the
// statement before them is no longer kept. It fails if a period of the export's may have no row.
func (e Export) Write(ctx context.Context, store client.Accounts, w io.Writer) (onlyTotals int, err error) {
	if err := e.awaitUntil(ctx, store); err != nil {
		return 0, err
	}
	onlyTotals, err = e.writeRows(ctx, store, w)
	if err != nil {
		return onlyTotals, err
	}
	return onlyTotals, e.awaitUntil(ctx, store) // a group may have come back with an earlier time
}

// writeRows fails for a customer whose own time is before Until, as it is while its group's time has gone back.
func (e Export) writeRows(ctx context.Context, store client.Accounts, w io.Writer) (onlyTotals int, err error) {
	paths, err := Paths(ctx, store, e.Prefix, client.Customers())
	if err != nil {
		return 0, err
	}
	out := csv.NewWriter(w)
	defer out.Flush()
	out.Write(header())
	var lacking []string
	for some := range slices.Chunk(paths, readsAtOnce) {
		customers, err := getAll(ctx, store, some)
		if err != nil {
			return onlyTotals, err
		}
		for i, c := range customers {
			if c == nil {
				continue
			}
			if !c.End.After(e.Until) {
				return onlyTotals, fmt.Errorf("the export is incomplete: by the store's clock, a period of %s has yet to end before --until; export again", Printable(some[i]))
			}
			if e.isForgotten(c.Statements) {
				lacking = append(lacking, some[i])
			}
			rows, bare := e.rows(some[i], c.Statements)
			if onlyTotals += bare; out.WriteAll(rows) != nil {
				return onlyTotals, out.Error()
			}
		}
	}
	if out.Flush(); out.Error() == nil && len(lacking) > 0 {
		return onlyTotals, fmt.Errorf("%d customers, such as %s, have no row, and any statements of that time are gone: export without --until, and subtract the totals that you last invoiced",
			len(lacking), Printable(lacking[0]))
	}
	return onlyTotals, out.Error()
}

// awaitUntil fails unless every group's time is soon well past Until. Before that, a new
// billing day could still end a period in this export's time, which the next would leave out too.
func (e Export) awaitUntil(ctx context.Context, store client.Accounts) error {
	if e.Until.IsZero() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Status)
	defer cancel()
	for {
		now := store.Now()
		switch {
		case now.After(e.Until.Add(timeouts.PastEveryStamp)):
			return nil
		case ctx.Err() == nil:
			time.Sleep(timeouts.OutageLook)
		case now.IsZero():
			return errors.New("the export is incomplete: a group has not told its time; export again")
		default:
			return fmt.Errorf("the export is incomplete: the store's time is only %s, so a period may yet end before --until; export again later", now.UTC().Format(time.RFC3339))
		}
	}
}

// isForgotten reports whether a statement that is no longer kept may belong in the export, and no row would show that.
func (e Export) isForgotten(kept []client.Statement) bool {
	return len(kept) > 0 && kept[0].Number > 1 && kept[0].Start.After(e.After) && !e.Until.IsZero() && kept[0].End.After(e.Until)
}

// getAll has nil for a customer that has been deleted since it was listed.
func getAll(ctx context.Context, store client.Accounts, paths []string) ([]*client.Customer, error) {
	all := make([]*client.Customer, len(paths))
	reading, ctx := errgroup.WithContext(ctx)
	for i, path := range paths {
		reading.Go(func() error {
			a, found, err := getPatiently(ctx, store, path)
			if err != nil {
				return fmt.Errorf("the export is incomplete: %s: %w", Printable(path), err)
			} else if found {
				all[i] = a.Customer
			}
			return nil
		})
	}
	return all, reading.Wait()
}

// getPatiently keeps a moment's overload from ending a long export.
func getPatiently(ctx context.Context, store client.Accounts, path string) (a client.Account, found bool, err error) {
	for began := time.Now(); ; time.Sleep(timeouts.LongestResendOfUsage) {
		a, found, err = store.Get(ctx, path)
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknown) || ctx.Err() != nil || time.Since(began) > timeouts.Status {
			return a, found, err
		}
	}
}

func header() []string {
	names := []string{"customer", "number", "start", "end", "tier", "opening_balance", "closing_balance"}
	for _, prefix := range []string{"", "total_"} {
		for _, f := range figures {
			names = append(names, prefix+f.name)
		}
	}
	return names
}

func (e Export) rows(customer string, all []client.Statement) (rows [][]string, onlyTotals int) {
	for i, s := range all {
		if !s.End.After(e.After) || !e.Until.IsZero() && s.End.After(e.Until) {
			continue
		}
		switch {
		case i > 0:
			rows = append(rows, row(customer, s, &all[i-1].Totals))
		case s.Number == 1:
			rows = append(rows, row(customer, s, new(client.Totals)))
		default:
			rows, onlyTotals = append(rows, row(customer, s, nil)), 1
		}
	}
	return rows, onlyTotals
}

// row leaves the differences blank if the totals before are unknown. Any figure there could be invoiced by mistake.
func row(customer string, s client.Statement, before *client.Totals) []string {
	const toTheMillisecond = "2006-01-02T15:04:05.000Z"
	number := func(n int64) string { return strconv.FormatInt(n, 10) }
	opening, differences, totals := "", make([]string, len(figures)), make([]string, len(figures))
	for i, f := range figures {
		if totals[i] = number(f.of(s.Totals)); before != nil {
			opening, differences[i] = number(before.Balance()), number(f.of(s.Totals)-f.of(*before))
		}
	}
	head := []string{asText(customer), number(s.Number), s.Start.Format(toTheMillisecond), s.End.Format(toTheMillisecond), asText(s.Tier), opening, number(s.Totals.Balance())}
	return slices.Concat(head, differences, totals)
}

var (
	// mayBeMisread matches what a spreadsheet would run as a formula, or turn into a number or a date. It also matches a leading
	// apostrophe, so that one is always ours.
	mayBeMisread = regexp.MustCompile(`^[\s=+\-@'＝＋－＠]|^[\d.,(][\d.,:%eE+\-() ]*$`)
	survives     = regexp.MustCompile(`^[1-9]\d{0,10}$`)
	// isWordValue matches the truth values and the dates that are spelt with letters, such as 1-Jan.
	isWordValue = regexp.MustCompile(`(?i)^(true|false|\d{1,4}[-. ]?` + months + `([-. ]?\d{1,4})?|` + months + `[-., ]*\d{1,4})$`)
	// mayBreakOut matches what acts on a terminal, and a formula that would begin a cell of its own in a reader that splits at semicolons.
	mayBreakOut = regexp.MustCompile(`[\p{Cc}\x{FFFD}]|;[\s"]*[=+\-@＝＋－＠]`)
)

const months = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)`

// asText puts an apostrophe before a name that a spreadsheet would not keep as it is. One that an apostrophe
// cannot make harmless is percent-encoded behind '%, with which no other cell begins.
func asText(name string) string {
	switch {
	case mayBreakOut.MatchString(name):
		return "'%" + url.PathEscape(name)
	case mayBeMisread.MatchString(name) && !survives.MatchString(name), isWordValue.MatchString(name):
		return "'" + name
	}
	return name
}

// NewExport takes each time as a day, which begins at midnight UTC, or in RFC 3339, or empty.
func NewExport(prefix, after, until string) (Export, error) {
	from, badAfter := parseTime(after)
	to, badUntil := parseTime(until)
	switch e := (Export{prefix, from, to}); {
	case badAfter != nil || badUntil != nil:
		return e, cmp.Or(badAfter, badUntil)
	case to.After(time.Now()): // if the store's time is ahead, a rewind may yet end periods before it
		return e, fmt.Errorf("--until %s has not come yet, so the export would lack periods", until)
	case until != "" && !from.Before(to):
		return e, errors.New("--after must be earlier than --until")
	default:
		return e, nil
	}
}

// OptionValue lets a person give the option "from" as a date. Any other value stays as it is.
func OptionValue(name, value string) string {
	if t, err := parseTime(value); strings.EqualFold(name, "from") && err == nil && value != "" {
		return strconv.FormatInt(t.UnixMilli(), 10)
	}
	return value
}

func parseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if t, err := time.Parse(layout, text); err == nil || text == "" {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("write a time as 2027-03-01, which is midnight UTC, or as 2027-03-01T12:00:00+01:00, and not %q", text)
}
