package syntax

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (t *Translator) spendAlone() {
	start := len(t.Out)
	s := t.readSpend()
	if s.Options == 0 && t.Word("REFUND") && s.N != 0 {
		s.Options = command.FlagRefund
	}
	sources := t.emitSpend(s, t.emit)
	if len(t.Args) > 0 {
		t.Fail(fmt.Errorf("ERR expected PLAN, THEN or UPTO, not '%s'", Clip(t.Args[0])))
	}
	var head [4]byte
	t.Out = slices.Insert(t.Out, start, command.AppendGroup(head[:0], command.KindSpend, sources)...)
}

// spend reads "key n [PLAN plan] [THEN key [PLAN plan] ...] [UPTO]", and emits an op for each key.
func (t *Translator) spend(emit func(command.Op)) (sources int) {
	return t.emitSpend(t.readSpend(), emit)
}

func (t *Translator) readSpend() command.Spend {
	t.expect("key")
	s := command.Spend{Sources: append(t.sources[:0], command.Source{Key: t.Bytes()}), N: t.NamedInt("n")}
	for more := true; more; {
		switch last := &s.Sources[len(s.Sources)-1]; {
		case t.Word("PLAN"):
			if t.expect("the name after PLAN"); last.Plan != nil {
				t.Fail(errors.New("ERR a key takes one PLAN"))
			}
			last.Plan = t.Bytes()
		case t.Word("THEN"):
			t.expect("the key after THEN")
			s.Sources = append(s.Sources[:min(len(s.Sources), command.MaxSources)], command.Source{Key: t.Bytes()}) // one too many is enough to refuse
		case t.Word("UPTO"):
			s.Options = command.FlagUpTo
		default:
			more = false
		}
	}
	return s
}

func (t *Translator) emitSpend(s command.Spend, emit func(command.Op)) (sources int) {
	for op := range s.Ops {
		op.Key = t.inDatabase(op.Key)
		emit(op)
	}
	clear(s.Sources)
	t.sources = s.Sources
	return len(s.Sources)
}
