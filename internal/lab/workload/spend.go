package workload

import (
	"fmt"
	"strconv"
)

// A "spend" and each "then" behind it are the keys of one SPEND. A key with an allowance is spent
// under a plan of its own, and is no counter that is loaded or audited. The others are.

func (c Check) isSource() bool { return c.Op == "spend" || c.Op == "then" }

// validateSource is for any check, which follows those before it.
func (c Check) validateSource(before []Check) error {
	switch {
	case c.Op == "then" && (len(before) == 0 || !before[len(before)-1].isSource()):
		return fmt.Errorf("check %d: then must follow a spend or another then", len(before)+1)
	case c.isSource() && (c.Amount != 0 || c.Limit != 0 || c.Allowance < 0 || c.PeriodMs < 0), !c.isSource() && c.Allowance != 0:
		return fmt.Errorf("check %d: a spend or a then may have an allowance and its period_ms, and no amount or limit", len(before)+1)
	}
	return nil
}

func (c Check) planName() string { return fmt.Sprint("bench-", c.Allowance, "-", c.PeriodMs) }

// prepareSource completes the plan of such a check.
func (p *checkPlan) prepareSource() {
	if p.words -= bit(p.Op == "then"); p.Allowance > 0 { // which has no amount
		p.rest, p.words = AppendCommand(nil, "PLAN", p.planName())[len("*2\r\n"):], p.words+2
	}
}

func (s *Stream) planCommands() (commands [][]string) {
	for _, c := range s.Checks {
		args := []string{"TH.PLAN", "SET", c.planName(), "ALLOWANCE", strconv.FormatInt(c.Allowance, 10), "ZONE", "Europe/Stockholm"}
		if c.PeriodMs > 0 {
			args = append(args[:len(args)-2], "EVERY", strconv.FormatInt(c.PeriodMs, 10))
		}
		if c.Allowance > 0 {
			commands = append(commands, args)
		}
	}
	return commands
}

// readSpend takes the numbers of the SPEND that begins at a check, and notes each key's share.
func (f *flight) readSpend(p *plan, first int, ints []int64, shares *shares) (size int, fits bool) {
	sources := 1
	for first+sources < len(p.checks) && p.checks[first+sources].Op == "then" {
		sources++
	}
	if size = 4 + sources; len(ints) < size {
		return size, false
	}
	had, available, amount, n := ints[0], ints[1], ints[2], f.amountFor(&p.checks[first])
	fits = available >= 0 && (had == 1 || had == 0 && available+amount < n)
	for i, share := range ints[4:size] {
		shares[first+i], amount, fits = share, amount-share, fits && share >= 0
	}
	return size, fits && amount == 0
}
