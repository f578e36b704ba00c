package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	wrongType = "-WRONGTYPE"
	mistake   = "-ERR"
)

// A command is modelled only with the arguments that package load gives it.
type command struct {
	do        func(m moment, key string, args []string) string
	kind      string // that its key must have if it exists; "counter" is a string that is an integer
	onlyReads bool
}

var commands map[string]command

func init() {
	commands = map[string]command{
		"GET": {get, "string", true}, "MGET": {getMany, "", true}, "STRLEN": {length, "string", true},
		"EXISTS": {exists, "", true}, "TYPE": {typeOf, "", true}, "PTTL": {timeLeft, "", true}, "TH.INSPECT": {inspect, "", true},
		"LRANGE": {items, "list", true}, "HGETALL": {items, "hash", true}, "ZRANGE": {items, "zset", true},

		"SET": {do: set}, "MSET": {do: setMany}, "DEL": {do: del}, "RENAME": {do: rename},
		"PEXPIRE": {do: expire}, "PERSIST": {do: expire},
		"GETSET": {do: getSet, kind: "string"}, "GETDEL": {do: getDel, kind: "string"}, "APPEND": {do: appendTo, kind: "string"},
		"INCRBY": {do: incrBy, kind: "string"}, "INCRBYFLOAT": {do: incrByFloat, kind: "string"},

		"TH.ADD": {do: add, kind: "counter"}, "TH.DEBIT": {do: debit, kind: "counter"},
		"TH.RESERVE": {do: reserve, kind: "counter"}, "TH.SETTLE": {do: settle, kind: "counter"},
		"TH.TAKE": {do: limit("bucket"), kind: "bucket"}, "TH.WINDOW": {do: limit("window"), kind: "window"},
		"TH.ALL": {do: allOrNone}, "TH.ONCE": {do: once},

		"RPUSH": {do: push, kind: "list"}, "LPOP": {do: pop, kind: "list"}, "LTRIM": {do: keepLast, kind: "list"},
		"HSET": {do: setField, kind: "hash"}, "HINCRBY": {do: incrField, kind: "hash"}, "HDEL": {do: delField, kind: "hash"},
		"ZINCRBY": {do: incrScore, kind: "zset"}, "ZPOPMIN": {do: popLowest, kind: "zset"},
	}
}

func (m moment) run(words ...string) string {
	c, key := commands[words[0]], words[1]
	if e, ok := m.state[key]; ok && c.kind != "" && c.kind != e.kind && !(c.kind == "counter" && e.isCounter()) {
		return wrongType
	}
	if m.hasHolds(key) { // it may be deleted, but not become anything but a counter
		trial := m.clone()
		if c.do(trial, key, words[2:]); trial.has(key) && !trial.state[key].isCounter() {
			return wrongType
		}
	}
	return c.do(m, key, words[2:])
}

// Keys and strings.

func get(m moment, key string, _ []string) string {
	if m.state[key].kind != "string" {
		return "nil"
	}
	return Word(m.state[key].value)
}

func getMany(m moment, key string, others []string) string {
	values := []string{get(m, key, nil)}
	for _, other := range others {
		values = append(values, get(m, other, nil))
	}
	return Array(values...)
}

func length(m moment, key string, _ []string) string { return strconv.Itoa(len(m.state[key].value)) }

func typeOf(m moment, key string, _ []string) string { return cmp.Or(m.state[key].kind, "none") }

func exists(m moment, key string, others []string) string {
	n := 0
	for _, k := range append([]string{key}, others...) {
		if m.has(k) {
			n++
		}
	}
	return strconv.Itoa(n)
}

func del(m moment, key string, others []string) string {
	found := exists(m, key, others)
	for _, k := range append([]string{key}, others...) {
		m.remove(k)
	}
	return found
}

func set(m moment, key string, args []string) string {
	options := args[1:]
	if slices.Contains(options, "NX") && m.has(key) || slices.Contains(options, "XX") && !m.has(key) {
		return "nil"
	}
	switch {
	case slices.Contains(options, "PX"):
		m.state[key] = entry{end: m.after(options[1])}
	case !slices.Contains(options, "KEEPTTL"):
		delete(m.state, key) // its holds stay
	}
	m.store(key, "string", args[0])
	return "OK"
}

func setMany(m moment, key string, args []string) string {
	for pair := range slices.Chunk(append([]string{key}, args...), 2) {
		set(m, pair[0], pair[1:])
	}
	return "OK"
}

func getSet(m moment, key string, args []string) string {
	defer set(m, key, args)
	return get(m, key, nil)
}

func getDel(m moment, key string, _ []string) string {
	defer m.remove(key)
	return get(m, key, nil)
}

func rename(m moment, key string, args []string) string {
	e, ok := m.state[key]
	if !ok {
		return mistake
	}
	if e.isLimiter() || m.hasHolds(key) || m.hasHolds(args[0]) {
		return wrongType
	}
	del(m, key, args)
	m.state[args[0]] = e
	return "OK"
}

func appendTo(m moment, key string, args []string) string {
	m.store(key, "string", m.state[key].value+args[0])
	return length(m, key, nil)
}

func incrBy(m moment, key string, args []string) string {
	if m.has(key) && !m.state[key].isCounter() {
		return mistake
	}
	m.add(key, Int(args[0]))
	return m.state[key].value
}

func incrByFloat(m moment, key string, args []string) string {
	text := cmp.Or(m.state[key].value, "0")
	if strings.HasPrefix(strings.TrimPrefix(text, "-"), "0x") {
		text += "p0" // Redis reads numbers as C does, where a hexadecimal one needs no exponent
	}
	old, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return mistake
	}
	by, _ := strconv.ParseFloat(args[0], 64)
	m.store(key, "string", strconv.FormatFloat(old+by, 'f', -1, 64))
	return m.state[key].value
}

