package accountcheck

import (
	"fmt"
	"strings"
	"testing"
)

// A salvaged folder may be of any moment of a round. That leaves each lost command minutes of periods to have run in.
func TestLostCommandsAreFoundBeforeACopyOfAnyAge(t *testing.T) {
	const began, ms = 10 * day, 1e6
	model, history := NewModel(), []Op(nil)
	send := func(at int64, line string, runs, answered bool) {
		op := Op{Words: strings.Fields(line), Reply: Lost, Call: at * ms, Return: at * ms}
		if runs {
			if reply := model.Do(at, op.Words...); answered {
				op.Reply = reply
			}
		}
		history = append(history, op)
	}
	send(began, "TH.ACCOUNT SET acme allowance 100 lease 1000 every 2000", true, true)
	for i, line := range []string{"TH.CHARGE acme cost 1", "TH.CHARGE acme cost 2", "TH.CHARGE acme cost 4", "TH.CHARGE acme cost 8", "TH.CHARGE acme cost 16"} {
		send(began+1+int64(i), line, i < 3, false)
	}
	send(began+hour, "TH.ACCOUNT GET acme", true, true)
	read := &history[len(history)-1]
	read.Copy, read.Call, read.Return = &Span{read.Call, read.Return}, 0, (began+2*minute)*ms
	if f := Judge(history, Options{Patience: 100_000}); f.Verdict != Held {
		t.Errorf("%s: %s", f.Verdict, f.Why)
	}
}

// Two replicas failed with eight commands between them, which then ran over three periods, and nobody looked for a while.
func TestManyLostCommandsAreFoundByTheStatementsTheyLeft(t *testing.T) {
	t.Parallel()
	const began, ms = 10 * day, 1e6
	judge := func(lastCost string) Finding {
		const set = "TH.ACCOUNT SET acme allowance 500 lease 1000 every 2000"
		model := NewModel()
		history := []Op{{Words: strings.Fields(set), Reply: model.Do(began, strings.Fields(set)...), Call: began * ms, Return: began * ms}}
		for _, lost := range []struct {
			at   int64
			line string
		}{
			{1600, "TH.CHARGE acme/a cost 11"}, {2100, set + " overdraft 0"}, {2200, "TH.CHARGE acme cost 2"}, {2300, set + " overdraft 400"},
			{4100, "TH.CHARGE acme/b cost 11 tokens 14 units 1"}, {4100, "TH.CHARGE acme/a cost 4 units 1"}, {4100, "TH.CHARGE acme/a/x cost 9 tokens 14"},
			{4100, "TH.ACCOUNT DEL acme/a"},
		} {
			model.Do(began+lost.at, strings.Fields(strings.Replace(lost.line, "cost 9", lastCost, 1))...)
			history = append(history, Op{Words: strings.Fields(lost.line), Reply: Lost, Call: (began + 1600 - lost.at/100) * ms, Return: (began + 1700) * ms})
		}
		get, end := strings.Fields("TH.ACCOUNT GET acme"), int64(began+50_000)
		return Judge(append(history, Op{Words: get, Reply: model.Do(end, get...), Call: end * ms, Return: end * ms}), Options{Patience: 5000})
	}
	if f := judge("cost 9"); f.Verdict != Held {
		t.Errorf("%s: %s", f.Verdict, f.Why)
	}
	if f := judge("cost 18"); f.Verdict == Held {
		t.Error("a cost that was charged twice has held")
	}
}

// A record is an honest history of the model.
type record struct {
	model *Model
	ops   []Op
}

// note has a command sent at one time and run at another, in milliseconds. Unless those are the same, its reply is lost.
func (d *record) note(sent, ran int64, line string) {
	const began, ms = 10 * day, 1e6
	op := Op{Words: strings.Fields(line), Call: (began + sent) * ms, Return: (began + sent) * ms}
	if op.Reply = d.model.Do(began+ran, op.Words...); sent != ran {
		op.Reply = Lost
	}
	d.ops = append(d.ops, op)
}

func (d *record) mustHold(t *testing.T, patience int) {
	t.Helper()
	if f := Judge(d.ops, Options{Patience: patience}); f.Verdict != Held {
		t.Errorf("%s: %s", f.Verdict, f.Why)
	}
}

