package money

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// group is the checks of a TH.ALL, TH.SPEND, TH.HOLD or TH.CLOSE, which are granted together or not at all:
//
//	open, judge, commit, save
//
// It works on the command's own ops, and leaves in each N what that key is charged.
type group struct {
	e      *Checker
	checks []check
	// cells has each key's at the index of its first check. Only if the checks would change them while they are judged are they tried on copies.
	cells, copies []record.Cell

	// flags are those of all the checks together.
	flags command.Flags
	// hasReserve and sharesKeys let most groups pass by the rules for those.
	hasReserve, sharesKeys bool
	// wellTyped means that each check suits its key, and the other checks on that key.
	wellTyped bool
	// changesRates means that some limit may get another rate or period.
	changesRates bool
	// repeat means that an earlier try has charged all the checks, so that this one changes nothing.
	repeat bool
	// spending is in use only if the group has a SPEND.
	spending spending
}

// check is one of a group.
type check struct {
	meter.Meter
	cell    *record.Cell
	verdict meter.Verdict
	// first is the index of the first check on its key.
	first int
}

func (g *group) hasSpend() bool { return g.flags.Any(command.SourceFlags) }

// open brings the keys of some ops up to the command's time.
func (g *group) open(ops command.Parts) {
	if len(ops) > cap(g.checks) {
		g.checks, g.cells = make([]check, len(ops)), make([]record.Cell, len(ops))
	}
	g.checks = g.checks[:len(ops)]
	g.flags, g.hasReserve, g.sharesKeys, g.wellTyped, g.changesRates = 0, false, false, true, false
	var seen uint64 // a bit for the hash of each key
	for i := range ops {
		seen = g.openCheck(i, &ops[i].Op, seen)
	}
}

func (g *group) openCheck(i int, op *command.Op, seen uint64) (seenNow uint64) {
	k, c, key := &g.checks[i], &g.cells[i], g.e.store.Lookahead.KeyOf(op)
	bit := uint64(1) << (key.Position() % 64)
	if k.first = i; seen&bit != 0 && g.findEarlier(k, key, op) {
		c = &g.cells[k.first]
	} else if g.e.txn.OpenForWrite(c, key); c.Kind != record.Needs[op.Kind] && !g.e.store.Suits(c, record.Needs[op.Kind]) {
		g.wellTyped = false
	}
	k.cell, g.flags = c, g.flags|op.Flags
	if k.Set(op, c.Now); op.Kind == command.KindReserve {
		g.hasReserve = true
	} else if op.Kind != command.KindDebit && g.wellTyped && k.ChangesRate(c) {
		g.changesRates = true
	}
	return seen | bit
}

// findEarlier reports whether a check that is being opened shares the cell of an earlier one.
func (g *group) findEarlier(k *check, key *table.Key, op *command.Op) (shares bool) {
	for i := range k.first {
		if first := &g.checks[i]; first.cell.Key.Equal(key) {
			k.first, g.sharesKeys = i, true
			g.wellTyped = g.wellTyped && record.Needs[first.Kind] == record.Needs[op.Kind]
			return true
		}
	}
	return false
}

// judge judges each check as if those before it that had room were charged. It changes no cell, since the command may yet fail.
func (g *group) judge() (granted bool) {
	cells := g.cellsToTry()
	granted, g.repeat = true, false
	for i := range g.checks {
		k := &g.checks[i]
		c := &cells[k.first]
		if k.IsSource() {
			k.verdict = g.spending.judge(i, cells)
		} else {
			k.verdict = g.e.judge(&k.Meter, c)
		}
		if g.sharesKeys {
			g.try(i, c)
		}
		granted = granted && k.verdict.Room()
	}
	if g.sharesKeys && g.hasSpend() {
		g.spending.forgetTries()
	}
	return granted
}

