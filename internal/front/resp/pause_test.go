package resp

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/submit"
)

func TestOnlyWhatMayHaveLainThroughAPauseIsDoubted(t *testing.T) {
	const s = time.Second
	var p pauses
	p.awakeAt.Store(int64(10 * s))
	p.latest.Store(&span{})
	pause := p.lastAt(13 * s)
	for what, c := range map[string]struct{ emptiedAt, dated, slowedAt, want time.Duration }{
		"input from before it":          {dated: 9 * s},
		"input from its middle":         {dated: 12 * s, want: 2 * s},
		"input that is dated by a PING": {dated: 13*s + leastPause, want: 3*s + leastPause},
		"the next input":                {emptiedAt: 13 * s, dated: 13*s + leastPause},
		"input from long after it":      {dated: 14 * s},
		"input behind long replies":     {dated: 14 * s, slowedAt: 15 * s, want: s},
	} {
		a := admission{arrivedAt: c.dated, emptiedAt: c.emptiedAt, slowedAt: c.slowedAt}
		a.notePause(pause, c.dated)
		once := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 1))
		command.Command(once).AddDoubt(a.doubt())
		pack := submit.Pack(nil).Append(0, once)
		a.markExcused(pack, c.dated, submit.Terms{})
		if _, marked, _, _ := pack.Next(); command.Command(marked).Doubt() != c.want {
			t.Errorf("%s is doubted by %v, want %v", what, command.Command(marked).Doubt(), c.want)
		}
	}
}

func TestAPauseInTheMiddleOfOneInputCastsDoubtOnTheNext(t *testing.T) {
	const now = time.Hour
	pause := span{now - 3*time.Second, now}
	a := admission{lastAt: pause.from}
	a.end()
	if doubt := a.readAll(pause, now-time.Second); doubt != 2*time.Second {
		t.Errorf("the first input is doubted by %v", doubt)
	}
	if doubt := a.readAll(pause, now); doubt != time.Second {
		t.Errorf("the next input is doubted by %v", doubt)
	}
}

// readAll is a read that empties the socket. It returns the doubt of its commands.
func (a *admission) readAll(pause span, dated time.Duration) time.Duration {
	a.notePause(pause, dated)
	a.arrivedAt, a.lastAt = dated, dated
	defer a.end()
	return a.doubt()
}

// Pauses with short breaks count as one, as in a container whose share of the processor is used up.
func TestDoubtDoesNotGrowThroughARunOfPauses(t *testing.T) {
	const began, every = time.Hour, 200 * time.Millisecond
	var a admission
	for now := began + every; now < began+time.Minute; now += every {
		if doubt := a.readAll(span{began, now}, now-time.Millisecond); doubt <= 0 || doubt > every {
			t.Fatalf("after %v, input that came since the last is doubted by %v", now-began, doubt)
		}
	}
}

// Nothing tells whether a break was long enough for the loop to have seen this socket empty.
func TestAPipelineOnASilentConnectionInARunOfPauses(t *testing.T) {
	knownbug.Expect(t, "A process that is paused again and again can refuse an id needlessly.", func() error {
		var p pauses
		p.latest.Store(&span{})
		now := time.Hour
		for end := now + time.Minute; now < end; now += 2 * leastPause {
			p.awakeAt.Store(int64(now))
			p.latest.Store(new(p.lastAt(now + 2*leastPause)))
		}
		if doubt := new(admission).readAll(*p.latest.Load(), now); doubt >= 5*time.Second {
			return fmt.Errorf("input that has just come is doubted by %v", doubt)
		}
		return nil
	})
}

// A try lies in a socket from 10 ms into a pause, and a PING behind it renews its date at 80 ms.
// Its repeat runs elsewhere at 20 ms, with an id of 50 ms.
func TestATryThatLayThroughAShortPauseChargesOnce(t *testing.T) {
	const ms, pausedAt = time.Millisecond, time.Hour
	charged := func(unit time.Duration) string {
		var p pauses
		p.awakeAt.Store(int64(pausedAt))
		p.latest.Store(&span{})
		add := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}
		once := add.Append(command.AppendOnce(nil, []byte("id"), 50*unit.Milliseconds()))
		late, dated := command.Command(slices.Clone(once)), pausedAt+80*unit
		late.AddDoubt(new(admission).readAll(p.lastAt(pausedAt+90*unit), dated))

		m, last := quota.NewMachine(quota.Config{Chunks: 1}), ""
		apply := func(c command.Command, at time.Duration) {
			m.Apply([]command.Command{c}, command.Time(at), func(_ int, r command.Reply) { last = r.String() })
		}
		apply(once, pausedAt+20*unit)
		apply(late, dated)
		apply(command.Op{Kind: command.KindGet, Key: add.Key}.Append(nil), dated)
		return last
	}
	if got := charged(2 * ms); got != `"1"` {
		t.Fatalf("with every time doubled, so that the pause is noticed, the key is %s", got)
	}
	knownbug.Expect(t, "`TH.ONCE` can charge twice after a pause that goes unnoticed.", func() error {
		if got := charged(ms); got != `"1"` {
			return fmt.Errorf("two tries within the id's life took the key to %s", got)
		}
		return nil
	})
}
