package quota

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// parseSpend reads "n key[=plan] ... [upto|force]".
func parseSpend(line string) command.Spend {
	words := strings.Fields(line)
	s := command.Spend{N: number(words[0])}
	for _, word := range words[1:] {
		key, plan, planned := strings.Cut(word, "=")
		switch option := map[string]command.Flags{"upto": command.FlagUpTo, "force": command.FlagForce, "refund": command.FlagRefund}[word]; {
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
		p.Unit, p.LengthMs = command.Fixed, pick[int64](w, 1, 5, 5, 7, 13, 40)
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
	if first := w.IntN(w.keys); first > 0 || w.IntN(3) > 0 {
		return w.spend(first)
	}
	return w.spendWith(0, command.Spend{N: 1 + w.Int64N(7), Options: command.FlagRefund})
}

// spend draws on the keys from the first-th on.
func (w *world) spend(first int) command.Command {
	return w.spendWith(first, command.Spend{N: w.Int64N(7), Options: pick(w, 0, 0, 0, command.FlagUpTo, command.FlagUpTo, command.FlagForce)})
}

func (w *world) spendWith(first int, s command.Spend) command.Command {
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
			m := NewMachine(capacity.Config{Chunks: 256, OffHeap: true, MaxMemoryBytes: 1 << 30})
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

// listedPeriods has each period in the books of the key b, by its start: [start end closed used allowance balance others].
func listedPeriods(m *Machine) map[int64][]int64 {
	periods := map[int64][]int64{}
	for l := (command.Listing{Of: command.Books, Prefix: []byte("b"), Count: 100}); ; {
		next, items := m.Browser.List(l, command.LatestStamp)
		for _, item := range items {
			for element := range command.Reply(item).Elements() {
				if figures, ok := element.Ints(nil); ok {
					periods[figures[0]] = figures
				}
			}
		}
		if l.Cursor = next; next == 0 {
			return periods
		}
	}
}

// Whatever a spender sends, with stamps on either side of a period's end: no period gives more than
// its allowance, a closed one never changes, and the books account for every unit that the counters have lost.
func TestTheBooksBalanceAndStayClosed(t *testing.T) {
	t.Parallel()
	const allowance, funds = 9, 20 + 20 + 20
	for seed := range uint64(1000) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		apply(m, parse("plan set p 9 4 10"), epoch)
		apply(m, parse("mset a 20, b 20, c 20"), epoch)
		seen, charged := map[int64][]int64{}, int64(0)
		for i := range 40 {
			w.nowMs += pick[int64](w, 0, 0, 1, 3)
			line := pick(w, "spend", fmt.Sprintf("hold x%d %d spend", i/4, w.ttlMs()))
			if i%4 == 3 && w.IntN(4) > 0 {
				line = fmt.Sprintf("close x%d 30000 spend", i/4)
			}
			reply := apply(m, parse(fmt.Sprint(line, " ", w.IntN(12), " a b=p c", pick(w, "", " upto"))), w.stamp())
			for element := range reply.Elements() {
				if _, isSpend := element.Spent(); isSpend && line[0] == 'c' {
					reply = element
				}
			}
			spent, _ := reply.Spent()
			if charged += spent.Amount; w.IntN(3) == 0 {
				m.Barrier(w.stamp())
			}
			for start, figures := range listedPeriods(m) {
				if old := seen[start]; figures[4] > allowance || old != nil && old[2] == 1 && !slices.Equal(old, figures) {
					t.Fatalf("seed %d: a period that was %v is %v", seed, old, figures)
				}
				seen[start] = figures
			}
		}
		var used, fromCounters, left int64
		for _, figures := range seen {
			used, fromCounters = used+figures[3], fromCounters+figures[5]+figures[6]
		}
		for _, key := range []string{"a", "b", "c"} {
			left += number(strings.Trim(apply(m, parse("strict get "+key), at(w.nowMs+1000)).String(), `"`))
		}
		if used != charged || left+fromCounters != funds {
			t.Fatalf("seed %d: %d were charged and %d are left, but the books have %d used and %d from counters", seed, charged, left, used, fromCounters)
		}
	}
}

func TestAPeriodIsKeptUntilThreeMoreHaveEnded(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("plan set p 9 0 10"), epoch)
	empty := m.Footprint()
	for ms := int64(0); ms < 100; ms += 10 {
		apply(m, parse("spend 1 b=p"), at(ms))
	}
	if m.Barrier(at(129)); len(listedPeriods(m)) != 1+books.KeptPeriods {
		t.Errorf("the books have %v", listedPeriods(m))
	}
	m.Barrier(at(100+10*books.HoursInAnyMonth) + record.IdGrace)
	if sweepAll(m); m.Footprint() != empty {
		t.Errorf("books that are not used still take room: %v", entries(stateOf(m)))
	}
}

func TestCustomersAreServedWhereNothingNewIsTaken(t *testing.T) {
	t.Parallel()
	for room, l := range map[string]*lanes{"store": newLanes(leastConfig), "share": newTenantsLanes(sharing(testShareBytes, "a:"))} {
		l.do(parse("plan set a:pro 9 0 1000"))
		l.do(parse("spend 1 a:old=a:pro"))
		customers := 0
		for l.do(parse(fmt.Sprintf("spend 1 a:%0300d=a:pro", customers))).Code() == 0 {
			customers++
		}
		l.grab("keys", "a:", new(int))
		l.now += command.Second
		for _, step := range [][2]string{
			{"spend 1 a:new=a:pro", "OOM"}, {"plan set a:new 9 0 1000", "OOM"},
			{"plan set a:pro 99999 0 1000", "OK"}, {"spend 500 a:promo a:old=a:pro a:paid", "[1 99499 500 "},
		} {
			if reply := l.do(parse(step[0])).String(); customers < 100 || !strings.HasPrefix(reply, step[1]) {
				t.Errorf("after %d customers in a %s, %s gets %s", customers, room, step[0], reply)
			}
		}
	}
}

func TestNewCustomersCallsAreClosedWhereNothingNewIsTaken(t *testing.T) {
	t.Parallel()
	fromFormat8(t, func(t *testing.T, f format.Number) {
		for room, l := range map[string]*lanes{"store": newLanes(leastConfig), "share": newTenantsLanes(sharing(testShareBytes, "a:"))} {
			l.m.SetFormat(f)
			call := func(verb string, i int) command.Reply {
				return l.do(parse(fmt.Sprintf("%s a:%d 999999 spend 5 a:%0100[2]d=a:pro", verb, i)))
			}
			l.do(parse("plan set a:pro 9 0 month1"))
			open := 0
			for call("hold", open).Code() == 0 {
				open++
			}
			if reply := call("hold", open); open < 100 || reply.Code() != command.CodeOOM {
				t.Fatalf("after %d holds in a %s, one more gets %v", open, room, reply)
			}
			for i := range open {
				if reply := call("close", i); reply.Code() != 0 {
					t.Fatalf("in a full %s, close %d of %d gets %v", room, i, open, reply)
				}
			}
		}
	})
}

// The key has no counter that would remember the time.
func TestNoCommandFallsBackIntoAPeriodThatWasSeenToEnd(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("plan set p 100 0 1000"), epoch)
	apply(m, parse("spend 100 b=p"), at(990))
	apply(m, parse("spend 0 b=p"), at(1001))
	if got := apply(m, parse("spend 1 b=p"), at(995)).String(); got != "[1 99 1 999 1]" {
		t.Errorf("a spend with an older stamp gets %s", got)
	}
}

