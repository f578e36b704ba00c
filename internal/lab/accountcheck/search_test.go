package accountcheck

import (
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
