// Package values is Redis's strings, hashes, lists, sets and sorted sets, with their
// everyday commands. Replies and error texts are those of Redis 7.2, or for a later command those of 8.8.
//
// None of these types is known to the state machine, which stores each as opaque
// bytes. Package collection says how, and makes the changes that commands here decide on.
package values

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Type says what a key holds.
type Type uint8

const (
	None Type = iota
	String
	Hash
	List
	SortedSet
	Set
	// Other is a bucket or a window, which no command here can read.
	Other
)

// Value is what a key holds.
type Value struct {
	Type      Type
	Data      []byte             // of a string; never changed in place
	Pages     []*collection.Page // of a collection; likewise
	ExpiresMs int64              // Unix time; zero is never
	// Counted is true of a collection whose bytes the Keyspace has just counted as work, which covers any command on it.
	Counted bool
	// Wide is true of a counter past 64 bits, which would be a mere string under another name.
	Wide bool
	// Held is true of a counter with open holds, which may be missing. Only a counter can have those, and only under its own name.
	// A value that is put with it was worked out from that counter, and keeps its holds.
	Held bool
	// Parked is true of a counter whose debt has put off its expiry. An integer that is put with it
	// was worked out from that counter, and so is a charge or a top-up.
	Parked bool
}

// ownExpiry is what KEEPTTL keeps. A bucket or a window only ends by itself.
func (v Value) ownExpiry() int64 {
	if v.Type == Other {
		return 0
	}
	return v.ExpiresMs
}

// mayBecome refuses a string that would cost a counter its holds.
func (v Value) mayBecome(data []byte) error {
	if !v.Held || v.Type != None && bytes.Equal(data, v.Data) {
		return nil
	}
	if _, err := parseInt(data); err != nil {
		return errHeld
	}
	return nil
}

// Keyspace is the keys that a command runs against.
type Keyspace interface {
	// Get returns None for a key that is missing or has expired.
	Get(key []byte) Value
	// Put keeps v.Data. A value that has already expired deletes the key.
	Put(key []byte, v Value)
	Delete(key []byte)
	// EndOfLife is the Unix time after so many milliseconds. It is negative if that overflows.
	EndOfLife(ms int64) int64
	// NameEnd must come before a key is given a Unix time that the caller has named.
	NameEnd()
	// ShowExpiry must come before a reply tells a key's ExpiresMs.
	ShowExpiry(key []byte)
	// MaxValueBytes limits a string, and one entry of a collection.
	MaxValueBytes() int
	MaxCollectionBytes() int
	// Spend counts work, in the steps of [Command.Steps].
	Spend(steps int)
}

// Command describes one command, in the terms of Redis's COMMAND INFO.
type Command struct {
	Name     string // in lower case
	Arity    int    // counts the name; -n is n or more
	ReadOnly bool
	// The keys are every KeyStep'th argument from FirstKey to LastKey, where -1 is the last.
	FirstKey, LastKey, KeyStep int
	// CountsKeys means that those are followed by a number, and by so many more keys, KeyStep apart.
	CountsKeys      bool
	Syntax, Summary string
	run             func(*call) error
	// takesValue marks a write that replies with some of the value.
	takesValue bool
}

// Commands lists every command of this package.
func Commands() []*Command { return commands }

var byName = func() map[string]*Command {
	m := map[string]*Command{}
	for _, c := range commands {
		m[c.Name] = c
	}
	return m
}()

// Lookup finds a command by its name, in any case, or returns nil.
func Lookup(name []byte) *Command {
	var buf [len("zremrangebyscore")]byte
	if len(name) > len(buf) {
		return nil
	}
	for i, b := range name {
		buf[i] = lower(b)
	}
	return byName[string(buf[:len(name)])]
}

// KeyPlaces returns which arguments are keys. It leaves out the counted ones, and reports false, if their number is wrong.
func (c *Command) KeyPlaces(args [][]byte) (places []int, ok bool) {
	last := c.LastKey
	if last < 0 {
		last += len(args)
	}
	for i := max(c.FirstKey, 1); i <= last; i += c.KeyStep {
		places = append(places, i)
	}
	if !c.CountsKeys {
		return places, true
	}
	count, err := strconv.Atoi(string(args[last+1]))
	if err != nil || count < 1 || count > (len(args)-last-2)/c.KeyStep {
		return places, false
	}
	for i := range count {
		places = append(places, last+2+i*c.KeyStep)
	}
	return places, true
}

// ShowsValue reports whether the reply can be as long as a value. The arguments begin with the command's name.
func (c *Command) ShowsValue(args [][]byte) bool {
	isGet := func(arg []byte) bool { return bytes.EqualFold(arg, []byte("get")) }
	return c.ReadOnly || c.takesValue || c.Name == "set" && slices.ContainsFunc(args, isGet)
}

