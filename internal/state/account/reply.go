package account

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Verdict is the reply of TH.CHARGE or TH.BEGIN.
type Verdict struct {
	Granted bool
	// Limit and Level say what has refused. Limit points into the reply.
	Limit []byte
	Level int64
	// RetryAfterMs is -1 if waiting does not help.
	RetryAfterMs, Available int64
	// HasLeft means that the command said LEFT, and that there is a limit on requests, which the rest describes.
	HasLeft                       bool
	Size, Remaining, ResetAfterMs int64
}

// VerdictOf is safe on any bytes. It fails for an error.
func VerdictOf(reply command.Reply) (v Verdict, ok bool) {
	elements, rest, isArray := reply.CutArray()
	granted, rest, isInt := rest.CutInt()
	limit, rest, _ := rest.Next()
	v.Granted, v.Limit = granted == 1, limit.Bytes
	ok = isArray && isInt && limit.Type == command.TypeBulk && (elements == 5 || elements == 6)
	for _, n := range [...]*int64{&v.Level, &v.RetryAfterMs, &v.Available} {
		*n, rest, isInt = rest.CutInt()
		ok = ok && isInt
	}
	if ok && elements == 6 {
		var space [3]int64
		var left []int64
		if left, ok = rest.Ints(space[:0]); len(left) == len(space) {
			v.HasLeft, v.Size, v.Remaining, v.ResetAfterMs = true, left[0], left[1], left[2]
		}
	}
	return v, ok
}

// Advice is what RateLimit headers should say.
type Advice struct {
	// Size is -1 if it is unknown, and ResetAfterMs if waiting does not help.
	Size, Remaining, ResetAfterMs int64
}

// Advice reports false if there is nothing to say. A refusal has nothing remaining until its wait is over,
// whatever is left of other limits. Its Size is known only if a limit on requests refused it.
func (v *Verdict) Advice() (a Advice, ok bool) {
	if v.Granted {
		return Advice{v.Size, v.Remaining, v.ResetAfterMs}, v.HasLeft
	}
	a = Advice{Size: -1, ResetAfterMs: v.RetryAfterMs}
	if name := meterNames[Requests]; v.HasLeft && len(v.Limit) > len(name) && string(v.Limit[:len(name)]) == name {
		a.Size = v.Size
	}
	return a, true
}
