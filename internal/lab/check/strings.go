package check

import "strconv"

// Redis's commands on strings, as far as they keep a counter whole. Each must treat its holds as the plain command does.

// stringAction parses one, and turns its reply into that of the plain command.
func (p *parser) stringAction(name string, r reply) action {
	a := action{key: p.key(), reply: r}
	switch name {
	case "GETSET":
		a.verb, a.flags, a.n = verbSet, flagGet, p.int()
	case "GETEX":
		if a.verb, a.flags = verbGet, flagGet; p.accept("PERSIST") {
			a.verb = verbPersist
		} else if p.more() {
			a.verb = verbExpire
			p.options(&a)
		}
	case "INCRBYFLOAT":
		a.verb, a.n = verbIncr, p.int()
		if n, err := strconv.ParseInt(r.text, 10, 64); err == nil && r.kind == replyText {
			a.reply = reply{kind: replyInt, n: n}
		}
	case "INCREX":
		p.failed = p.failed || !p.accept("BYINT")
		if a.verb, a.n = verbIncr, p.int(); r.kind == replyArray {
			added := r.item(1)
			a.reply, p.garbled = r.item(0), p.garbled || !added.isInt(a.n)
		}
	}
	return a
}

// getEx is an EXPIRE or a PERSIST that answers as GET does.
func (a action) getEx(e entry, now span) (entry, bool) {
	shown := a.reply
	a.flags, a.reply = a.flags&^flagGet, reply{}
	after, _ := a.apply(e, now)
	return after, e.readsAs(&shown)
}