// Run appends the command's reply to dst. The arguments begin with its name, and the
// caller has checked their number against Arity. A command that fails changes nothing.
func (c *Command) Run(ks Keyspace, args [][]byte, dst command.Reply) command.Reply {
	call := call{ks: ks, name: c.Name, key: args[1], args: args[2:], reply: dst}
	err := c.run(&call)
	switch call.close(); err {
	case nil:
		return call.reply
	case errWrongType, errHeld:
		return command.AppendError(dst, command.CodeWrongType, err.Error())
	default:
		return command.AppendError(dst, command.CodeErr, err.Error())
	}
}

// TextTooLarge is the error of a value that would outgrow [Keyspace.MaxValueBytes].
const TextTooLarge = "the value would be larger than a value may be"

// TextTooMany is that of a collection that would outgrow [Keyspace.MaxCollectionBytes], or have too many entries.
const TextTooMany = "the collection would be larger than a collection may be"

// TextTooMuch is that of a command that would write more than one commit can carry.
const TextTooMuch = "the command would write more than a command may"

// redisError is an error whose text clients may depend on.
type redisError string

func (e redisError) Error() string { return string(e) }

const (
	errWrongType   redisError = "Operation against a key holding the wrong kind of value"
	errHeld        redisError = "the counter has open holds, which this would lose; settle them first"
	errSyntax      redisError = "syntax error"
	errNotInteger  redisError = "value is not an integer or out of range"
	errNotPositive redisError = "value is out of range, must be positive"
	errNotFloat    redisError = "value is not a valid float"
	errNoSuchKey   redisError = "no such key"
	errTooLarge    redisError = TextTooLarge
	errTooMany     redisError = TextTooMany
	errTooMuch     redisError = TextTooMuch
)

// call is one run of a command.
type call struct {
	ks    Keyspace
	name  string
	key   []byte   // the first argument
	args  [][]byte // those after it
	reply command.Reply
	value Value // of key, once it has been read
	// entries are its collection, once that has been opened.
	entries     *collection.Collection
	entriesType Type
}

// read loads the key, which must be missing or of type t.
func (c *call) read(t Type) error {
	if c.value = c.ks.Get(c.key); c.value.Type != t && c.value.Type != None {
		return errWrongType
	}
	if c.value.Held && t != String {
		return errHeld
	}
	return nil
}

func (c *call) exists() bool { return c.value.Type != None }

// write replaces the value that was read, and keeps its expiry.
func (c *call) write(t Type, data []byte) error {
	if len(data) > c.ks.MaxValueBytes() {
		return errTooLarge
	}
	if err := c.value.mayBecome(data); err != nil {
		return err
	}
	c.ks.Put(c.key, Value{Type: t, Data: data, ExpiresMs: c.value.ExpiresMs, Held: c.value.Held, Parked: c.value.Parked})
	return nil
}

func (c *call) errArity() error {
	return errors.New("wrong number of arguments for '" + c.name + "' command")
}

// These append to the reply. They return nil, so that a command can end with one.

func (c *call) ok() error             { c.reply = command.AppendOK(c.reply); return nil }
func (c *call) null() error           { c.reply = command.AppendNil(c.reply); return nil }
func (c *call) count(n int) error     { return c.integer(int64(n)) }
func (c *call) integer(n int64) error { c.reply = command.AppendInt(c.reply, n); return nil }
func (c *call) bulk(b []byte) error   { c.reply = command.AppendBulk(c.reply, b); return nil }
func (c *call) array(n int)           { c.reply = command.AppendArray(c.reply, n) }

func (c *call) bulks(items [][]byte) error {
	c.array(len(items))
	for _, item := range items {
		c.bulk(item)
	}
	return nil
}

// is reports whether an argument is the given lower-case word, in any case.
func is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, b := range arg {
		if lower(b) != word[i] {
			return false
		}
	}
	return true
}

func lower(b byte) byte {
	if 'A' <= b && b <= 'Z' {
		return b + 'a' - 'A'
	}
	return b
}

func expiretime(c *call) error {
	c.ks.ShowExpiry(c.key)
	switch v := c.ks.Get(c.key); {
	case v.Type == None:
		return c.integer(-2)
	case v.ExpiresMs == 0:
		return c.integer(-1)
	case c.name == "pexpiretime":
		return c.integer(v.ExpiresMs)
	default:
		return c.integer(v.ExpiresMs/1000 + v.ExpiresMs%1000/500)
	}
}

func rename(c *call) error {
	target, onlyNew := c.args[0], c.name == "renamenx"
	v := c.ks.Get(c.key)
	switch {
	case v.Type == None:
		return errNoSuchKey
	case v.Type == Other, v.Wide:
		return errWrongType
	case onlyNew && c.ks.Get(target).Type != None:
		return c.count(0)
	case bytes.Equal(c.key, target):
	case v.Held, c.ks.Get(target).Held:
		return errHeld
	default:
		v.Parked = false
		c.ks.Delete(target)
		c.ks.Put(target, v)
		c.ks.Delete(c.key)
	}
	if onlyNew {
		return c.count(1)
	}
	return c.ok()
}
