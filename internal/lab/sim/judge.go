package sim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// clockTolerance covers the clocks' skew, and how stale a reading of a peer's
// clock can be after the longest pause.
const clockTolerance = time.Second

// judge checks what the clients saw, twice: everything against the model that
// the check command uses, and the plain keys with Porcupine.
func (w *world) judge() {
	var ops []check.Op
	plain := map[string][]porcupine.Operation{}
	inDoubt := w.doubts()
	for _, r := range w.requests {
		// A sum of adds can have the identity of an earlier request.
		appliedAt := w.oracle.appliedAt[identity(r.command)]
		applied := appliedAt >= r.sentAt
		// Leaving out a command that says nothing only makes the rest harder
		// to explain, and spares the search.
		if !r.ran() && (!r.lost() || !applied || r.command.IsRead()) {
			continue
		}
		if r.args[0] == watching || isOnAccounts(r.args) {
			continue
		}
		if r.args[0] == spoiled {
			continue // it must have had no effect
		}
		op := check.Op{Conn: r.conn.number, Args: r.args, Call: int64(epoch) + int64(r.sentAt), Return: int64(epoch) + int64(r.answeredAt)}
		op.Format7 = w.oracle.formatAt(r.sentAt) < format.Eight
		op.Format8 = w.oracle.formatAt(r.sentAt) < format.Nine
		op.Format10 = w.oracle.formatAt(r.sentAt) < format.Eleven
		end := appliedAt
		if r.ran() {
			op.Reply, end = respOf(r.reply), r.answeredAt
		}
		ops = append(ops, op)
		if key, step := r.args[1], stepOf(r); slices.Contains(plainKeys, key) && step != nil {
			start := r.sentAt
			if r.lost() {
				start = r.members[len(r.members)-1].sentAt
			}
			plain[key] = append(plain[key], porcupine.Operation{Input: step, Output: inDoubt(r), Call: int64(start), Return: int64(end)})
		}
	}
	report := check.Recording(ops, check.Options{Tolerance: clockTolerance + w.clockError})
	w.searchSteps = report.Steps
	if err := report.Err(); err != nil {
		w.failf("%w", err)
	}
	if w.feed != "" {
		if err := check.Feed(ops, w.feed, check.Options{Tolerance: clockTolerance + w.clockError}); err != nil {
			w.failf("%w", err)
		}
	}
	for _, key := range plainKeys {
		if result := porcupine.CheckOperationsTimeout(counterModel, plain[key], time.Minute); result != porcupine.Ok {
			w.failf("Porcupine's verdict on key %s is %s", key, result)
		}
	}
}

// stepOf returns the requests that take effect on r's key as one step with r, if r
// is the first of them. Lost requests that went as one command ran together and
// in order, or not at all; taken singly, ten have millions of explanations.
func stepOf(r *request) []*request {
	if r.ran() {
		return []*request{r}
	}
	step := slices.DeleteFunc(slices.Clone(r.members), func(m *request) bool { return m.args[1] != r.args[1] })
	if len(step) == 0 || step[0] != r {
		return nil
	}
	return step
}

// doubts tells which lost requests may have had no effect, although they seem to
// have been applied: an expired session refuses even then, and a sum of adds can
// pass for another request, and a commit can fail. Each one doubles Porcupine's work.
func (w *world) doubts() func(*request) bool {
	senders := map[string]int{}
	for _, r := range w.requests {
		senders[identity(r.command)]++
	}
	return func(r *request) bool {
		return r.lost() && (r.conn.direct == nil || w.scripted && r.command.MayNeedRunner() || senders[identity(r.command)] > 1)
	}
}

// counter is the state of a plain key.
type counter struct {
	exists bool
	value  int64
}

var counterModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{counter{}} },
	Step: func(state, input, inDoubt any) []any {
		step, next, reply := input.([]*request), state.(counter), ""
		for _, r := range step {
			next, reply = next.after(r.args)
		}
		switch r := step[0]; {
		case inDoubt.(bool):
			return []any{next, state}
		case r.lost() || reply == r.reply.String():
			return []any{next}
		}
		return nil
	},
	Equal: func(a, b any) bool { return a == b },
}).ToModel()

func (c counter) after(args []string) (next counter, reply string) {
	if args[0] == "GET" {
		if !c.exists {
			return c, "nil"
		}
		return c, strconv.Quote(strconv.FormatInt(c.value, 10))
	}
	n, _ := strconv.ParseInt(args[2], 10, 64)
	switch {
	case args[0] == "TH.ADD":
		return counter{true, c.value + n}, "OK"
	case args[0] == "INCRBY":
		return counter{true, c.value + n}, strconv.FormatInt(c.value+n, 10)
	case c.value < n:
		return c, fmt.Sprintf("[0 %d]", c.value)
	default:
		return counter{true, c.value - n}, fmt.Sprintf("[1 %d]", c.value-n)
	}
}

func respOf(r command.Reply) (resp string) {
	for v, rest, ok := r.Next(); ok; v, rest, ok = rest.Next() {
		switch v.Type {
		case command.TypeStatus:
			resp += "+" + string(v.Bytes) + "\r\n"
		case command.TypeNil:
			resp += check.Null
		case command.TypeInt:
			resp += check.Int(v.Int)
		case command.TypeBulk:
			resp += check.Bulk(string(v.Bytes))
		case command.TypeArray, command.TypeMap:
			resp += fmt.Sprintf("*%d\r\n", v.Int)
		default:
			resp += fmt.Sprintf("-%v\r\n", command.AppendError(nil, v.Code, string(v.Bytes)))
		}
	}
	return resp
}
