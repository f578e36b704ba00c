package accountcheck

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

// An Op is one command as its client saw it.
type Op struct {
	Words []string
	// Reply is [Lost] if the command may run once, at any later time. Any other error but [Err] means that it never runs.
	Reply any
	// Call and Return are in Unix nanoseconds.
	Call, Return int64
	// Conn names a connection, on which the commands of a customer keep their order. Zero promises none.
	// Those that have the same Call must be listed in the order in which they were sent.
	Conn uint64
	// Copy, if set, says that the command went to a copy of the store, such as a restored backup, in that
	// span of time. Call and Return then tell when the copy was taken.
	Copy *Span
	// Via is for people: the port that the command was sent to.
	Via string
}

// A Span is in Unix nanoseconds.
type Span struct{ From, To int64 }

func (op Op) String() string {
	return fmt.Sprintf("[%d, %d] %s: %s -> %v", op.Call, op.Return, strings.TrimSpace(op.Via+" conn "+fmt.Sprint(op.Conn)), strings.Join(op.Words, " "), op.Reply)
}

// DidNotRun is true of the errors that say nothing about the accounts.
func DidNotRun(reply any) bool {
	_, failed := reply.(Error)
	return failed && reply != Err && reply != Lost
}

// IsCommand tells the names of the commands on accounts and tiers from all others.
func IsCommand(name string) bool {
	return slices.ContainsFunc([]string{"TH.TIER", "TH.ACCOUNT", "TH.CHARGE", "TH.BEGIN", "TH.END", "TH.GRANT", "TH.REFUND"},
		func(known string) bool { return strings.EqualFold(name, known) })
}

// SetsTier is true of a TH.TIER SET.
func SetsTier(words []string) bool {
	o, ok := parse(words)
	return ok && o.verb == "TIER SET"
}

// Histories yields what [Judge] takes: the ops of each customer, with the changes of the tiers that it can use.
// Those come from tierChanges, which must have every TH.TIER SET. The ops that are about no customer go by the name "".
func Histories(ops, tierChanges []Op) iter.Seq2[string, []Op] {
	byCustomer, byTier := map[string][]Op{}, map[string][]Op{}
	for _, op := range ops {
		if name := Customer(op.Words); !SetsTier(op.Words) {
			byCustomer[name] = append(byCustomer[name], op)
		}
	}
	for _, op := range tierChanges {
		if o, _ := parse(op.Words); op.Reply != Err && !DidNotRun(op.Reply) {
			op.Conn = 0 // to share a tier is not to share a customer
			byTier[o.path] = append(byTier[o.path], op)
		}
	}
	return func(yield func(string, []Op) bool) {
		for _, name := range slices.Sorted(maps.Keys(byCustomer)) {
			if !yield(name, withTiers(byCustomer[name], byTier)) {
				return
			}
		}
	}
}

// withTiers adds the changes of the tiers that the ops name, and of those that the changes name in turn.
func withTiers(ops []Op, byTier map[string][]Op) []Op {
	added := map[string]bool{}
	for i := 0; i < len(ops); i++ {
		o, _ := parse(ops[i].Words)
		named := []string{o.options["tier"], o.options["members"]}
		if o.verb == "TIER GET" {
			named = append(named, o.path)
		}
		for _, tier := range named {
			if !added[tier] {
				added[tier], ops = true, append(ops, byTier[tier]...)
			}
		}
	}
	return ops
}
