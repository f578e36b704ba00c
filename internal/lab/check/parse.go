package check

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

var errNotModelled = errors.New("the model does not know this command")

func parseCommand(op *Op, r reply, plans *planIndex) (*command, error) {
	c := &command{op: op, call: op.Call, ret: op.Return, conn: op.Conn, lost: r.lost()}
	if c.lost {
		c.ret, c.conn = never, 0
	}
	p := parser{command: c, args: op.Args, plans: plans}
	id := ""
	if p.accept("TH.ONCE") {
		id, c.onceMs = p.word(), float64(p.int())
	}
	if p.accept("EXEC") {
		p.transaction(r)
	} else {
		p.clause(r)
	}
	if c.onceMs > 0 {
		c.keys = append(c.keys, onceKey(id))
	}
	if p.failed || len(c.keys) == 0 {
		return nil, errNotModelled
	}
	return c, nil
}

// parser consumes arguments. After a mistake it yields zeros.
type parser struct {
	*command
	args   []string
	plans  *planIndex
	failed bool
}

func (p *parser) word() string {
	if len(p.args) == 0 {
		p.failed = true
		return ""
	}
	w := p.args[0]
	p.args = p.args[1:]
	return w
}

func (p *parser) accept(word string) bool {
	found := len(p.args) > 0 && strings.EqualFold(p.args[0], word)
	if found {
		p.word()
	}
	return found
}

func (p *parser) int() int64 {
	n, err := strconv.ParseInt(p.word(), 10, 64)
	p.failed = p.failed || err != nil
	return n
}

func (p *parser) key() int32 { return p.keyNamed(p.word()) }

func (p *parser) keyNamed(key string) int32 {
	i := slices.Index(p.keys, key)
	if i < 0 {
		i, p.keys = len(p.keys), append(p.keys, key)
	}
	return int32(i)
}

func (p *parser) more() bool { return len(p.args) > 0 && !p.failed }

func (p *parser) transaction(r reply) {
	for p.more() {
		n := p.int()
		if n < 1 || n > int64(len(p.args)) {
			p.failed = true
			return
		}
		rest := p.args[n:]
		p.args = p.args[:n]
		p.clause(r.item(len(p.clauses)))
		p.args = rest
	}
	p.garbled = p.garbled || !r.isArray(len(p.clauses))
}

func (p *parser) clause(r reply) {
	c := clause{reply: r}
	p.plainForm()
	switch name := strings.ToUpper(p.word()); name {
	case "TH.ALL":
		c = p.all(r)
	case "TH.HOLD", "TH.CLOSE":
		c = p.joint(r, name == "TH.CLOSE")
	case "TH.SPEND":
		c.actions = p.spend(r)
	case "TH.PLAN":
		c.actions = []action{p.plan()}
		c.actions[0].reply = r
	case "GETSET", "GETEX", "INCRBYFLOAT", "INCREX":
		c.actions = []action{p.stringAction(name, r)}
	case firstRoom:
		c.actions = p.spend(r)
		for i := range c.actions {
			c.actions[i].flags |= flagFirstRoom
		}
	case "MGET":
		for p.more() {
			c.actions = append(c.actions, action{verb: verbMGet, key: p.key(), reply: r.item(len(c.actions))})
		}
		p.garbled = p.garbled || !r.isArray(len(c.actions)) && !r.rejected()
	case "MSET":
		for p.more() {
			c.actions = append(c.actions, action{verb: verbSet, key: p.key(), n: p.int(), reply: r})
		}
	case "DEL", "UNLINK":
		c.form, c.actions = formCount, p.eachKey(verbDel)
	case "EXISTS":
		c.form, c.actions = formCount, p.eachKey(verbExists)
	default:
		c.actions = []action{p.action(name)}
		c.actions[0].reply = r
	}
	p.failed = p.failed || len(p.args) > 0
	// Inside a transaction, a part can be rejected while the others run.
	if r.rejected() {
		c = clause{}
	}
	p.clauses = append(p.clauses, c)
}

func (p *parser) eachKey(v verb) (actions []action) {
	for p.more() {
		actions = append(actions, action{verb: v, key: p.key()})
	}
	return actions
}

