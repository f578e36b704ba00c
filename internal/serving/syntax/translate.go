package syntax

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Translator turns a command's arguments into a command.Command. The zero value is ready for use.
type Translator struct {
	Reader
	// Out is the last command's buffer, which the next will use again.
	Out command.Command

	cmd *Command
	// prefix is the database's, and prefixed the latest key behind it.
	prefix, prefixed []byte
	sources          []command.Source // scratch
}

// Translate returns a valid command, which lasts until the next call. args follow the
// name, and are as many as the command accepts. prefix is put before each key.
func (t *Translator) Translate(cmd *Command, args [][]byte, prefix []byte) (command.Command, error) {
	t.cmd, t.Args, t.Out, t.Err, t.prefix = cmd, args, t.Out[:0], nil, prefix
	cmd.build(t)
	if len(t.Args) > 0 {
		t.Fail(ErrSyntax)
	}
	if t.Err != nil {
		return nil, t.Err
	}
	if cmd.StandsAlone { // package account has checked more than Validate would
		return t.Out, nil
	}
	if err := t.Out.Validate(); err != nil {
		if cmd.cellErrors {
			return nil, errCell(err.Error())
		}
		return nil, fmt.Errorf("ERR %w", err)
	}
	return t.Out, nil
}

func (t *Translator) emit(op command.Op) { t.Out = op.Append(t.Out) }

// key reads a key, which lasts until the next one.
func (t *Translator) key() []byte { return t.inDatabase(t.Bytes()) }

func (t *Translator) inDatabase(key []byte) []byte {
	if len(t.prefix) == 0 || len(key) > command.MaxKeyBytes {
		return key
	}
	t.prefixed = append(append(t.prefixed[:0], t.prefix...), key...)
	return t.prefixed
}

// Tallyhouse's own commands follow; redis.go has the borrowed ones.

func (t *Translator) add()   { t.emit(command.Op{Kind: command.KindAdd, Key: t.key(), N: t.Int()}) }
func (t *Translator) debit() { t.emit(command.Op{Kind: command.KindDebit, Key: t.key(), N: t.Int()}) }

func (t *Translator) take() {
	t.emit(command.Op{Kind: command.KindTake, Key: t.key(), N: t.Int(), Limit: t.Int(), PeriodMs: t.Int(), Burst: t.burst(t.Int)})
}

// burst reads an optional BURST b. In an Op, zero means the default.
func (t *Translator) burst(readInt func() int64) (b int64) {
	if t.Word("BURST") {
		if b = readInt(); b < 1 {
			t.Fail(errors.New("ERR the burst must be at least 1"))
		}
	}
	return b
}

func (t *Translator) inspect() {
	op := command.Op{Kind: command.KindInspect, Key: t.key()}
	if len(t.Args) > 0 {
		if op.Limit, op.PeriodMs, op.Burst = t.Int(), t.Int(), t.burst(t.Int); op.Limit == 0 {
			t.Fail(errors.New("ERR the limit must be at least 1"))
		}
	}
	t.emit(op)
}

func (t *Translator) window() {
	t.emit(command.Op{Kind: command.KindWindow, Key: t.key(), N: t.Int(), Limit: t.Int(), PeriodMs: t.Int()})
}

func (t *Translator) slide() {
	t.expect("key")
	t.emit(command.Op{Kind: command.KindSlide, Key: t.key(), N: t.NamedInt("n"), Limit: t.NamedInt("limit"), PeriodMs: t.NamedInt("period_ms")})
}

func (t *Translator) reserve() {
	t.emit(command.Op{Kind: command.KindReserve, Key: t.key(), Hold: t.Bytes(), N: t.Int(), TTLMs: t.Int()})
}

func (t *Translator) settle() {
	t.emit(command.Op{Kind: command.KindSettle, Key: t.key(), Hold: t.Bytes(), N: t.Int()})
}

func (t *Translator) all() {
	start, checks, laterSources := len(t.Out), 0, 0
	for ; len(t.Args) > 0; checks++ {
		switch {
		case t.Word("DEBIT"):
			t.debit()
		case t.Word("SPEND"):
			laterSources += t.spend(t.emit) - 1
		case t.Word("TAKE"):
			t.take()
		case t.Word("WINDOW"):
			t.window()
		case t.Word("SLIDE"):
			t.slide()
		case t.Word("RESERVE"):
			t.reserve()
		default:
			t.Fail(fmt.Errorf("ERR check %d must start with DEBIT, SPEND, TAKE, WINDOW, SLIDE or RESERVE, not '%s'", checks+1, Clip(t.Args[0])))
		}
	}
	var head [4]byte
	t.Out = slices.Insert(t.Out, start, command.AppendGroup(head[:0], command.KindAll, checks+laterSources)...)
}

func (t *Translator) once() {
	if t.Out = command.AppendOnce(t.Out, t.Bytes(), t.Int()); t.Err != nil {
		return
	}
	switch inner := Lookup(t.Args[0]); {
	case inner == nil || inner.hasID || inner.StandsAlone:
		t.Fail(&NotInOnceError{t.Args})
	case !inner.Accepts(len(t.Args)):
		t.Fail(inner.ErrArity())
	default:
		t.cmd, t.Args = inner, t.Args[1:]
		if inner.build(t); t.Err == ErrString {
			t.Err = ErrNotInteger
		}
	}
}
