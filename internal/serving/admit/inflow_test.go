package admit

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// read is so many commands, which begin to arrive a gap after the last read's and take a time over it.
type read struct {
	commands  int
	gap, over time.Duration
	// bytes is the length of each, if they are long.
	bytes int
	// more says that the socket holds others.
	more bool
	// answered says that nothing is owed by the time of the next read.
	answered bool
}

func times(n int, r read) []read { return slices.Repeat([]read{r}, n) }

// play runs reads of an overloaded user that are each 100 ms late. It returns whether the
// connection is deep in the end, and the part of each read that is refused.
func play(reads []read) (deep bool, refused []float64) {
	var f Inflow
	var owed Backlog
	now := second
	for _, r := range reads {
		if now += r.gap + 1; owed.Commands == 0 {
			owed.Since = now
		}
		if !f.Unread() {
			f.Begin(now, owed)
		}
		bytes := r.commands * max(r.bytes, 40)
		now += r.over
		f.Add(now, r.commands, bytes, r.more)
		terms := submit.Terms{Age: 100 * ms}
		f.Describe(&terms)
		deep, refused = terms.Patient, append(refused, f.Surplus(terms))
		if owed.Commands, owed.Bytes = owed.Commands+r.commands, owed.Bytes+bytes; r.answered {
			owed = Backlog{}
		}
		if !r.more {
			f.End(now)
		}
	}
	return deep, refused
}

// overflow is what TCP delivers, all at once, of what a socket had no room for.
func overflow(pieces int) []read {
	return append(times(pieces, read{commands: 400, more: true, answered: true}), read{commands: 10})
}

func TestWhatMakesAPipelineDeep(t *testing.T) {
	gateway := times(10, read{commands: 20, gap: 10 * ms})
	for name, c := range map[string]struct {
		reads []read
		deep  bool
	}{
		"a pipeline at once":           {[]read{{commands: DeepPipeline}}, true},
		"a shorter one":                {[]read{{commands: DeepPipeline - 1}}, false},
		"a pipeline in pieces":         {times(10, read{commands: 100, over: ms}), true},
		"a pipeline of long commands":  {times(2, read{commands: 4, bytes: 4 << 10, over: ms}), true},
		"a loader that TCP holds back": {append(overflow(2)[:2], times(100, read{commands: 16, over: 50 * ms, more: true})...), true},
		"a loader that falters":        {append([]read{{commands: 400}, {commands: 400, gap: 200 * ms}}, times(4, read{commands: 400})...), true},
		"a command after a pipeline":   {[]read{{commands: DeepPipeline, answered: true}, {commands: 1, gap: ms}}, false},

		"a gateway that is unanswered":       {times(5000, read{commands: 1, over: 200 * time.Microsecond}), false},
		"a gateway that is read late":        {times(3, read{commands: 1000, over: 200 * ms}), false},
		"a gateway whose server was stopped": {append(gateway, read{commands: 1500, gap: 300 * ms}), false},
		"a gateway whose socket overflows":   {slices.Concat(gateway, []read{{commands: 400, over: second, more: true}}, overflow(15)), false},
		// The socket is empty for a moment, while the client learns that there is room.
		"the same, at a distance": {[]read{{commands: 1500, over: second, more: true, answered: true}, {commands: 1500}, {commands: 3000, gap: ms}}, false},

		"a gateway that retries what was refused": {append(gateway, read{commands: 3000, over: second, answered: true}, read{commands: DeepPipeline}), false},
		"a gateway that began with a batch":       {append(overflow(2)[:2], times(100, read{commands: 16, over: 50 * ms})...), false},
		"a quick gateway that is unanswered":      {times(100, read{commands: 20, gap: 500 * time.Microsecond}), false},
		"a gateway that writes much at a time": {slices.Concat(
			slices.Repeat([]read{{commands: 64, gap: 2 * ms}, {commands: 64, gap: 2 * ms, answered: true}}, 400),
			times(100, read{commands: 192, gap: 2 * ms})), false},
		"the same, on a busy host": {slices.Concat(
			slices.Repeat(append(times(5, read{commands: 64, gap: 2 * ms}), read{commands: 64, gap: ms / 4, answered: true}), 200),
			times(100, read{commands: 192, gap: 2 * ms})), false},
		"a gateway that was owed nothing when its server stopped": {slices.Concat(
			gateway, []read{{commands: 20, gap: 10 * ms, answered: true}, {commands: 1600, gap: 2 * second, more: true}}, overflow(15)), false},

		"a loader that a slow program feeds":   {times(300, read{commands: 100, gap: 5 * ms}), true},
		"a loader that does not buffer":        {times(300, read{commands: 50, gap: 250 * time.Microsecond}), true},
		"a pipeline on a gateway's connection": {append(gateway, times(10, read{commands: 100, over: ms / 2, more: true})...), true},
		"a loader of very long commands":       {times(100, read{commands: 1, bytes: 40_000, gap: ms}), true},
		"the same, after slow ones that waited": {append(times(100, read{commands: 1, bytes: 40_000, gap: 30 * ms, answered: true}),
			times(100, read{commands: 1, bytes: 40_000, gap: ms})...), true},
		"a pipeline after commands that waited": {append(times(300, read{commands: 1, gap: ms, answered: true}), read{commands: DeepPipeline, gap: second}), true},
	} {
		if deep, _ := play(c.reads); deep != c.deep {
			t.Errorf("%s: deep is %t", name, deep)
		}
	}
}

