package load

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
)

func wantBroken(t *testing.T, l *ledger.Ledger, promises ...int) {
	t.Helper()
	if got := l.Broken(); !slices.Equal(got, promises) {
		t.Errorf("the broken promises are %v, and not %v", got, promises)
	}
}

func TestAWrongTallyIsCaught(t *testing.T) {
	for reply, broken := range map[string][]int{"5": nil, "7": nil, "4": {1}, "nil": {1}, "8": {18, 27, 28, 29}} {
		ld := &Load{ledger: ledger.New(io.Discard)}
		ld.tallies.most[0].Store(7)
		ld.judgeTally(0, reply, 5, 1)
		wantBroken(t, ld.ledger, broken...)
	}
}

func TestWrongProbesAreCaught(t *testing.T) {
	const ms = time.Millisecond
	counted := func(sent time.Duration, count string) probe { return probe{sent: sent, done: sent + ms, count: count} }
	burst := func(n int) []probe {
		return slices.Repeat([]probe{{done: ms, count: "-LOST", bucket: "[ 1 0 0 1 ]"}}, n)
	}
	// A window ends in 100 ms from this time.
	beat := windowPeriod - time.Duration(ledger.Calendar(100*ms).UnixNano())%windowPeriod
	window := func(reply string) probe { return probe{sent: beat, done: beat, count: "-LOST", window: reply} }
	stretch := []Stretch{{From: 100 * ms, To: 200 * ms, Processes: []int{0}, Promises: []int{9}}}

	for name, c := range map[string]struct {
		probes *Probes
		broken []int
	}{
		"rising numbers":              {&Probes{all: []probe{counted(0, "1"), counted(5*ms, "3")}}, nil},
		"one number twice":            {&Probes{all: []probe{counted(0, "1"), counted(0, "1")}}, []int{7, 93}},
		"a number that goes back":     {&Probes{all: []probe{counted(0, "3"), counted(5*ms, "1")}}, []int{7, 93}},
		"an error in a silence":       {&Probes{all: []probe{counted(150*ms, "-CLUSTERDOWN")}, silences: stretch}, nil},
		"an answer in a silence":      {&Probes{all: []probe{counted(150*ms, "1")}, silences: stretch}, []int{9}},
		"an error that was to be hid": {&Probes{all: []probe{counted(150*ms, "-CLUSTERDOWN")}, calms: stretch}, []int{9}},
		"a whole burst":               {&Probes{all: burst(bucketBurst)}, nil},
		"more than a burst":           {&Probes{all: burst(bucketBurst + 1)}, []int{21}},
		"two places in a window":      {&Probes{all: []probe{window("[ 1 5 0 100 ]"), window("[ 1 4 0 100 ]")}}, nil},
		"one place twice":             {&Probes{all: []probe{window("[ 1 5 0 100 ]"), window("[ 1 5 0 100 ]")}}, []int{21}},
		"a window off its time":       {&Probes{all: []probe{window("[ 1 5 0 150 ]")}}, []int{95}},
	} {
		t.Run(name, func(t *testing.T) {
			l := ledger.New(io.Discard)
			c.probes.judge(l, Config{Timed: true, Tolerance: ms})
			wantBroken(t, l, c.broken...)
		})
	}
}

func TestALifeThatWasCutShortIsCaught(t *testing.T) {
	const ms = time.Millisecond
	write := look{sent: 0, done: 1000 * ms}
	for _, c := range []struct {
		from, to time.Duration // when the key is alive
		fits     bool
	}{{0, 400 * ms, true}, {900 * ms, 1300 * ms, true}, {300 * ms, 400 * ms, false}, {0, 0, false}, {900 * ms, 1500 * ms, false}} {
		var looks []look
		for at := time.Duration(0); at < 1600*ms; at += 25 * ms {
			looks = append(looks, look{at, at + ms, c.from <= at && at < c.to})
		}
		if fitsOneLife(write, looks, 50*ms) != c.fits {
			t.Errorf("a key that was alive from %v to %v is judged wrongly", c.from, c.to)
		}
	}
}

func TestAWrongLogIsCaught(t *testing.T) {
	span := func(from, to int) (entries []string) {
		for n := from; n <= to; n++ {
			entries = append(entries, fmt.Sprint(n))
		}
		return entries
	}
	for i, c := range []struct {
		steps     int
		entries   []string
		list, set bool
	}{
		{0, nil, true, true},
		{1000, span(401, 1000), true, true},
		{1002, span(1001, 1002), true, true},
		{2, []string{"2", "1"}, false, true},
		{2, []string{"1", "0"}, false, false},
		{700, span(101, 699), false, false},
		{700, span(100, 700), false, false},
		{1002, span(403, 1002), false, false},
	} {
		if (logKind{ordered: true}).holds(c.steps, c.entries) != c.list || (logKind{}).holds(c.steps, c.entries) != c.set {
			t.Errorf("case %d is misjudged", i)
		}
	}
}