// cellsToTry returns the cells at their checks' rates. They are copies if that is a change, or if one check must see another's charge.
func (g *group) cellsToTry() []record.Cell {
	if !g.changesRates && !g.sharesKeys {
		return g.cells
	}
	g.copies = append(g.copies[:0], g.cells[:len(g.checks)]...)
	g.adoptRates(g.copies)
	return g.copies
}

func (g *group) adoptRates(cells []record.Cell) {
	for i := range g.checks {
		g.checks[i].AdoptRate(&cells[g.checks[i].first])
	}
}

// try charges a check that has been judged to the copy of its cell.
func (g *group) try(i int, c *record.Cell) {
	k := &g.checks[i]
	if earlier := g.opensSameHold(i); earlier != nil {
		k.verdict = g.e.judgeRepeat(k.Op, earlier.N)
	}
	switch {
	case !k.verdict.Charges(k.Op, k.verdict.Room()):
	case k.IsSource():
		g.spending.try(i, c)
	default:
		k.Charge(c, record.Spent(k.Op))
	}
}

// overflows reports whether some balance would end up too large for its reply.
func (g *group) overflows(granted bool) bool {
	for i := range g.checks {
		k := &g.checks[i]
		balance := k.BalanceAfter(k.cell.Balance, k.verdict.Charges(k.Op, granted))
		if g.sharesKeys {
			balance = g.afterLaterChecks(i, balance, granted)
		}
		if k.first == i && !balance.Fits() {
			return true
		}
	}
	return false
}

func (g *group) afterLaterChecks(first int, balance int128.Int, granted bool) int128.Int {
	for i := first + 1; i < len(g.checks); i++ {
		if k := &g.checks[i]; k.first == first {
			balance = k.BalanceAfter(balance, k.verdict.Charges(k.Op, granted))
		}
	}
	return balance
}

// commit charges what the verdicts say, and counts them.
func (g *group) commit(granted bool) {
	if !granted {
		g.noteRefusals()
	}
	if g.changesRates && !g.repeat {
		g.adoptRates(g.cells)
	}
	for i := range g.checks {
		switch k := &g.checks[i]; {
		case !k.verdict.Charges(k.Op, granted):
		case k.IsSource():
			g.spending.charge(i)
		default:
			g.e.charge(&k.Meter, k.cell)
		}
	}
	if g.hasSpend() {
		g.spending.save()
	}
	if g.e.txn.Tallies() {
		g.tally(granted)
	}
}

// tally counts the group once for each tenant in it, and blames only the keys that had no room.
func (g *group) tally(granted bool) {
	counted := make([]*usage.Account, 0, 8)
	for i := range g.checks {
		k := &g.checks[i]
		if !txn.AsksForQuota(k.Op) || k.KeepsNumber() {
			continue
		}
		account := g.e.txn.Usage.Of(k.Key)
		if !slices.Contains(counted, account) {
			account.CountVerdict(granted)
			counted = append(counted, account)
		}
		if !k.verdict.Room() {
			account.CountRefusedKey(k.Key)
		}
	}
}

// report appends the group's reply: its own verdict, and then each check's reply.
func (g *group) report(verdict bool) {
	count := len(g.checks) // as their sender counts them, for whom a SPEND is one
	for i := 0; g.hasSpend() && i < len(g.checks); i++ {
		count -= int(record.OneIf(g.checks[i].Flags.Any(command.FlagThen)))
	}
	t := g.e.txn
	t.Out = command.AppendInt(command.AppendArray(t.Out, 1+count), record.OneIf(verdict))
	for i := range g.checks {
		if k := &g.checks[i]; !k.IsSource() {
			g.e.report(&k.Meter, k.cell, k.verdict)
		} else if k.Flags.Any(command.FlagSpend) {
			t.Out = g.spending.report(t.Out, i)
		}
	}
}

// save ends the command, even one that has failed: its keys have been brought up to its time.
func (g *group) save() {
	for i := range g.checks {
		if k := &g.checks[i]; k.first == i {
			g.e.txn.EndDebtIfMadeGood(k.cell) // a check may be a refund
			g.e.store.Save(k.cell)
		}
	}
}
