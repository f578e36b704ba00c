package check

import (
	"cmp"
	"math/big"
	"slices"
)

// narrow cuts down the candidates where all of them only add to, debit or read
// one counter that time cannot change. Otherwise plain is false.
//
// There an add can always go sooner than a lost command: that changes no
// balance which anybody saw, and starves no debit. So if there is an order,
// there is one in which each run of lost commands is sorted, with adds first,
// and ends at a command that saw a balance. A run is then a set whose sum is
// known, and we start only on those sets that can be completed.
//
// What is left out here has been tried, earlier in the run, and has failed. So
// a dead end is still a dead end however it is reached.
func (s *search) narrow(candidates []*command) (kept []*command, plain bool) {
	due := candidates[0]
	balance, steady := s.state[due.slots[0]].steadyBalance()
	if !steady || slices.ContainsFunc(candidates, func(c *command) bool { return c.plain == nil }) {
		return candidates, false
	}
	previous := s.lastOfPlainRun()
	var gaps []int64
	var lost []*command
	for _, c := range candidates {
		switch {
		case c.lost && (previous == nil || inRunOrder(previous, c) < 0):
			lost = append(lost, c)
		case c.plain.sighted:
			kept, gaps = append(kept, c), append(gaps, c.plain.saw-balance)
		case !c.lost && previous == nil:
			kept = append(kept, c)
		}
	}
	slices.SortFunc(lost, inRunOrder)
	return append(kept, s.openers(lost, gaps)...), true
}

// lastOfPlainRun is the command just placed, if narrow chose it and it is lost.
func (s *search) lastOfPlainRun() *command {
	if s.lostRun() > 0 && s.path[len(s.path)-1].choice.plain {
		return s.path[len(s.path)-1].command
	}
	return nil
}

// inRunOrder puts adds before debits, and large amounts first, because small
// ones are the most useful later. Twins stay in the order of their calls.
func inRunOrder(a, b *command) int {
	x, y := a.plain.delta, b.plain.delta
	return cmp.Or(cmp.Compare(bit(x < 0), bit(y < 0)), cmp.Compare(abs(y), abs(x)), a.index-b.index)
}

// openers keeps each lost command that, with some of those after it, may add up
// to one of the gaps.
func (s *search) openers(lost []*command, gaps []int64) (kept []*command) {
	later := subsetSums{bits: big.NewInt(1)}
	for _, c := range slices.Backward(lost) {
		if slices.ContainsFunc(gaps, func(gap int64) bool { return later.mayHave(gap - c.plain.delta) }) {
			kept = append(kept, c)
		}
		later.add(c.plain.delta)
	}
	s.steps += len(lost) / 4
	slices.Reverse(kept)
	return kept
}

// subsetSums is every sum that some of the numbers added so far can make.
type subsetSums struct {
	least, most int64
	// Bit i stands for least+i. Past maxSumBits it is nil, and only the bounds are known.
	bits *big.Int
}

const maxSumBits = 1 << 13

func (s *subsetSums) add(n int64) {
	s.least, s.most = s.least+min(n, 0), s.most+max(n, 0)
	if s.most-s.least > maxSumBits {
		s.bits = nil
		return
	}
	// A negative number moves least instead, which comes to the same shift.
	s.bits.Or(s.bits, new(big.Int).Lsh(s.bits, uint(abs(n))))
}

func (s *subsetSums) mayHave(n int64) bool {
	return s.least <= n && n <= s.most && (s.bits == nil || s.bits.Bit(int(n-s.least)) == 1)
}

// steadyBalance is the balance of a counter that time alone cannot change.
func (e entry) steadyBalance() (balance int64, steady bool) {
	balance, fits := e.value.int64()
	return balance, fits && abs(balance) < 1<<60 && e.kind <= counter && !e.mortal && e.parked == noneParked && len(e.holds) == 0
}

// plainPosting is nil unless the command is one add that does not lower the
// balance, one debit or one read.
func plainPosting(c *command) *posting {
	if len(c.keys) > 1 || len(c.clauses) > 1 || len(c.clauses[0].actions) != 1 {
		return nil
	}
	a := &c.clauses[0].actions[0]
	if p, ok := postingOf(c, a); ok && a.n >= 0 {
		return &p
	}
	return nil
}
