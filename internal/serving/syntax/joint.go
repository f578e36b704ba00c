package syntax

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (t *Translator) hold() {
	t.joint(command.Joint{Kind: command.KindHold, Name: t.Bytes(), LifeMs: t.NamedInt("ttl_ms")})
}

func (t *Translator) close() {
	j := command.Joint{Kind: command.KindClose, Name: t.Bytes(), LifeMs: command.ReceiptLifeMs}
	if t.Word("KEEP") {
		if j.LifeMs = t.NamedInt("KEEP"); t.Err == nil {
			if err := command.CheckReceiptLife("KEEP", j.LifeMs); err != nil {
				t.Fail(fmt.Errorf("ERR %w", err))
			}
		}
	}
	t.joint(j)
}

func (t *Translator) joint(j command.Joint) {
	start, checks, laterSources := len(t.Out), 0, 0
	emit := func(op command.Op) { t.Out = j.AppendCheck(t.Out, op) }
	for ; len(t.Args) > 0; checks++ {
		if t.Word("SPEND") {
			laterSources += t.spend(emit) - 1
		} else {
			emit(t.jointCheck())
		}
		if t.Err != nil {
			t.Err = fmt.Errorf("ERR check %d:%s", checks+1, t.Err.Error()[len("ERR"):])
		}
	}
	var head [128]byte
	t.Out = slices.Insert(t.Out, start, j.AppendHead(head[:0], checks+laterSources)...)
}

func (t *Translator) jointCheck() (op command.Op) {
	switch {
	case t.Word("DEBIT"):
		op.Kind = command.KindDebit
	case t.Word("TAKE"):
		op.Kind = command.KindTake
	case t.Word("WINDOW"):
		op.Kind = command.KindWindow
	case t.Word("SLIDE"):
		op.Kind = command.KindSlide
	default:
		t.Fail(fmt.Errorf("ERR it must start with DEBIT, SPEND, TAKE, WINDOW or SLIDE, not '%s'", Clip(t.Args[0])))
	}
	t.expect("key")
	if op.Key, op.N = t.key(), t.NamedInt("n"); op.Kind != command.KindDebit {
		op.Limit, op.PeriodMs = t.NamedInt("limit"), t.NamedInt("period_ms")
	}
	if op.Kind == command.KindTake {
		op.Burst = t.burst(func() int64 { return t.NamedInt("BURST") })
	}
	return op
}
