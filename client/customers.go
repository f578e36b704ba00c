package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Terms are the options of an account or a tier, as text, such as {"tier": "pro", "tokens/minute": "1000"}.
type Terms map[string]string

// Remove is the value that removes an option.
const Remove = account.Removal

// Account is one level of a path.
type Account struct {
	// Options are its own, and Tier is the one in force, or empty.
	Options Terms  `json:"options"`
	Tier    string `json:"tier"`
	// Calls counts those that are open, here and below.
	Calls int64 `json:"calls"`
	// Used has each meter and "requests", in this period.
	Used map[string]int64 `json:"used"`
	// Left has the room in each limit, less what is held. It can be negative.
	Left map[string]int64 `json:"left"`
	// Customer is nil for a lower level.
	Customer *Customer `json:"customer,omitempty"`
}

// Customer is what only the first level has.
type Customer struct {
	// Start and End are those of this period.
	Start         time.Time `json:"start"`
	End           time.Time `json:"end"`
	Available     int64     `json:"available"`
	Held          int64     `json:"held"`
	Balance       int64     `json:"balance"`
	AllowanceLeft int64     `json:"allowance_left"`
	// Promotions has the earliest to expire first.
	Promotions []Promotion `json:"promotions"`
	Totals     Totals      `json:"totals"`
	// Statements has the last four, and Refusals the last eight, both oldest first.
	Statements []Statement `json:"statements"`
	Refusals   []Refusal   `json:"refusals"`
}

// Promotion is money that expires.
type Promotion struct {
	Left    int64     `json:"left"`
	Expires time.Time `json:"expires"`
}

// Totals run from the customer's creation.
type Totals struct {
	ToppedUp       int64 `json:"topped_up"`
	Promoted       int64 `json:"promoted"`
	Refunded       int64 `json:"refunded"`
	Expired        int64 `json:"expired"`
	FromAllowance  int64 `json:"from_allowance"`
	FromPromotions int64 `json:"from_promotions"`
	FromBalance    int64 `json:"from_balance"`
	Requests       int64 `json:"requests"`
	Tokens         int64 `json:"tokens"`
	Units          int64 `json:"units"`
}

// Cost is all that has been charged, whatever paid it.
func (t Totals) Cost() int64 { return t.FromAllowance + t.FromPromotions + t.FromBalance }

// Balance is what those totals leave.
func (t Totals) Balance() int64 { return t.ToppedUp + t.Refunded - t.FromBalance }

// Minus returns what has happened since an earlier statement, which is what to invoice.
func (t Totals) Minus(earlier Totals) Totals {
	theirs := earlier.fields()
	for name, own := range t.fields() {
		*own -= *theirs[name]
	}
	return t
}

func (t *Totals) fields() map[string]*int64 {
	return map[string]*int64{
		"topped_up": &t.ToppedUp, "promoted": &t.Promoted, "refunded": &t.Refunded, "expired": &t.Expired,
		"from_allowance": &t.FromAllowance, "from_promotions": &t.FromPromotions, "from_balance": &t.FromBalance,
		"requests": &t.Requests, "tokens": &t.Tokens, "units": &t.Units,
	}
}