// The commands ran when a partition healed, long after they were sent and long before anybody looked.
func TestLostCommandsAreFoundInTheMidstOfIdleTime(t *testing.T) {
	d := record{model: NewModel()}
	d.note(0, 0, "TH.ACCOUNT SET acme allowance 500 lease 1000 every 2000")
	for i, line := range []string{"TH.CHARGE acme cost 1", "TH.CHARGE acme cost 2", "TH.CHARGE acme cost 4", "TH.CHARGE acme cost 8"} {
		d.note(1, 60*second+int64(i)*second, line)
	}
	d.note(2*minute, 2*minute, "TH.ACCOUNT GET acme")
	d.mustHold(t, 1000)
}

func TestTotalsStartAgainAfterADeletion(t *testing.T) {
	for name, deletedAt := range map[string]int64{"answered": 30, "lost": 31} {
		t.Run(name, func(t *testing.T) {
			d := record{model: NewModel()}
			d.note(0, 0, "TH.ACCOUNT SET acme allowance 500 lease 1000 every 2000")
			d.note(10, 10, "TH.CHARGE acme cost 9")
			d.note(20, 20, "TH.ACCOUNT SET acme suspended yes every 1000")
			d.note(30, deletedAt, "TH.ACCOUNT DEL acme")
			d.note(40, 40, "TH.ACCOUNT SET acme allowance 500 lease 1000 every 2000")
			d.note(50, 60, "TH.CHARGE acme cost 1")
			d.note(minute, minute, "TH.ACCOUNT GET acme")
			d.mustHold(t, 1000)
		})
	}
}

func TestAnOutageExplainsALateLapseAndNoEarlyOne(t *testing.T) {
	for movedBy, want := range map[int64]bool{7 * second: true, -second: false} {
		d := record{model: NewModel()}
		d.note(0, 0, "TH.ACCOUNT SET acme allowance 500 lease 1000 every 60000")
		d.note(10, 10, "TH.BEGIN acme abandoned cost 9")
		d.model = d.model.postponed("acme", movedBy)
		for _, at := range []int64{1500, 8500, 9500} {
			d.note(at, at, "TH.ACCOUNT GET acme")
		}
		if f := Judge(d.ops, Options{Patience: 1000}); (f.Verdict == Held) != want || f.Verdict == Undecided {
			t.Errorf("a lapse that has moved by %d ms is %s: %s", movedBy, f.Verdict, f.Why)
		}
	}
}

// An outage strands some commands. Three run when it ends, one of them on a call that it has kept open, and nobody looks for a minute.
func TestLostCommandsAreFoundAfterAnOutage(t *testing.T) {
	d := record{model: NewModel()}
	d.note(0, 0, "TH.TIER SET pro allowance 500")
	d.note(1, 1, "TH.ACCOUNT SET acme tier pro lease 1000 every 2000")
	d.note(600, 600, "TH.BEGIN acme/b c1 cost 9")
	d.note(700, 700, "TH.BEGIN acme/a c2 cost 3")
	d.model = d.model.postponed("acme", 3*second)
	d.note(880, 4200, "TH.CHARGE acme/a ID c3 cost 11")
	d.note(890, 4201, "TH.END acme/b c1 IFOPEN cost 6")
	d.note(900, 4202, "TH.TIER SET pro allowance 600")
	ran := d.model.fork()
	for _, line := range []string{"TH.ACCOUNT SET acme suspended yes", "TH.END acme/a c4 cost 1", "TH.END acme/a c4 cost 9", "TH.BEGIN acme/a c5 cost 10"} {
		d.note(920, 4300, line)
	}
	d.model = ran
	d.note(minute, minute, "TH.ACCOUNT GET acme")
	d.mustHold(t, 5000)
}

// Only a late read shows that a lost charge has run, so the search must go back over many open calls. An outage follows.
func TestALongRetreatBeforeAnOutage(t *testing.T) {
	d := record{model: NewModel()}
	d.note(0, 0, "TH.ACCOUNT SET acme allowance 500 lease 1000 every 60000")
	d.note(10, 11, "TH.CHARGE acme/a units 1")
	d.note(20, 20, "TH.ACCOUNT SET acme/a suspended yes")
	for i := range int64(40) {
		d.note(100+i, 100+i, fmt.Sprint("TH.BEGIN acme call", i, " cost 1"))
	}
	d.note(200, 200, "TH.ACCOUNT GET acme/a")
	d.model = d.model.postponed("acme", 3*second)
	d.note(4500, 4500, "TH.ACCOUNT GET acme")
	d.mustHold(t, 500)
}
