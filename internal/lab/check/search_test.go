package check

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"
)

func storyFile(t *testing.T, name string) []Op {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return story(string(text))
}

// The simulator's seed 423469 lost sixteen replies in a row on one counter, and
// an earlier search gave up on them.
func TestManyLostAddsAndDebits(t *testing.T) {
	ops := storyFile(t, "seed-423469.txt")
	if report := Recording(ops, Options{}); report.Err() != nil || report.Steps > 10_000 {
		t.Errorf("after %d steps: %v", report.Steps, report.Err())
	}
	i := slices.IndexFunc(ops, func(op Op) bool { return op.Reply == Int(157) })
	ops[i].Reply = Int(449)
	if report := Recording(ops, Options{}); !errors.Is(report.Err(), ErrWrong) {
		t.Errorf("with balances that they cannot all give: %v", report.Err())
	}
}

// This is a recording of the simulator's in format 7, with seven more replies erased. Without
// views, not even DefaultPatience is enough for it.
func TestManyLostOnJoinedKeys(t *testing.T) {
	ops, options := storyFile(t, "joined-keys.txt"), Options{Tolerance: time.Second, Patience: 40_000}
	for i := range ops {
		ops[i].Format7 = true
	}
	if report := Recording(ops, options); report.Err() != nil {
		t.Error(report.Err())
	}
	ops[len(ops)-2].Reply = Bulk("77")
	if report := Recording(ops, options); report.Err() == nil {
		t.Error("it passed with a wrong last read")
	}
}

// viewsAccept goes straight to the second search, which small recordings never need.
func viewsAccept(ops []Op) bool {
	var report Report
	for name, commands := range partition(ops, &report) {
		g := newGroup(name, commands, Options{Patience: DefaultPatience}, &report)
		g.prepareSearch()
		if r, _ := g.deepen(true); r != found {
			return false
		}
	}
	return true
}

// plainLimiter is a naive bucket or window of 10 in 200 ms, for making up recordings.
type plainLimiter struct{ fullAt, used, endsAt int64 }

const limit, periodMs, tokenMs = 10, 200, periodMs / limit

func (l *plainLimiter) do(verb string, n, nowMs int64) string {
	if verb == "TH.WINDOW" {
		return l.window(n, nowMs)
	}
	debt := max(l.fullAt-nowMs, 0)
	if lack := debt + n*tokenMs - periodMs; lack > 0 {
		return Ints(0, (periodMs-debt)/tokenMs, lack, debt)
	}
	debt += n * tokenMs
	l.fullAt = nowMs + debt
	return Ints(1, (periodMs-debt)/tokenMs, 0, debt)
}

func (l *plainLimiter) window(n, nowMs int64) string {
	if nowMs >= l.endsAt {
		l.used, l.endsAt = 0, (nowMs/periodMs+1)*periodMs
	}
	left := l.endsAt - nowMs
	if l.used+n > limit {
		return Ints(0, limit-l.used, left, left)
	}
	l.used += n
	return Ints(1, limit-l.used, 0, left)
}

// limiterRecording is a right recording of one key. Half of its lost commands ran.
func limiterRecording(random *rand.Rand, verb string, count int, gapMs int64, lostShare float64) (ops []Op) {
	var limiter plainLimiter
	nowMs := int64(1000)
	for range count {
		nowMs += random.Int64N(gapMs + 1)
		n := 1 + random.Int64N(3)
		op := Op{Call: (nowMs - random.Int64N(10)) * 1e6, Return: (nowMs + random.Int64N(10)) * 1e6}
		op.Args = []string{verb, "k", strconv.FormatInt(n, 10), strconv.Itoa(limit), strconv.Itoa(periodMs)}
		if random.Float64() >= lostShare {
			op.Reply = limiter.do(verb, n, nowMs)
		} else if random.IntN(2) == 0 {
			limiter.do(verb, n, nowMs)
		}
		ops = append(ops, op)
	}
	return ops
}

// bruteForceAccepts tries the model on every order of a one-key recording.
func bruteForceAccepts(ops []Op) bool {
	var report Report
	for name, commands := range partition(ops, &report) {
		g := newGroup(name, commands, Options{Tolerance: time.Millisecond}, &report)
		return someOrderFits(g, state{{}}, g.commands)
	}
	return true
}

func someOrderFits(g *group, s state, left []*command) bool {
	due := int64(never)
	for _, c := range left {
		due = min(due, c.ret)
	}
	for i, c := range left {
		if due == never || c.call > due {
			break
		}
		if slices.ContainsFunc(left[:i], func(earlier *command) bool { return c.conn != 0 && earlier.conn == c.conn }) {
			continue
		}
		latest := c.ret
		if c.lost {
			latest = due
		}
		outcomes, _ := c.step(s, g.now(c, latest))
		for _, after := range outcomes {
			if !(c.lost && after.equal(s)) && someOrderFits(g, after, slices.Concat(left[:i], left[i+1:])) {
				return true
			}
		}
	}
	return due == never
}

func TestLimitersAgreeWithBruteForce(t *testing.T) {
	for _, verb := range []string{"TH.TAKE", "TH.WINDOW"} {
		verdicts := map[bool]int{}
		for seed := range *seeds {
			random := rand.New(rand.NewPCG(seed, 0))
			ops := limiterRecording(random, verb, 9, 30, 0.4)
			if report := Recording(ops, Options{}); report.Err() != nil {
				t.Fatalf("seed %d, unspoilt: %v", seed, report.Err())
			}
			ops = spoil(ops, random)
			for i := range ops {
				ops[i].Conn = 0
			}
			want, report := bruteForceAccepts(ops), Recording(ops, Options{})
			if verdicts[want]++; report.Undecided > 0 || want != (report.Wrong == 0) {
				t.Errorf("seed %d: brute force says %v, and we say %v\n%v", seed, want, report.Err(), ops)
			}
		}
		if t.Log(verb, verdicts); verdicts[true] < 40 || verdicts[false] < 40 {
			t.Errorf("too one-sided to mean much: %v", verdicts)
		}
	}
}

func TestHotLimitersWithLostReplies(t *testing.T) {
	for _, verb := range []string{"TH.TAKE", "TH.WINDOW"} {
		ops := limiterRecording(rand.New(rand.NewPCG(1, 2)), verb, 2000, 10, 0.8)
		if report := Recording(ops, Options{}); report.Err() != nil {
			t.Errorf("%s: %v", verb, report.Err())
		}
	}
}
