package resp

import (
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// commandSpec is one row of the table that dispatch and COMMAND both read.
type commandSpec struct {
	name, upperName string
	// arity counts the name too. Minus n means at least n, as in Redis.
	arity   int
	flags   commandFlags
	syntax  string
	summary string

	// plain translates a command for the backend. encode makes a call of one that
	// has no plain form, or whose value is a string. answer replies on the spot, to
	// the arguments after the name, and is set only if the others are not.
	encode encoder
	plain  *syntax.Command
	answer func(*request, [][]byte) error
}

// encoder is given the name too. It returns a valid command, which lasts until the connection's next.
type encoder func(*request, [][]byte) (command.Command, error)

type commandFlags uint8

const (
	readOnly   commandFlags = 1 << iota
	beforeAuth              // may be sent without a credential
	inMulti                 // is answered on the spot even inside a transaction
	quick                   // is answered at once, or leaves the loop by itself
	stores                  // is one of storing
)

// storing are the commands of which a load of data consists. A gateway also counts, or reads.
var storing = strings.Fields(`set setex psetex setnx mset msetnx msetex hset hmset hsetnx lpush rpush sadd zadd
	del unlink expire pexpire expireat pexpireat persist th.account th.grant`)

// onlyStores takes the arguments with the name. One subcommand of TH.ACCOUNT is a read.
func (cmd *commandSpec) onlyStores(args [][]byte) bool {
	return cmd.flags&stores != 0 && !(cmd.name == "th.account" && syntax.Is(args[1], "GET"))
}

func forwarded(plain *syntax.Command) *commandSpec {
	cmd := &commandSpec{name: plain.Name, arity: plain.Arity, plain: plain, syntax: plain.Syntax, summary: plain.Summary}
	if plain.ReadOnly {
		cmd.flags = readOnly
	}
	if plain.Name == "th.tier" {
		cmd.flags, cmd.answer = quick, answerTier
	}
	return cmd
}

func called(name string, arity int, flags commandFlags, encode encoder, syntax, summary string) *commandSpec {
	return &commandSpec{name: name, arity: arity, flags: flags, encode: encode, syntax: syntax, summary: summary}
}

// addOnValues adds a row, or completes that of a command that also has a plain form.
func addOnValues(v *values.Command) {
	if i := slices.IndexFunc(commands, func(cmd *commandSpec) bool { return cmd.name == v.Name }); i >= 0 {
		commands[i].encode = callOn(v)
		return
	}
	cmd := called(v.Name, v.Arity, 0, callOn(v), v.Syntax, v.Summary)
	if v.ReadOnly {
		cmd.flags = readOnly
	}
	commands = append(commands, cmd)
}

func answered(name string, arity int, flags commandFlags, answer func(*request, [][]byte) error, syntax, summary string) *commandSpec {
	return &commandSpec{name: name, arity: arity, flags: flags, answer: answer, syntax: syntax, summary: summary}
}

var (
	commands []*commandSpec
	// byLength leaves a few names to compare, which is quicker than hashing one.
	byLength [len("zremrangebyscore") + 1][]*commandSpec
)

// The table is filled in init because COMMAND, which is in it, reads it.
func init() {
	for _, plain := range syntax.Commands() {
		commands = append(commands, forwarded(plain))
	}
	for _, v := range values.Commands() {
		addOnValues(v)
	}
	const evalSyntax = " numkeys [key ...] [arg ...]"
	commands = append(commands,
		called("eval", -3, 0, eval(false, false), "script"+evalSyntax, "Runs a Lua script on the keys that it declares."),
		called("evalsha", -3, 0, eval(true, false), "sha1"+evalSyntax, "Runs a script that has been loaded."),
		called("eval_ro", -3, readOnly, eval(false, true), "script"+evalSyntax, "Runs a script that only reads."),
		called("evalsha_ro", -3, readOnly, eval(true, true), "sha1"+evalSyntax, "Runs a known script that only reads."),
		answered("script", -2, 0, answerScript, "LOAD|EXISTS|FLUSH [argument ...]", "Manages the scripts that can be called by their hashes."),

		answered("watch", -2, inMulti|quick, answerWatch, "key [key ...]", "Makes the next transaction depend on keys staying unchanged."),
		answered("unwatch", 1, quick, answerUnwatch, "", "Forgets the watched keys."),
		answered("multi", 1, inMulti|quick, answerMulti, "", "Starts a transaction."),
		answered("exec", 1, inMulti|quick, answerExec, "", "Runs the transaction as one command."),
		answered("discard", 1, inMulti|quick, answerDiscard, "", "Drops the transaction."),
		answered("scan", -2, readOnly|quick, answerScan, "cursor [MATCH pattern] [COUNT n] [STALE]", "Lists keys."),
		answered("th.list", -4, readOnly|quick, answerList, "IDS|HOLDS|PLANS prefix cursor [COUNT n] [STALE]", "Lists ids, holds or plans."),
		answered("th.purge", -4, quick, answerPurge, "IDS|HOLDS|PLANS|BOOKS|ACCOUNTS prefix cursor [EXACT]", "Forgets ids, releases holds, or deletes plans, books or accounts, under a prefix."),
		answered("th.plan", -3, quick, answerPlan, "SET|GET|DEL name [option ...]", "Sets, shows or deletes a plan: an allowance that renews, and an overdraft."),
		answered("th.books", -3, readOnly|quick, answerBooks, "prefix cursor [EXACT] [AT unix_ms] [COUNT n]", "Lists what keys under plans have used in each period."),
		answered("th.top", -3, readOnly|quick, answerTop, "prefix n [AT unix_ms]", "Lists the keys that have used the most in a period."),
		answered("th.events", -2, readOnly|quick, answerEvents, "cursor [PREFIX prefix] [ONLY BUDGETS|LIMITS] [COUNT n]", "Reads the feed of thresholds, refusals and lapsed holds."),
		answered("flushdb", -1, quick, answerFlushDB, "[ASYNC|SYNC]", "Deletes the keys of this database, a few at a time."),
		answered("flushall", -1, quick, answerFlushAll, "[ASYNC|SYNC]", "Deletes the keys of every database, a few at a time."),
		answered("dbsize", -1, readOnly|quick, answerDBSize, "[STALE]", "Counts keys."),

		answered("hello", -1, beforeAuth|quick, answerHello, "[protocol [AUTH user secret] [SETNAME name]]", "Chooses RESP2 or RESP3."),
		answered("auth", -2, beforeAuth|quick, answerAuth, "[user] secret", "Proves who the client is."),
		answered("quit", -1, beforeAuth|inMulti|quick, answerQuit, "", "Closes the connection, after every reply."),
		answered("ping", -1, quick, answerPing, "[message]", "Checks the connection, not the cluster."),
		answered("echo", 2, quick, answerEcho, "message", "Returns the message."),
		answered("select", 2, quick, answerSelect, "index", "Chooses one of 16 databases."),
		answered("client", -2, 0, answerClient, "ID|INFO|LIST|KILL|GETNAME|SETNAME|SETINFO [argument ...]", "Names, describes or closes connections."),
		answered("command", -1, 0, answerCommand, "[COUNT|LIST|INFO|DOCS] [name ...]", "Describes the commands."),
		answered("config", -2, 0, answerConfig, "GET pattern [pattern ...]", "Reads the settings that Redis tools ask for."),
		answered("info", -1, 0, answerInfo, "[section ...]", "Describes this process."),
		answered("time", 1, 0, answerTime, "", "Gives the cluster's time."),
		answered("th.deadline", 2, quick, answerDeadline, "ms", "Says how long this connection's callers wait for a reply."),
		answered("th.native", 1, quick, answerNative, "", "Switches to the protocol of edges and the Go client."),

		answered("cluster", -2, quick, answerCluster, "SLOTS|SHARDS|NODES|INFO|MYID|KEYSLOT [argument]", "Describes an edge as a Redis Cluster of one node."),
		answered("readonly", 1, quick, answerReadMode, "", "Changes nothing: reads are always up to date."),
		answered("readwrite", 1, quick, answerReadMode, "", "Changes nothing."),
		answered("sentinel", -2, quick, answerSentinel, "GET-MASTER-ADDR-BY-NAME|MASTER|MASTERS|REPLICAS|SLAVES|SENTINELS [name]", "Names an edge as the master, as a Sentinel would."),
		answered("role", 1, quick, answerRole, "", "Says that this is a master."),
		subscribing("subscribe", channels, "channel [channel ...]"),
		subscribing("psubscribe", patterns, "pattern [pattern ...]"),
		unsubscribing("unsubscribe", channels, "[channel ...]"),
		unsubscribing("punsubscribe", patterns, "[pattern ...]"),
	)
	for _, cmd := range commands {
		cmd.upperName = strings.ToUpper(cmd.name)
		byLength[len(cmd.name)] = append(byLength[len(cmd.name)], cmd)
	}
	for _, name := range storing {
		lookup([]byte(name)).flags |= stores
	}
}

func lookup(name []byte) *commandSpec {
	if len(name) < len(byLength) {
		for _, cmd := range byLength[len(name)] {
			if syntax.Is(name, cmd.upperName) {
				return cmd
			}
		}
	}
	return nil
}

func (cmd *commandSpec) errArity() error {
	if cmd.plain != nil {
		return cmd.plain.ErrArity()
	}
	return syntax.ErrArity(cmd.name)
}
