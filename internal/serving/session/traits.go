package session

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// traits is what the packer must know of a command.
type traits struct {
	cost int
	// form is the one that it has unless it must name others, or be named.
	form  form
	marks marks
	// mayReserve errs on the safe side, since a date does no harm to a command that needs none.
	mayReserve, isCall bool
}

func traitsOf(cmd command.Command) traits {
	t := traits{cost: cmd.Cost(), form: numbered}
	switch kind := cmd.Kind(); {
	case kind == command.KindNumbered:
		t.form, t.mayReserve, t.isCall = foreign, true, cmd.HasCall()
		if cmd.IsForEveryGroup() {
			t.marks |= isSpecial
		}
	case kind == command.KindForget || kind == command.KindPlan:
		if t.marks |= isSpecial; cmd.CopiesPlan() { // it may run twice, and so needs no room for a session
			t.form = foreign
		}
	case kind == command.KindAccount:
		if cmd.TakesArrival() {
			t.marks |= hasID
		}
	case kind.IsOp():
		t.mayReserve = kind == command.KindReserve
	default:
		if t.mayReserve, t.isCall = true, cmd.HasCall(); cmd.MayHaveID() {
			t.marks |= hasID
		}
	}
	if cmd.IsRead() {
		t.form = bare
	}
	if cmd.IsStrict() {
		t.marks |= isStrict
	}
	if t.isCall || len(cmd) > shortBody && cmd.MayNeedRunner() {
		t.marks |= mayWait
	}
	return t
}