func timeLeft(m moment, key string, _ []string) string {
	switch e, ok := m.state[key]; {
	case !ok:
		return "-2"
	case e.isLimiter():
		return anyWord
	case e.lasts():
		return "-1"
	default:
		return anyBetween(max(0, (e.end.from-m.at.to).Milliseconds()-1), (e.end.to-m.at.from).Milliseconds()+1)
	}
}

// expire is PEXPIRE, or without a time PERSIST.
func expire(m moment, key string, args []string) string {
	e, ok := m.state[key]
	if e.isLimiter() {
		return wrongType
	}
	if !ok || len(args) == 0 && e.lasts() {
		return "0"
	}
	e.end = span{}
	if len(args) > 0 {
		e.end = m.after(args[0])
	}
	m.state[key] = e
	return "1"
}

// Budgets and limits.

func isGranted(reply string) bool { return strings.HasPrefix(reply, "[ 1") }

func (m moment) decision(granted bool, key string) string {
	return Array(Bit(granted), strconv.Itoa(m.number(key)))
}

func add(m moment, key string, args []string) string {
	m.add(key, Int(args[0]))
	return "OK"
}

func debit(m moment, key string, args []string) string {
	n := Int(args[0])
	granted := m.number(key) >= n
	if granted && n > 0 {
		m.add(key, -n)
	}
	return m.decision(granted, key)
}

func reserve(m moment, key string, args []string) string {
	hold, amount, life := holdName(key, args[0]), args[1], args[2]
	switch m.state[hold].kind {
	case "hold":
		return m.decision(m.isRepeat(key, args), key)
	case "settled hold":
		return mistake
	}
	reply := debit(m, key, []string{amount})
	if isGranted(reply) {
		m.state[hold] = entry{"hold", amount, m.after(life)}
	}
	return reply
}

// isRepeat reports whether a reserve with these arguments asks only for what its hold has already.
func (m moment) isRepeat(key string, args []string) bool {
	e := m.state[holdName(key, args[0])]
	return e.kind == "hold" && Int(args[1]) <= Int(e.value)
}

// settle closes the name for at least ten seconds, as in format 10, and longer by as much as the cluster is out of service.
func settle(m moment, key string, args []string) string {
	hold := holdName(key, args[0])
	found := m.state[hold].kind == "hold"
	if found {
		m.add(key, m.number(hold)-Int(args[1]))
	}
	if found || !m.has(hold) {
		m.state[hold] = entry{kind: "settled hold", end: span{m.after("10000").from, never}}
	}
	return m.decision(found, key)
}

// limit models a bucket or a window whose period is so long that nothing comes back.
func limit(kind string) func(moment, string, []string) string {
	return func(m moment, key string, args []string) string {
		n, most := Int(args[0]), Int(args[1])
		granted := m.number(key)+n <= most
		if granted && n > 0 {
			m.store(key, kind, strconv.Itoa(m.number(key)+n))
		}
		return Array(Bit(granted), strconv.Itoa(most-m.number(key)), anyWord, anyWord)
	}
}

// allOrNone is TH.ALL, for checks on different keys, with one reserve at most.
func allOrNone(m moment, first string, args []string) string {
	trial, granted := m.clone(), true
	var ifCharged, ifRefused, ifRepeated []string
	repeated := false
	for rest := append([]string{first}, args...); len(rest) > 0; {
		words := 5
		if rest[0] == "DEBIT" {
			words = 3
		}
		check := append([]string{"TH." + rest[0]}, rest[1:words]...)
		rest = rest[words:]
		reply := trial.run(check...)
		if reply == wrongType {
			return reply
		}
		granted = granted && isGranted(reply)
		ifCharged = append(ifCharged, reply)
		unchanged := m.look(check)[len("[ 1"):]
		ifRefused, ifRepeated = append(ifRefused, "[ "+Bit(isGranted(reply))+unchanged), append(ifRepeated, "[ 1"+unchanged)
		repeated = repeated || check[0] == "TH.RESERVE" && m.isRepeat(check[1], check[2:])
	}
	switch {
	case slices.Contains(ifCharged, mistake):
		return mistake
	case repeated:
		return Array("1", strings.Join(ifRepeated, " "))
	case !granted:
		return Array("0", strings.Join(ifRefused, " "))
	}
	maps.Copy(m.state, trial.state)
	return Array("1", strings.Join(ifCharged, " "))
}

// look runs a check with an amount of 0.
func (m moment) look(check []string) string {
	if check[0] == "TH.RESERVE" {
		return m.run("TH.DEBIT", check[1], "0")
	}
	return m.run(slices.Concat(check[:2], []string{"0"}, check[3:])...)
}

func once(m moment, id string, args []string) string {
	life, inner := args[0], args[1:]
	asked := strings.Join(inner, " ") + " => "
	if !m.has(id) {
		m.state[id] = entry{"id", asked + m.run(inner...), m.after(life)}
	}
	if reply, same := strings.CutPrefix(m.state[id].value, asked); same {
		return reply
	}
	return mistake
}

func inspect(m moment, key string, _ []string) string {
	if !m.state[key].isCounter() {
		return fmt.Sprintf("[ kind %s ttl_ms %s %s", typeOf(m, key, nil), timeLeft(m, key, nil), anyRest)
	}
	held := 0
	for name, e := range m.state {
		if e.kind == "hold" && keyOf(name) == key {
			held += Int(e.value)
		}
	}
	return fmt.Sprintf("[ kind counter ttl_ms %s balance %d held %d %s", timeLeft(m, key, nil), m.number(key), held, anyRest)
}
