package check

import "slices"

var kindNames = [...]string{missing: "none", counter: "counter", bucket: "bucket", window: "window", sliding: "sliding"}

// describes reports whether the reply of a TH.INSPECT fits the entry.
func (a *action) describes(e entry, now span) bool {
	if a.reply.lost() {
		return true
	}
	field := a.reply.field
	kind := kindNames[e.kind]
	if e.kind == missing && (len(field("periods").items) > 0 || field("held_of_plan").n > 0) {
		kind = "books" // whose figures are not checked, like those of TH.BOOKS
	}
	if !field("kind").isText(kind) || !endsIn(field("ttl_ms"), e, now) {
		return false
	}
	switch used, _ := e.value.int64(); {
	case e.kind == counter:
		balance := field("balance")
		return (balance.isInt(used) || balance.isText(e.value.String())) && listsHolds(&a.reply, e.holds, now)
	case e.kind == window:
		return e.shape == 0 || field("used").isInt(used) && (a.limit == 0 || field("remaining").isInt(max(a.limit-used, 0)))
	case e.kind == sliding:
		least, most := e.usedAt(now)
		used = field("used").n
		return e.shape == 0 || least <= used && used <= most && (a.limit == 0 || field("remaining").isInt(max(a.limit-used, 0)))
	case a.limit == 0:
		return true
	case e.kind == bucket && e.shape != a.tokenMs():
		// Its ttl is by the rate that it has, and what remains by the one that is asked about.
		return field("remaining").kind == replyInt && field("remaining").n >= 0 && field("remaining").n <= a.burst
	}
	// What remains of a bucket is what a take of nothing would say.
	look, resetMs := *a, max(field("ttl_ms").n, 0)
	look.reply = reply{kind: replyArray, items: []reply{{kind: replyInt, n: 1}, *field("remaining"), {kind: replyInt}, {kind: replyInt, n: resetMs}}}
	_, ok := look.take(e, now)
	return ok
}

// field returns the value under a name, in a map that came as an array.
func (r *reply) field(name string) *reply {
	for i := 0; i+1 < len(r.items); i += 2 {
		if r.items[i].isText(name) {
			return &r.items[i+1]
		}
	}
	return &reply{kind: replyBroken}
}

// endsIn holds every kind of entry to what PTTL says of a counter.
func endsIn(ttlMs *reply, e entry, now span) bool {
	if e.kind != missing {
		e.kind = counter
	}
	return (&action{ms: 1, reply: *ttlMs}).ttl(e, now)
}

// listsHolds checks the total, and the items. An item of several holds, which end together, is checked only by the sums.
func listsHolds(r *reply, holds []hold, now span) bool {
	var held sum
	for _, h := range holds {
		held = held.plus(h.amount)
	}
	var listed sum
	var count, lastMs int64
	for _, item := range r.field("holds").items {
		amount, ttlMs := item.field("amount").n, item.field("ttl_ms")
		fits := func(h hold) bool {
			return (h.amount == amount || item.field("count").n > 1) && endsIn(ttlMs, entry{fields: fields{kind: counter, mortal: true, deadline: h.deadline}}, now)
		}
		if ttlMs.n < lastMs || !slices.ContainsFunc(holds, fits) {
			return false
		}
		listed, count, lastMs = listed.plus(amount), count+item.field("count").n, ttlMs.n
	}
	total, small := held.int64()
	complete := count == int64(len(holds))
	return count <= int64(len(holds)) && r.field("more_holds").isInt(bit(!complete)) &&
		(!small || r.field("held").isInt(total) && (!complete || listed == held))
}