// A Go client encodes its own commands. Whichever of them pass validation must answer within their bounds,
// and those of a spender must leave the counters with no more than they had.
func TestSpendsWithAlteredBytes(t *testing.T) {
	t.Parallel()
	valid := 0
	for seed := range uint64(300) {
		w, m := newWorld(firstSeedWithPlans+seed), NewMachine(worldConfig)
		for _, line := range []string{"plan set a 5 2 month31", "plan set b 5 2 month1", "mset a 9, b 9, c 9, d 9"} {
			apply(m, parse(line), epoch)
		}
		for range 200 {
			c := w.underPlans()
			if c[w.IntN(len(c))] ^= 1 << w.IntN(8); c.Validate() != nil || c.Kind() == command.KindPlan ||
				slices.ContainsFunc(slices.Collect(c.Ops()), func(op command.Op) bool { return op.Access() == command.AccessAdmin }) {
				continue
			}
			valid++
			if reply := apply(m, c, w.stamp()); !reply.Valid() || len(reply) > price.MaxReplyBytes(unnumbered(c).Decoded().Parts) {
				t.Fatalf("seed %d: %v gets %v", seed, c, reply)
			}
		}
		for _, key := range []string{"a", "b", "c", "d"} {
			if reply := apply(m, parse("debit "+key+" 10"), command.LatestStamp).String(); strings.HasPrefix(reply, "[1 ") {
				t.Fatalf("seed %d: %s had 9, and a debit of 10 gets %s", seed, key, reply)
			}
		}
	}
	if valid < 10_000 {
		t.Errorf("only %d were valid", valid)
	}
}

func TestAnOpenCallUnderAPlanNeedsNoMarginForGrowth(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"plan set p 99 0 month1", "set k 5", "hold g 999 spend 5 k=p", "hold h 999 spend 5 missing=p"} {
		apply(m, parse(line), epoch)
	}
	m.Barrier(at(1))
	sweepAll(m)
	for _, head := range []string{"hold %s 999 ", "close %s 30000 "} {
		if need := m.finder.Find(nil, parse(fmt.Sprintf(head, "h")+"spend 9 missing=p"), at(2)).Greatest(); need >= store.NeedSmallGrowth {
			t.Errorf("%son a key with only an allowance has need %d", head, need)
		}
		c := parse(fmt.Sprintf(head, "g") + "spend 9 k=p")
		unpaid := price.RecordsGrowth(c.Decoded().Parts).MemoryBytes
		for _, f := range m.finder.Find(nil, c, at(2)) {
			unpaid -= int64(f.PaidBytes + f.PrepaidBytes)
		}
		before := m.Footprint()
		if apply(m, c, at(2)); unpaid != 0 || !m.Footprint().Within(before) {
			t.Errorf("%sasks a share for %d bytes, and takes the store from %v to %v", head, unpaid, before, m.Footprint())
		}
	}
}
