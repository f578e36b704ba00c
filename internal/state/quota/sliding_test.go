package quota

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func slideOf(n, limit, periodMs int64) command.Command {
	return command.Op{Kind: command.KindSlide, Key: []byte("k"), N: n, Limit: limit, PeriodMs: periodMs}.Append(nil)
}

func TestSlidingWindowStories(t *testing.T) {
	slide := func(n int64) command.Command { return slideOf(n, 10, 1600) }
	hold := func(n int64) command.Command { return jointOf(command.KindHold, "h", 60_000, slide(n)) }
	closing := func(n int64) command.Command { return jointOf(command.KindClose, "h", 60_000, slide(n)) }
	flagged := func(n int64, flags command.Flags) command.Command {
		op, _ := slide(n).Op()
		op.Flags = flags
		return op.Append(nil)
	}
	type step struct {
		ms      int64
		command command.Command
		want    string
	}
	for name, steps := range map[string][]step{
		"grants come back one by one": {{0, slide(6), "[1 4 0 1700]"}, {850, slide(4), "[1 0 0 1650]"}, {1699, slide(1), "[0 0 1 801]"},
			{1700, slide(7), "[0 6 800 800]"}, {2500, slide(0), "[1 10 0 0]"}, {2500, parse("exists k"), "0"}},
		"too much":            {{0, slide(11), "[0 10 -1 0]"}, {0, parse("exists k"), "0"}},
		"a longer period":     {{0, slide(6), "[1 4 0 1700]"}, {500, slideOf(5, 10, 16_000), "[0 4 16500 16500]"}, {9000, slideOf(0, 10, 16_000), "[1 4 0 8000]"}},
		"a shorter period":    {{0, slide(6), "[1 4 0 1700]"}, {500, slideOf(5, 10, 160), "[1 5 0 170]"}},
		"a close gives back":  {{0, hold(4), "[1 [1 6 0 1700]]"}, {500, hold(9), "[1 [1 1 0 1700]]"}, {600, closing(2), "[1 [1 8 0 1600]]"}},
		"but not of others":   {{0, hold(9), "[1 [1 1 0 1700]]"}, {1700, slide(10), "[1 0 0 1700]"}, {1800, closing(0), "[1 [1 0 0 1600]]"}},
		"a close overdraws":   {{0, hold(4), "[1 [1 6 0 1700]]"}, {500, closing(13), "[1 [1 0 0 1700]]"}, {1700, slide(0), "[1 1 0 500]"}},
		"newest refunded":     {{0, slide(3), "[1 7 0 1700]"}, {500, slide(3), "[1 4 0 1700]"}, {600, flagged(4, command.FlagRefund), "[1 8 0 1100]"}},
		"the count saturates": {{0, slide(3), "[1 7 0 1700]"}, {500, flagged(math.MaxInt64, command.FlagForce), "[0 0 -1 1700]"}, {2200, slide(1), "[1 9 0 1700]"}},
		"inspected": {{0, slide(6), "[1 4 0 1700]"}, {800, slide(1), "[1 3 0 1700]"}, {1700, parse("type k"), "sliding"},
			{1700, parse("inspect k").Strict(), `["kind" "sliding" "ttl_ms" 800 "used" 1]`}},
	} {
		m := NewMachine(capacity.Config{Chunks: 1})
		for i, s := range steps {
			if got := apply(m, s.command, at(s.ms)).String(); got != s.want {
				t.Errorf("%s, step %d: got %s, want %s", name, i, got, s.want)
			}
			m = restore(t, capacity.Config{Chunks: 1}, snapshot(m))
		}
	}
}

// The count lies between those of two true logs: one of the period, and one that is a sixteenth longer.
func TestASlidingWindowAgainstATrueLog(t *testing.T) {
	type grant struct {
		at command.Time
		n  int64
	}
	for seed := range uint64(200) {
		random, m := rand.New(rand.NewPCG(seed, 0)), NewMachine(capacity.Config{Chunks: 1})
		limit, periodMs := 40+random.Int64N(1<<random.IntN(62)), 1+random.Int64N(1<<random.IntN(30))
		period, now := command.Time(periodMs)*command.Millisecond, epoch
		var log []grant
		within := func(span command.Time) (sum int64) {
			for _, g := range log {
				sum += g.n * record.OneIf(g.at >= now-span)
			}
			return sum
		}
		for range 300 {
			now += 1 + command.Time(random.Int64N(int64(period)/20))
			n := random.Int64N(limit / 10)
			var got [4]int64
			_, rest, _ := apply(m, slideOf(n, limit, periodMs), now).CutArray()
			for i := range got {
				got[i], rest, _ = rest.CutInt()
			}
			if got[0] == 1 {
				log = append(log, grant{now, n})
			}
			least, most := within(period), within(period+period/16-1)
			if used := limit - got[1]; used < least || used > most || got[0] == 0 && n <= got[1] {
				t.Fatalf("seed %d: %d of %d got %v, but true logs have %d and %d", seed, n, limit, got, least, most)
			}
			for _, early := range []int64{0, 1} {
				if got[0] == 0 && got[2] > early {
					retried := apply(restore(t, capacity.Config{Chunks: 1}, snapshot(m)), slideOf(n, limit, periodMs), now.PlusMs(got[2]-early))
					if granted := retried.String()[1] == '1'; granted != (early == 0) {
						t.Fatalf("seed %d: after %v, a retry that is %d ms early gets %v", seed, got, early, retried)
					}
				}
			}
		}
	}
}
