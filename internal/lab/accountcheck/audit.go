package accountcheck

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Audit checks invariants 2 to 6. It is for one goroutine.
//
// It must be told of every command that changes its customers, none of which may be deleted. It counts
// each id once, so a repeat must reach the store within the customer's keep, and a BEGIN within its lease.
// Where replies were lost, it requires each total to lie between none and all of those having run.
type Audit struct {
	fixed      bool
	tiers      map[string]options
	deeds      map[deed]*tries
	latest     map[string]report              // by customer
	statements map[string]map[int64]statement // by customer and number
}

// NewAudit returns an audit. It checks invariant 5 only if fixed promises that invariant's conditions.
func NewAudit(fixed bool) *Audit {
	return &Audit{fixed, map[string]options{}, map[deed]*tries{}, map[string]report{}, map[string]map[int64]statement{}}
}

// A report is a reply to TH.ACCOUNT GET.
type report struct {
	Options                              options
	Tier                                 string
	Used, Left, Totals                   amounts
	Calls                                int64
	Start, End, Available, Held, Balance int64
	AllowanceLeft                        int64 `json:"allowance_left"`
	Promotions                           [][2]int64
	Statements                           []statement
	Refusals                             []any
}

type statement struct {
	Number, Start, End int64
	Tier               string
	Totals             amounts
}

func readReport(path string, reply any) (r report, err error) {
	encoded, err := json.Marshal(reply)
	if err != nil {
		return r, err
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&r) != nil || r.Used == nil || placeOf(path) == ofCustomer && len(r.Totals) != len(totalNames) {
		return r, fmt.Errorf("%s: not a reply to TH.ACCOUNT GET: %v", path, reply)
	}
	return r, nil
}

// findings collects what is wrong with one level.
type findings struct {
	path string
	errs []error
}

func (f *findings) require(ok bool, invariant int, format string, args ...any) {
	if !ok {
		f.errs = append(f.errs, fmt.Errorf("invariant %d: %s: %s", invariant, f.path, fmt.Sprintf(format, args...)))
	}
}

// Saw checks a reply to TH.ACCOUNT GET, which may have run amid other commands. Give a customer's in the order in which they ran.
func (a *Audit) Saw(path string, reply any) error {
	r, err := readReport(path, reply)
	if err != nil {
		return err
	}
	f := &findings{path: path}
	if a.fixed {
		f.checkLimits(r, a.tiers[r.Tier].with(r.Options))
	}
	if placeOf(path) == ofCustomer {
		f.checkMoney(r)
		f.checkGrowth(a.latest[path].Totals, r.Totals)
		f.require(lastNumber(r) >= lastNumber(a.latest[path]), 4, "statement %d is gone", lastNumber(a.latest[path]))
		a.checkStatements(f, r)
		a.latest[path] = r
	}
	return errors.Join(f.errs...)
}

// Settle is Saw for a customer with no command under way. It also compares the totals with what was sent.
func (a *Audit) Settle(customer string, reply any) error {
	if err := a.Saw(customer, reply); err != nil {
		return err
	}
	least, most, err := a.bounds(customer)
	if err != nil {
		return err
	}
	r, f := a.latest[customer], &findings{path: customer}
	got := maps.Clone(r.Totals)
	got["cost"] = got.cost()
	for _, name := range sentTotals {
		f.require(least[name] <= got[name] && got[name] <= most[name], 2, "%s is %d, but %d to %d was sent", name, got[name], least[name], most[name])
	}
	f.require(r.Calls <= most["calls"] && r.Held <= most["held"], 6, "%d calls hold %d, but %d with %d were not ended", r.Calls, r.Held, most["calls"], most["held"])
	return errors.Join(f.errs...)
}

func (f *findings) checkMoney(r report) {
	t := r.Totals
	f.require(r.Balance == t["topped_up"]+t["refunded"]-t["from_balance"], 3, "the balance is %d, with totals %v", r.Balance, t)
	promoted := int64(0)
	for _, p := range r.Promotions {
		promoted += p[0]
	}
	f.require(promoted == t["promoted"]-t["expired"]-t["from_promotions"], 3, "promotions sum to %d, with totals %v", promoted, t)
	f.require(r.Held >= 0 && r.Calls >= 0 && (r.Calls > 0 || r.Held == 0), 6, "%d calls hold %d", r.Calls, r.Held)
}

func (f *findings) checkLimits(r report, terms options) {
	for _, name := range limitNames {
		meter, per, _ := strings.Cut(name, "/")
		if terms[name] == "" || bucketSpans[per] != 0 {
			continue
		}
		size, left := terms.number(name, 0), r.Left[name]
		f.require(left >= 0 && (name != "calls" || r.Calls <= size), 5, "%s has %d left, with %d calls", name, left, r.Calls)
		if per == "period" {
			f.require(r.Used[meter] <= size, 5, "%s is %d, but %d was used", name, size, r.Used[meter])
			f.require(r.Calls > 0 || left == size-r.Used[meter], 6, "without calls, %s has %d left of %d after %d", name, left, size, r.Used[meter])
		}
	}
	f.require(r.Balance >= -terms.number("overdraft", 0), 5, "the balance is %d, beyond the overdraft", r.Balance)
}

func (f *findings) checkGrowth(before, after amounts) {
	for _, name := range totalNames {
		f.require(name == "topped_up" || after[name] >= before[name], 4, "%s fell from %d to %d", name, before[name], after[name])
	}
}

func lastNumber(r report) int64 {
	if len(r.Statements) == 0 {
		return 0
	}
	return r.Statements[len(r.Statements)-1].Number
}

// checkStatements compares them with all that were ever seen, and takes the present period for one more.
func (a *Audit) checkStatements(f *findings, r report) {
	if a.statements[f.path] == nil {
		a.statements[f.path] = map[int64]statement{}
	}
	seen := a.statements[f.path]
	f.require(int64(len(r.Statements)) == min(4, lastNumber(r)), 4, "%d statements are kept of %d", len(r.Statements), lastNumber(r))
	for _, s := range r.Statements {
		first, known := seen[s.Number]
		f.require(!known || reflect.DeepEqual(first, s), 4, "the statement %v became %v", first, s)
		seen[s.Number] = s
	}
	all := slices.SortedFunc(maps.Values(seen), func(a, b statement) int { return int(a.Number - b.Number) })
	var before statement
	for _, s := range append(all, statement{Start: r.Start, End: r.End, Totals: r.Totals}) {
		f.require(before.End <= s.Start && s.Start <= s.End, 4, "the period from %d to %d follows one that ends at %d", s.Start, s.End, before.End)
		f.checkGrowth(before.Totals, s.Totals)
		before = s
	}
}
