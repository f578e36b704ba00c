package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Plain keys get only commands that involve no time and no other key, so that
// Porcupine can judge them with a model of a few lines.
var (
	plainKeys = []string{"p0", "p1"}
	richKeys  = []string{"r0", "r1", "r2"}
)

// spoken is a command in both its forms: as a gateway says it, and encoded.
type spoken struct {
	args    []string
	command command.Command
}

func say(op command.Op, words ...any) spoken {
	s := spoken{command: op.Append(nil)}
	for _, word := range words {
		s.args = append(s.args, fmt.Sprint(word))
	}
	return s
}

func add(key string, n int64) spoken {
	return say(command.Op{Kind: command.KindAdd, Key: []byte(key), N: n}, "TH.ADD", key, n)
}

func debit(key string, n int64) spoken {
	return say(command.Op{Kind: command.KindDebit, Key: []byte(key), N: n}, "TH.DEBIT", key, n)
}

func get(key string) spoken {
	return say(command.Op{Kind: command.KindGet, Key: []byte(key)}, "GET", key)
}

func incrBy(key string, n int64) spoken {
	return say(command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: n}, "INCRBY", key, n)
}

// randomCommand makes every write unique by its amount, so that a command that
// runs twice or not at all changes what is seen.
func (w *world) randomCommand() spoken {
	if w.billing != nil && w.chance(0.8) {
		return w.billing.next()
	}
	n := int64(len(w.requests) + 1)
	if w.chance(0.6) {
		key := pick(w.rand, plainKeys...)
		return pick(w.rand, add, add, debit, debit, incrBy, func(key string, _ int64) spoken { return get(key) })(key, n)
	}
	key, other := pick(w.rand, richKeys...), "r"+strconv.Itoa(len(richKeys))
	hold, ttl := "h"+strconv.Itoa(w.rand.IntN(2)), 1+w.rand.Int64N(60)
	switch w.rand.IntN(10) {
	case 0:
		return say(command.Op{Kind: command.KindSet, Key: []byte(key), N: 10 * n, TTLMs: ttl}, "PSETEX", key, ttl, 10*n)
	case 1:
		return say(command.Op{Kind: command.KindReserve, Key: []byte(key), Hold: []byte(hold), N: n, TTLMs: ttl}, "TH.RESERVE", key, hold, n, ttl)
	case 2:
		return say(command.Op{Kind: command.KindSettle, Key: []byte(key), Hold: []byte(hold), N: n}, "TH.SETTLE", key, hold, n)
	case 3:
		return all(debit(key, n), debit(other, 1))
	case 4:
		// Neighbours share an id, and perhaps nothing else.
		inner, id := incrBy(pick(w.rand, key, other), n), "once"+strconv.FormatInt(n/8, 10)
		if keyed.Weakened() { // an id then cannot tell two commands apart
			id = strings.Join(inner.args, "-")
		}
		return spoken{append([]string{"TH.ONCE", id, "50"}, inner.args...), append(command.AppendOnce(nil, []byte(id), 50), inner.command...)}
	case 5:
		return debit(key, n)
	case 6:
		return get(key)
	case 7:
		return say(command.Op{Kind: command.KindInspect, Key: []byte(key)}, "TH.INSPECT", key)
	default:
		return add(key, n)
	}
}

// keyGroup names the keys that must be judged together with the command's.
func keyGroup(args []string) string {
	if slices.Contains(plainKeys, args[1]) || slices.Contains(hashKeys, args[1]) || args[0] == watching {
		return args[1]
	} else if isOnAccounts(args) {
		return args[0] + args[1] // their judge makes no search
	}
	return "rich"
}

func all(checks ...spoken) spoken {
	s := spoken{[]string{"TH.ALL"}, command.AppendGroup(nil, command.KindAll, len(checks))}
	for _, check := range checks {
		s.args = append(append(s.args, check.args[0][len("TH."):]), check.args[1:]...)
		s.command = append(s.command, check.command...)
	}
	return s
}
