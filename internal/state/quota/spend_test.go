package quota

import (
	"math"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// parseSpend reads "n key[=plan] ... [upto|force]".
func parseSpend(line string) command.Spend {
	words := strings.Fields(line)
	s := command.Spend{N: number(words[0])}
	for _, word := range words[1:] {
		key, plan, planned := strings.Cut(word, "=")
		switch option := map[string]command.Flags{"upto": command.FlagUpTo, "force": command.FlagForce}[word]; {
		case option != 0:
			s.Options |= option
		case planned:
			s.Sources = append(s.Sources, command.Source{Key: []byte(key), Plan: []byte(plan)})
		default:
			s.Sources = append(s.Sources, command.Source{Key: []byte(key)})
		}
	}
	return s
}

// parsePlan reads "get name", "del name", or "set name allowance overdraft length_ms|monthDAY [prefix]".
func parsePlan(line string) command.Op {
	words := append(strings.Fields(line), "")
	switch name := []byte(words[1]); words[0] {
	case "get":
		return command.GetPlan(name)
	case "del":
		return command.DeletePlan(name)
	}
	p := command.Plan{Allowance: number(words[2]), Overdraft: number(words[3]), Prefix: []byte(words[5])}
	if day, monthly := strings.CutPrefix(words[4], "month"); monthly {
		p.From = number(day)
	} else {
		p.Unit, p.LengthMs = command.Fixed, number(words[4])
	}
	return command.SetPlan([]byte(words[1]), &p)
}

// withSourcesApart replaces each TH.SPEND among some checks with its sources.
func withSourcesApart(checks []command.Command) (parts []command.Command) {
	for _, check := range checks {
		for op := range check.Ops() {
			parts = append(parts, op.Append(nil))
		}
	}
	return parts
}

func (w *world) underPlans() command.Command {
	name := []byte(pick(w, "b", "a"))
	switch w.IntN(16) {
	case 0, 1, 11:
		p := command.Plan{Allowance: pick[int64](w, 0, 3, 8, math.MaxInt64), Overdraft: pick[int64](w, 0, 0, 2, math.MaxInt64)}
		p.Unit, p.LengthMs = command.Fixed, pick[int64](w, 1, 5, 5, 13)
		return command.SetPlan(name, &p).Append(nil)
	case 2:
		dropBooks := command.Op{Kind: command.KindDel, Flags: command.FlagBooks, Key: []byte("a")}
		return pick(w, command.DeletePlan(name), dropBooks).Append(nil)
	case 3, 4, 5:
		return w.group(command.KindAll, func() command.Command {
			return pick(w, w.spend(w.IntN(w.keys)), w.spend(0), w.op(command.KindReserve), w.op(command.KindDebit))
		})
	case 6, 7, 8, 9, 10:
		c := jointOf(pick(w, command.KindHold, command.KindHold, command.KindClose), pick(w, "h", "x", "y"), 8+w.ttlMs(), w.spend(0))
		c.SetArrival(w.stamp() - 8*command.Millisecond)
		return c
	}
	return w.spend(w.IntN(w.keys))
}

// spend draws on the keys from the first-th on.
func (w *world) spend(first int) command.Command {
	s := command.Spend{N: w.Int64N(7), Options: pick(w, 0, 0, 0, command.FlagUpTo, command.FlagUpTo, command.FlagForce)}
	if w.IntN(30) == 0 {
		s.N = math.MaxInt64
	}
	for i := first; i < w.keys; i++ {
		s.Sources = append(s.Sources, command.Source{Key: []byte{'a' + byte(i)}, Plan: pick(w, nil, nil, []byte("b"), []byte("b"), []byte("b@a"))})
	}
	return s.Append(nil)
}

func BenchmarkSpend(b *testing.B) {
	const customers = 200_000
	for name, line := range map[string]string{
		"two debits": "all debit K:a 1, debit K:b 1", "two credits": "spend 1 K:a K:b",
		"allowance": "spend 1 K=pro", "promotion, allowance and prepaid": "spend 1 K:promo K=pro K:b",
	} {
		b.Run(name, func(b *testing.B) {
			m := NewMachine(Config{Chunks: 256, OffHeap: true, MaxMemoryBytes: 1 << 30})
			defer m.Close()
			apply(m, parse("plan set pro 1000000000 0 month1"), epoch)
			commands := make([]command.Command, customers)
			for i := range commands {
				key := string(benchKey(i))
				apply(m, parse(strings.ReplaceAll("mset K:a 1000000000, K:b 1000000000", "K", key)), epoch)
				commands[i] = parse(strings.ReplaceAll(line, "K", key))
			}
			b.ResetTimer()
			for i := 0; i < b.N; i += 100 {
				m.Apply(commands[i%customers:][:100], epoch, nil)
				if i%10_000 == 0 {
					m.Recycle(m.TakeChanges())
				}
			}
		})
	}
}
