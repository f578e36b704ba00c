// Package syntax turns Redis's arguments into the commands that the state machine runs
// itself. A connection's commands and a script's both go through it.
package syntax

import (
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Command is one row of the table.
type Command struct {
	Name string
	// Arity counts the name too. Minus n means at least n, as in Redis.
	Arity    int
	ReadOnly bool
	// StandsAlone means that no transaction, TH.ONCE or script may hold it.
	StandsAlone     bool
	Syntax, Summary string

	upperName  string
	cellErrors bool
	hasID      bool
	build      func(*Translator)
}

type flags uint8

const (
	readOnly   flags = 1 << iota
	cellErrors       // its errors start as redis-cell's do
	hasID            // so TH.ONCE cannot wrap it
	standsAlone
)

func row(name string, arity int, f flags, build func(*Translator), syntax, summary string) *Command {
	return &Command{name, arity, f&readOnly != 0, f&standsAlone != 0, syntax, summary, strings.ToUpper(name), f&cellErrors != 0, f&hasID != 0, build}
}

var (
	commands []*Command
	// byLength leaves a few names to compare, which is quicker than hashing one.
	byLength [len("cl.throttle") + 1][]*Command
)

// The table is filled in init because TH.ONCE, which is in it, reads it.
func init() {
	const conditions = " [NX|XX|GT|LT]"
	commands = []*Command{
		row("th.add", 3, 0, (*Translator).add, "key n", "Adds n to a counter, without reading it."),
		row("th.debit", 3, 0, (*Translator).debit, "key n", "Subtracts n if the balance is at least n."),
		row("th.take", -5, 0, (*Translator).take, "key n limit period_ms [BURST b]", "Takes n tokens from a bucket."),
		row("th.window", 5, 0, (*Translator).window, "key n limit period_ms", "Counts n against a fixed window."),
		row("th.slide", 5, 0, (*Translator).slide, "key n limit period_ms", "Counts n against a sliding window."),
		row("th.reserve", 5, 0, (*Translator).reserve, "key hold n ttl_ms", "Debits n, which comes back unless it is settled in time."),
		row("th.settle", 4, 0, (*Translator).settle, "key hold actual", "Closes a hold and charges the actual amount."),
		row("th.spend", -3, 0, (*Translator).spendAlone, "key n [PLAN plan] [THEN key [PLAN plan] ...] [UPTO | REFUND]", "Draws n from allowances and credits, in order."),
		row("th.all", -4, 0, (*Translator).all, "check [check ...]", "Charges every DEBIT, SPEND, TAKE, WINDOW, SLIDE and RESERVE check, or none."),
		row("th.hold", -4, hasID, (*Translator).hold, "name ttl_ms check [check ...]", "Holds every DEBIT, SPEND, TAKE, WINDOW and SLIDE check or none; raises and extends an open hold."),
		row("th.close", -3, hasID, (*Translator).close, "name [KEEP ms] check [check ...]", "Settles a hold of TH.HOLD at the real amounts, once."),
		row("th.once", -4, hasID, (*Translator).once, "id ttl_ms command [argument ...]", "Runs a command once for each id."),
		row("th.inspect", -2, readOnly, (*Translator).inspect, "key [limit period_ms [BURST b]]", "Describes a key of any kind, and charges nothing."),
		row("th.forget", 2, 0, (*Translator).forget, "id", "Forgets an id of TH.ONCE."),
		row("cl.throttle", -5, cellErrors, (*Translator).throttle, "key max_burst count period [quantity]", "Applies a rate limit as redis-cell does."),

		row("th.charge", -2, standsAlone, (*Translator).onAccounts, "path [ID id] [meter n ...] [LEFT]", "Charges an account, if every limit and its money allow."),
		row("th.begin", -3, standsAlone, (*Translator).onAccounts, "path id [AGAIN] [meter n ...] [LEFT]", "Opens a call that holds an estimate, or raises it."),
		row("th.end", -3, standsAlone, (*Translator).onAccounts, "path id [IFOPEN] [meter n ...]", "Ends a call at its real amounts, once."),
		row("th.grant", -4, standsAlone, (*Translator).onAccounts, "customer id n [EXPIRES unix_ms]", "Gives a customer money, once for each id."),
		row("th.refund", -4, standsAlone, (*Translator).onAccounts, "customer id n", "Gives back what a customer's balance has paid, once for each id."),
		row("th.account", -3, standsAlone, (*Translator).onAccounts, "SET|GET|DEL|LIST path [argument ...]", "Sets, shows, deletes or lists accounts."),
		row("th.tier", -2, standsAlone, (*Translator).onAccounts, "SET|GET|LIST [name] [option value ...]", "Sets, shows or lists tiers: terms that accounts share."),

		row("get", 2, readOnly, onKey(command.KindGet), "key", "Reads a counter or a string."),
		row("mget", -2, readOnly, onKeys(command.KindMGet, command.KindGet), "key [key ...]", "Reads several counters at one moment."),
		row("set", -3, 0, (*Translator).set, "key value [NX|XX] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", "Sets a counter or a string."),
		row("setex", 4, 0, setExpiring(seconds), "key seconds value", "Sets a counter that expires."),
		row("psetex", 4, 0, setExpiring(milliseconds), "key milliseconds value", "Sets a counter that expires."),
		row("setnx", 3, 0, (*Translator).setNX, "key value", "Sets a counter if the key is missing."),
		row("mset", -3, 0, (*Translator).mset, "key value [key value ...]", "Sets several counters at one moment."),
		row("getdel", 2, 0, onKey(command.KindGetDel), "key", "Reads a counter and deletes it."),
		row("del", -2, 0, onKeys(command.KindMDel, command.KindDel), "key [key ...]", "Deletes keys, with their holds."),
		row("unlink", -2, 0, onKeys(command.KindMDel, command.KindDel), "key [key ...]", "Deletes keys, with their holds."),
		row("exists", -2, readOnly, onKeys(command.KindMExists, command.KindExists), "key [key ...]", "Counts the keys that exist."),
		row("type", 2, readOnly, onKey(command.KindType), "key", "Says what a key holds."),
		row("incr", 2, 0, (*Translator).incr, "key", "Adds 1 and returns the total."),
		row("incrby", 3, 0, (*Translator).incrBy, "key n", "Adds n and returns the total."),
		row("decr", 2, 0, (*Translator).decr, "key", "Subtracts 1 and returns the total."),
		row("decrby", 3, 0, (*Translator).decrBy, "key n", "Subtracts n and returns the total."),
		row("expire", -3, 0, expire(seconds, 0), "key seconds"+conditions, "Sets how long a key lasts."),
		row("pexpire", -3, 0, expire(milliseconds, 0), "key milliseconds"+conditions, "Sets how long a key lasts."),
		row("expireat", -3, 0, expire(seconds, command.FlagAt), "key unix_seconds"+conditions, "Sets when a key ends."),
		row("pexpireat", -3, 0, expire(milliseconds, command.FlagAt), "key unix_milliseconds"+conditions, "Sets when a key ends."),
		row("ttl", 2, readOnly, onKey(command.KindTTL), "key", "Gives the seconds that a key has left."),
		row("pttl", 2, readOnly, onKey(command.KindPTTL), "key", "Gives the milliseconds that a key has left."),
		row("persist", 2, 0, onKey(command.KindPersist), "key", "Removes a key's expiry."),
	}
	for _, cmd := range commands {
		byLength[len(cmd.Name)] = append(byLength[len(cmd.Name)], cmd)
	}
}

// Commands returns the table, which must not be changed.
func Commands() []*Command { return commands }

// Lookup returns nil for a name that is not in the table.
func Lookup(name []byte) *Command {
	if len(name) < len(byLength) {
		for _, cmd := range byLength[len(name)] {
			if Is(name, cmd.upperName) {
				return cmd
			}
		}
	}
	return nil
}

// KeyPositions reads a command's syntax for its first key, its last, where -1 is the last argument, and the step between them.
// All are zero if it does not begin with a key.
func KeyPositions(syntax string) (first, last, step int) {
	switch {
	case strings.HasSuffix(syntax, "[key ...]"):
		return 1, -1, 1
	case strings.HasSuffix(syntax, "[key value ...]"):
		return 1, -1, 2
	case strings.HasPrefix(syntax, "key"):
		return 1, 1, 1
	}
	return 0, 0, 0
}

// Accepts reports whether a command of that arity takes so many arguments, its name included.
func Accepts(arity, args int) bool { return args == arity || arity < 0 && args >= -arity }

// Accepts is the function of that name, for this command.
func (cmd *Command) Accepts(args int) bool { return Accepts(cmd.Arity, args) }

// ErrArity is the error for any other number.
func (cmd *Command) ErrArity() error {
	if cmd.cellErrors {
		return errCell("Usage: " + cmd.Name + " " + cmd.Syntax)
	}
	return ErrArity(cmd.Name)
}
