package account

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// get runs a TH.ACCOUNT GET. It writes, since no later command may run at an earlier time than it has shown.
func (m *Machine) get(dst []byte, now int64) (command.Reply, error) {
	ch := &m.chain
	known, err := ch.load(now)
	if err != nil || !known {
		return command.AppendNil(dst), err
	}
	ch.saveCustomer()
	const levelFields, customerFields = 5, 10
	if len(ch.levels) > 1 {
		return appendLevel(command.AppendMap(dst, levelFields), ch.last()), nil
	}
	dst = appendLevel(command.AppendMap(dst, levelFields+customerFields), ch.last())
	dst = appendMoney(dst, &ch.customer)
	dst = appendStatements(appendText(dst, "statements"), ch.statements())
	return appendRefusals(appendText(dst, "refusals"), *m.readRefusals()), nil
}

func appendNumber(dst []byte, name string, n int64) command.Reply {
	return command.AppendInt(appendText(dst, name), n)
}

func appendNumbers(dst []byte, names []string, numbers []int64) command.Reply {
	dst = command.AppendMap(dst, len(names))
	for i, name := range names {
		dst = appendNumber(dst, name, numbers[i])
	}
	return dst
}

func appendTerms(dst []byte, t *terms) command.Reply {
	dst = command.AppendMap(dst, t.has.count())
	for o := range t.has.all() {
		dst = command.AppendBulk(appendText(dst, o.String()), t.text(o))
	}
	return dst
}

func appendLevel(dst []byte, l *level) command.Reply {
	own := l.ownTerms()
	dst = appendTerms(appendText(dst, "options"), &own)
	dst = command.AppendBulk(appendText(dst, "tier"), l.tier.name)
	dst = appendNumber(dst, "calls", l.holds.calls())
	dst = appendNumbers(appendText(dst, "used"), meterNames[:], l.inPeriod[:])
	limits := l.inForce & allLimits
	dst = command.AppendMap(appendText(dst, "left"), limits.count())
	for limit := range limits.all() {
		dst = appendNumber(dst, limit.String(), l.left(limit))
	}
	return dst
}

func appendMoney(dst []byte, cu *customerRecord) command.Reply {
	w := &cu.wallet
	dst = appendNumber(dst, "start", cu.start)
	dst = appendNumber(dst, "end", cu.periodEnd)
	dst = appendNumber(dst, "available", cu.available())
	dst = appendNumber(dst, "held", cu.holds.of(Cost))
	dst = appendNumber(dst, "balance", w.balance())
	dst = appendNumber(dst, "allowance_left", w.allowanceLeft(cu.number(optionAllowance)))
	dst = command.AppendArray(appendText(dst, "promotions"), int(w.live))
	for _, p := range w.promotions[:w.live] {
		dst = command.AppendInts(dst, p.left, p.expires)
	}
	return appendNumbers(appendText(dst, "totals"), totalNames[:], w.totals[:])
}

func appendStatements(dst []byte, all statements) command.Reply {
	dst = command.AppendArray(dst, len(all))
	for _, s := range all {
		dst = appendNumber(command.AppendMap(dst, 5), "number", s.number)
		dst = appendNumber(dst, "start", s.start)
		dst = appendNumber(dst, "end", s.end)
		dst = command.AppendBulk(appendText(dst, "tier"), s.tier.get())
		dst = appendNumbers(appendText(dst, "totals"), totalNames[:], s.totals[:])
	}
	return dst
}

func appendRefusals(dst []byte, all refusals) command.Reply {
	dst = command.AppendArray(dst, len(all))
	for _, s := range all {
		dst = appendText(command.AppendArray(dst, 5), s.reason.String())
		for _, n := range [...]int64{int64(s.level), s.first, s.last, s.count} {
			dst = command.AppendInt(dst, n)
		}
	}
	return dst
}
