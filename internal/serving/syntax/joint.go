package syntax

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (t *Translator) hold() {
	t.joint(command.Joint{Kind: command.KindHold, Name: t.Bytes(), LifeMs: t.namedInt("ttl_ms")})
}

func (t *Translator) close() {
	j := command.Joint{Kind: command.KindClose, Name: t.Bytes(), LifeMs: command.ReceiptLifeMs}
	if t.Word("KEEP") {
		if j.LifeMs = t.namedInt("KEEP"); t.Err == nil {
			if err := command.CheckReceiptLife("KEEP", j.LifeMs); err != nil {
				t.Fail(fmt.Errorf("ERR %w", err))
			}
		}
	}
	t.joint(j)
}

func (t *Translator) joint(j command.Joint) {
	start, checks := len(t.Out), 0
	for ; len(t.Args) > 0; checks++ {
		if t.Out = j.AppendCheck(t.Out, t.jointCheck()); t.Err != nil {
			t.Err = fmt.Errorf("ERR check %d:%s", checks+1, t.Err.Error()[len("ERR"):])
		}
	}
	var head [128]byte
	t.Out = slices.Insert(t.Out, start, j.AppendHead(head[:0], checks)...)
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
		t.Fail(fmt.Errorf("ERR it must start with DEBIT, TAKE, WINDOW or SLIDE, not '%s'", Clip(t.Args[0])))
	}
	t.expect("key")
	if op.Key, op.N = t.key(), t.namedInt("n"); op.Kind != command.KindDebit {
		op.Limit, op.PeriodMs = t.namedInt("limit"), t.namedInt("period_ms")
	}
	if op.Kind == command.KindTake {
		op.Burst = t.burst(func() int64 { return t.namedInt("BURST") })
	}
	return op
}

// expect fails, with the argument's name, if there is none left.
func (t *Translator) expect(name string) {
	if len(t.Args) == 0 && t.Err == nil {
		t.Fail(fmt.Errorf("ERR %s is missing", name))
	}
}

// namedInt is Int with errors that say which argument is wrong.
func (t *Translator) namedInt(name string) int64 {
	t.expect(name)
	text := t.Bytes()
	n, ok := ParseInt(text)
	if !ok && t.Err == nil {
		t.Fail(fmt.Errorf("ERR %s is not an integer or out of range: '%s'", name, Clip(text)))
	}
	return n
}