// Statement is what a period has left. It never changes.
type Statement struct {
	// Number counts from 1.
	Number int64     `json:"number"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
	// Tier and Totals are as of its end.
	Tier   string `json:"tier"`
	Totals Totals `json:"totals"`
}

// Refusal is a spell of Count refusals by one limit, each within a minute of the last.
type Refusal struct {
	Limit string    `json:"limit"`
	Level int       `json:"level"`
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
	Count int64     `json:"count"`
}

// Set makes an account, or changes the options that it names. A customer must be set before the levels below it.
func (a Accounts) Set(ctx context.Context, path string, terms Terms) error {
	return a.set(ctx, account.OpSet, path, terms)
}

// SetTier makes a tier, or changes the options that it names, for all its accounts at once. It needs an admin of every key.
func (a Accounts) SetTier(ctx context.Context, name string, terms Terms) error {
	return a.set(ctx, account.OpSetTier, name, terms)
}

func (a Accounts) set(ctx context.Context, op account.Op, path string, terms Terms) error {
	c := account.Command{Op: op, Path: []byte(path), Change: new(account.Change)}
	for _, name := range slices.Sorted(maps.Keys(terms)) {
		if err := c.Change.Set([]byte(name), []byte(terms[name])); err != nil {
			return &Error{Kind: ErrInvalid, cause: err}
		}
	}
	_, err := ask(ctx, a, c, decodeStatus)
	return err
}

// Get describes one level. It is found unless the customer is unknown.
func (a Accounts) Get(ctx context.Context, path string) (level Account, found bool, err error) {
	found, err = ask(ctx, a, account.Command{Op: account.OpGet, Path: []byte(path)}, level.decode)
	return level, found, err
}

// Now is the time by which periods end, to within a fraction of a second. In a store with groups it is
// that of the one which is furthest behind. It is the zero Time until each has told it.
func (a Accounts) Now() time.Time { return a.commands.uplink.SlowestNow() }

// Delete removes one level's options and usage, and reports whether it had any. A level with open calls
// gets [ErrInvalid], and so does a customer that is not suspended, has set levels below it, or has been used or paid in its present period.
func (a Accounts) Delete(ctx context.Context, path string) (found bool, err error) {
	return ask(ctx, a, account.Command{Op: account.OpDelete, Path: []byte(path)}, decodeBool)
}

// GetTier returns a tier's options.
func (a Accounts) GetTier(ctx context.Context, name string) (terms Terms, found bool, err error) {
	found, err = ask(ctx, a, account.Command{Op: account.OpGetTier, Path: []byte(name)}, func(reply command.Reply) (bool, error) {
		terms = termsOf(reply)
		return isFound(reply)
	})
	return terms, found, err
}

// Tiers returns their names, in order.
func (a Accounts) Tiers(ctx context.Context) ([]string, error) {
	return ask(ctx, a, account.Command{Op: account.OpListTiers}, func(reply command.Reply) (names []string, err error) {
		for name := range reply.Elements() {
			names = append(names, textOf(name))
		}
		return names, nil
	})
}

// A Filter chooses among accounts. The zero Filter takes every level that has been set, or lately used.
type Filter struct {
	by account.Filter
	n  int64
}

// Customers takes every customer, and no lower level.
func Customers() Filter { return Filter{by: account.ListCustomers} }

// Spent takes the customers who have spent at least that share of an allowance that is not zero.
func Spent(percent int) Filter { return Filter{account.ListSpent, int64(percent)} }

// Below takes the customers who would have less than n available if nothing were held.
func Below(n int64) Filter { return Filter{account.ListBelow, n} }

// List yields the paths that the user may see, once and in no order. The prefix matches a path and a slash, so "acme/" finds
// "acme" and not "acme2". It reads through the whole store, and ends at the first error. That is [ErrUnavailable] if a group is split meanwhile.
func (a Accounts) List(ctx context.Context, prefix string, filter Filter) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		c := account.Command{Op: account.OpList, Path: []byte(prefix), Filter: filter.by, N: filter.n}
		if err := c.Validate(); err != nil {
			yield("", &Error{Kind: ErrInvalid, cause: err})
			return
		}
		l := c.Listing()
		l.Count = books.PageKeys
		for more := true; more; more = l.Cursor != 0 {
			next, items, err := a.commands.list(ctx, l)
			if err != nil {
				yield("", err)
				return
			}
			for _, item := range items {
				if !yield(string(command.ListedName(item)), nil) {
					return
				}
			}
			l.Cursor = next
		}
	}
}

// decode passes over fields that it does not know.
func (a *Account) decode(reply command.Reply) (found bool, err error) {
	f := maps.Collect(reply.Fields())
	if found, err = isFound(reply); found {
		*a = Account{termsOf(f["options"]), textOf(f["tier"]), numberOf(f["calls"]), numbersOf(f["used"]), numbersOf(f["left"]), nil}
	}
	if f["totals"] != nil {
		a.Customer = customerOf(f)
	}
	return found, err
}

func customerOf(f map[string]command.Reply) *Customer {
	c := &Customer{
		Start: timeOf(f["start"]), End: timeOf(f["end"]), Available: numberOf(f["available"]), Held: numberOf(f["held"]),
		Balance: numberOf(f["balance"]), AllowanceLeft: numberOf(f["allowance_left"]), Totals: totalsOf(f["totals"]),
		Promotions: []Promotion{}, Statements: []Statement{}, Refusals: []Refusal{},
	}
	for item := range f["promotions"].Elements() {
		p := account.NameElements("promotions", item)
		c.Promotions = append(c.Promotions, Promotion{numberOf(p["left"]), timeOf(p["expires_ms"])})
	}
	for item := range f["statements"].Elements() {
		s := maps.Collect(item.Fields())
		c.Statements = append(c.Statements, Statement{numberOf(s["number"]), timeOf(s["start"]), timeOf(s["end"]), textOf(s["tier"]), totalsOf(s["totals"])})
	}
	for item := range f["refusals"].Elements() {
		r := account.NameElements("refusals", item)
		c.Refusals = append(c.Refusals, Refusal{textOf(r["limit"]), int(numberOf(r["level"])), timeOf(r["first_ms"]), timeOf(r["last_ms"]), numberOf(r["count"])})
	}
	return c
}

// isFound tells a map from nil.
func isFound(reply command.Reply) (bool, error) {
	v, _, _ := reply.Next()
	if v.Type != command.TypeMap && v.Type != command.TypeNil {
		return false, unexpected(reply)
	}
	return v.Type == command.TypeMap, nil
}

func textOf(reply command.Reply) string {
	v, _, _ := reply.Next()
	return string(v.Bytes)
}

func numberOf(reply command.Reply) int64 {
	n, _, _ := reply.CutInt()
	return n
}

func timeOf(reply command.Reply) time.Time { return time.UnixMilli(numberOf(reply)).UTC() }

func termsOf(reply command.Reply) Terms { return mapOf(reply, textOf) }

func numbersOf(reply command.Reply) map[string]int64 { return mapOf(reply, numberOf) }

func mapOf[T any](reply command.Reply, decode func(command.Reply) T) map[string]T {
	all := map[string]T{}
	for name, value := range reply.Fields() {
		all[name] = decode(value)
	}
	return all
}

func totalsOf(reply command.Reply) (t Totals) {
	numbers := numbersOf(reply)
	for name, field := range t.fields() {
		*field = numbers[name]
	}
	return t
}