func (p *parser) all(r reply) clause {
	c := clause{form: formAll, reply: r}
	room, checks := int64(1), 0
	var actions []action
	for ; p.more(); checks++ {
		actions = append(actions, p.check(r.item(1+checks))...)
	}
	for _, a := range actions {
		if a.reply.refused() {
			room = 0
		}
		if r.refused() {
			a.flags |= flagUncharged
		}
		for i := range c.actions {
			if c.actions[i].key == a.key {
				c.actions[i].flags |= flagVerdictOnly
				a.flags |= flagVerdictOnly
				p.failed = p.failed || !r.rejected() && (a.verb == verbSpend || c.actions[i].verb == verbSpend)
			}
		}
		c.actions = append(c.actions, a)
	}
	if verdict := r.item(0); r.kind != replyError && !(r.isArray(1+checks) && verdict.isInt(room)) {
		p.garbled = true
	}
	return c
}

func (p *parser) check(r reply) []action {
	if p.accept("SPEND") {
		return p.spend(r)
	}
	a := p.action("TH." + strings.ToUpper(p.word()))
	a.reply = r
	return []action{a}
}

func (p *parser) action(name string) action {
	a := action{key: p.key()}
	switch name {
	case "TH.ADD":
		a.verb, a.n = verbAdd, p.int()
	case "TH.DEBIT":
		a.verb, a.n = verbDebit, p.int()
	case "TH.RESERVE":
		a.verb, a.hold, a.n, a.ms = verbReserve, p.word(), p.int(), float64(p.int())
	case "TH.SETTLE":
		a.verb, a.hold, a.n = verbSettle, p.word(), p.int()
	case "TH.WINDOW":
		a.verb, a.n, a.limit, a.ms = verbWindow, p.int(), p.int(), float64(p.int())
	case "TH.SLIDE":
		a.verb, a.n, a.limit, a.ms = verbSlide, p.int(), p.int(), float64(p.int())
	case "TH.TAKE":
		a.verb, a.n, a.limit, a.ms = verbTake, p.int(), p.int(), float64(p.int())
		if a.burst = a.limit; p.accept("BURST") {
			a.burst = p.int()
		}
		p.failed = p.failed || a.limit <= 0
	case "TH.INSPECT":
		if a.verb = verbInspect; p.more() {
			a.limit, a.ms = p.int(), float64(p.int())
		}
		if a.burst = a.limit; p.accept("BURST") {
			a.burst = p.int()
		}
	case "CL.THROTTLE":
		a.verb, a.burst, a.limit, a.ms, a.n = verbThrottle, p.int()+1, p.int(), 1000*float64(p.int()), 1
		if p.more() {
			a.n = p.int()
		}
		p.failed = p.failed || a.limit <= 0 || a.n < 0
	default:
		p.redisAction(name, &a)
	}
	return a
}

func (p *parser) redisAction(name string, a *action) {
	unitMs := 1000.0
	if strings.HasPrefix(name, "P") {
		unitMs = 1
	}
	switch name {
	case "INCR":
		a.verb, a.n = verbIncr, 1
	case "DECR":
		a.verb, a.n = verbIncr, -1
	case "INCRBY":
		a.verb, a.n = verbIncr, p.int()
	case "DECRBY":
		a.verb, a.n = verbIncr, -p.int()
	case "GET":
		a.verb = verbGet
	case "GETDEL":
		a.verb = verbGetDel
	case "TYPE":
		a.verb = verbType
	case "PERSIST":
		a.verb = verbPersist
	case "TTL", "PTTL":
		a.verb, a.ms = verbTTL, unitMs
	case "SETNX":
		a.verb, a.n = verbSetNX, p.int()
	case "SETEX", "PSETEX":
		a.verb, a.flags, a.ms, a.n = verbSet, flagExpires, unitMs*float64(p.int()), p.int()
	case "SET":
		a.verb, a.n = verbSet, p.int()
		p.options(a)
	case "EXPIREAT", "PEXPIREAT":
		a.flags = flagAbsolute
		fallthrough
	case "EXPIRE", "PEXPIRE":
		a.verb, a.ms = verbExpire, unitMs*float64(p.int())
		p.options(a)
	default:
		p.failed = true
	}
}

var optionWords = map[string]struct {
	flags  flag
	unitMs float64
}{
	"NX": {flagNX, 0}, "XX": {flagXX, 0}, "GT": {flagGT, 0}, "LT": {flagLT, 0},
	"GET": {flagGet, 0}, "KEEPTTL": {flagKeepTTL, 0},
	"EX": {flagExpires, 1000}, "EXAT": {flagExpires | flagAbsolute, 1000},
	"PX": {flagExpires, 1}, "PXAT": {flagExpires | flagAbsolute, 1},
}

func (p *parser) options(a *action) {
	for p.more() {
		option, known := optionWords[strings.ToUpper(p.word())]
		p.failed = p.failed || !known
		a.flags |= option.flags
		if option.unitMs > 0 {
			a.ms = option.unitMs * float64(p.int())
		}
	}
}
