package check

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// Accounts share nothing with keys, so package accountcheck judges them apart, one customer at a time.

func isOnAccounts(op Op) bool { return len(op.Args) > 0 && accountcheck.IsCommand(op.Args[0]) }

func (o Op) onAccounts() accountcheck.Op {
	return accountcheck.Op{Words: o.Args, Reply: accountcheck.Decode(o.Args, o.Reply), Call: o.Call, Return: o.Return, Conn: o.Conn}
}

// stepsForAnAccount is about how many steps on keys take as long as one on an account.
const stepsForAnAccount = 400

// judgeAccounts returns the ops that are on keys.
func judgeAccounts(ops []Op, options Options, report *Report) (onKeys []Op) {
	if !slices.ContainsFunc(ops, isOnAccounts) {
		return ops
	}
	var onAccounts, tierChanges []accountcheck.Op
	for _, op := range ops {
		if !isOnAccounts(op) {
			onKeys = append(onKeys, op)
			continue
		}
		a := op.onAccounts()
		if onAccounts = append(onAccounts, a); accountcheck.SetsTier(a.Words) {
			tierChanges = append(tierChanges, a)
		}
		report.Lost += bit(a.Reply == accountcheck.Lost)
		report.Rejected += bit(accountcheck.DidNotRun(a.Reply))
	}
	if options.tierChanges != nil {
		tierChanges = options.tierChanges
	}
	search := accountcheck.Options{Tolerance: options.Tolerance, Patience: options.Patience / stepsForAnAccount, Stop: options.stop}
	for customer, history := range accountcheck.Histories(onAccounts, tierChanges) {
		report.Customers += bit(customer != "")
		switch f := accountcheck.Judge(history, search); f.Verdict {
		case accountcheck.Wrong:
			report.violate(Finding{Key: customer, Why: f.Why, Ops: f.Ops})
		case accountcheck.Undecided:
			report.doubt(Finding{Key: customer, Why: f.Why, Ops: f.Ops})
		}
	}
	return onKeys
}