// isDeepInAStall plays a gateway with commands of 40 KB. It is answered before each next write for three seconds, and then not for two.
func isDeepInAStall(gap time.Duration) bool {
	const bytes, stallsAt = 40_000, 3 * time.Second
	var f Inflow
	var owed Backlog
	for now := gap; now < 5*time.Second; now += gap {
		f.Begin(now, owed)
		f.Add(now, 1, bytes, false)
		if f.End(now); now > stallsAt {
			owed = Backlog{owed.Commands + 1, owed.Bytes + bytes, stallsAt}
		}
	}
	var terms submit.Terms
	f.Describe(&terms)
	return terms.Patient
}

func TestAGatewayWithLongCommandsIsNotDeepInAStall(t *testing.T) {
	if isDeepInAStall(time.Second / 30) {
		t.Error("it is deep, and so is never refused")
	}
}

// Neither can be read at once, and from the second read on they look the same.
func TestABacklogThatCannotBeReadIsRefusedWholeOrNotAtAll(t *testing.T) {
	for over, want := range map[time.Duration]float64{ms: 0, second: 1} {
		_, refused := play(append([]read{{commands: 400, over: over, more: true}}, overflow(15)...))
		if whole := refused[:len(refused)-1]; slices.Min(whole) != want || slices.Max(whole) != want {
			t.Errorf("of a backlog that began over %v, these parts were refused: %v", over, refused)
		}
	}
}

// Its later bytes waited for room in the socket, so the kernel dates them late.
func TestALoaderIsDeepHoweverLateItIsRead(t *testing.T) {
	deep, refused := play([]read{{commands: 800, more: true}, {commands: 800, over: 300 * ms, more: true}, {commands: 10}})
	if !deep || slices.Max(refused) > 0 {
		t.Errorf("deep is %t, and these parts were refused: %v", deep, refused)
	}
}

// The kernel's dates can spread a loader's first read over a long time, if both ends are short of CPU.
func TestAFullReadIsRefusedOnlyOfAKnownGateway(t *testing.T) {
	if _, refused := play([]read{{commands: 1700, over: 300 * ms, more: true}}); refused[0] > 0 {
		t.Errorf("%.2f of it is refused", refused[0])
	}
}

// heldBack has a connection's backlog read in pieces while its user is overloaded. The first piece
// arrived over some time, and the rest at once, as when TCP delivers what a socket had no room for.
// It returns how many pieces would be refused whole.
func heldBack(f *Inflow, now, over time.Duration, owed Backlog, pieces int) (refused int, terms submit.Terms) {
	const commands = 400
	f.Begin(now, owed)
	for range pieces {
		f.Add(now+over, commands, 40*commands, true)
		terms = submit.Terms{Age: 100 * ms}
		if f.Describe(&terms); f.Surplus(terms) == 1 {
			refused++
		}
	}
	f.End(now + over)
	f.Describe(&terms)
	return refused, terms
}

func TestABacklogIsJudgedByHowItBegan(t *testing.T) {
	const pieces = 50
	for name, c := range map[string]struct {
		// owed is how many replies were due at each of its earlier writes.
		owed int
		// The backlog is first seen after a gap, and its first piece arrives over some time.
		gap, over time.Duration
		// waited says that the gap was spent waiting for room, until nothing was owed.
		waited, gateway bool
	}{
		"a gateway whose socket overflows":     {owed: 20, over: 200 * ms, gateway: true},
		"a pipeline on a gateway's connection": {owed: 20, over: ms},
		"a gateway whose server was stopped":   {owed: 20, gap: 300 * ms, gateway: true},
		"a gateway that was kept waiting":      {owed: 20, gap: 300 * ms, waited: true, gateway: true},
		"a loader that has been idle":          {gap: 300 * ms},
		"a loader that falters as it starts":   {over: 200 * ms},
	} {
		var f Inflow
		now, owed := second, Backlog{}
		for range 10 {
			owed = Backlog{Commands: c.owed, Bytes: 40 * c.owed, Since: now - 10*ms}
			f.Begin(now, owed)
			f.Add(now, 20, 40*20, false)
			f.End(now)
			now += 10 * ms
		}
		if c.waited {
			owed = Backlog{}
		}
		refused, terms := heldBack(&f, now+c.gap, c.over, owed, pieces)
		if c.gateway && refused != pieces || !c.gateway && refused > 0 || terms.Patient == c.gateway {
			t.Errorf("%s: %d pieces were refused, with %+v", name, refused, terms)
		}
		if refused, terms := heldBack(&f, now+c.gap+c.over+overloadLasts, 0, Backlog{}, pieces); refused > 0 || !terms.Patient {
			t.Errorf("%s: of a later pipeline, %d pieces were refused, with %+v", name, refused, terms)
		}
	}
}
