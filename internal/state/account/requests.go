package account

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var (
	errEnded = errors.New("that id has been charged already, so it cannot begin a call")
	errOpen  = errors.New("that id is an open call's, which TH.END charges")
)

// callState is what a path and an id have.
type callState uint8

const (
	callUnknown callState = iota // or it has lapsed, or its receipt has ended
	callOpen
	callCharged
	callInDoubt // its receipt has ended, and the try may have arrived before or after that
)

// findCall reads the record of an id into m.call.
func (m *Machine) findCall(id []byte) callState {
	ch, k := &m.chain, &m.call
	if len(id) == 0 {
		return callUnknown
	}
	value := m.store.Get(PlaceOfID, ch.names.bytes)
	if value == nil {
		return callUnknown
	}
	k.decode(value)
	receiptEnd := k.end + m.moment.Now - ch.service.at(m.moment.Now) // in the cluster's time, as an arrival is
	switch {
	case !k.receipt && ch.isOpen(k):
		return callOpen
	case !k.receipt:
	case k.end > ch.served:
		return callCharged
	case m.moment.Earliest == 0 || receiptEnd <= m.moment.Earliest:
	case receiptEnd > m.moment.Latest:
		return callCharged
	default:
		return callInDoubt
	}
	return callUnknown
}

// saveWithCall saves the chain, and m.call if there is an id.
func (m *Machine) saveWithCall(id []byte) error {
	err := m.chain.save()
	if err == nil && len(id) > 0 {
		m.store.put(PlaceOfID, KindCall, m.chain.names.bytes, m.call.append(m.store.encoded[:0]))
	}
	return err
}

// chargeWithReceipt charges some amounts, beyond any limit.
func (m *Machine) chargeWithReceipt(amounts *Amounts, id []byte, keep int64) error {
	ch := &m.chain
	ch.charge(*amounts)
	m.call = call{end: ch.served + ch.service.doubt(ch.now()) + keep, receipt: true}
	return m.saveWithCall(id)
}

// request runs a TH.CHARGE or a TH.BEGIN.
func (m *Machine) request(dst []byte, c *Command, now int64) (command.Reply, error) {
	ch := &m.chain
	known, err := ch.load(now)
	switch {
	case err != nil:
		return nil, err
	case !known:
		m.outcome = Refused
		return appendUnknown(dst, c.Left), nil
	}
	var r refusal
	if c.Op == OpCharge {
		r, err = m.charge(c)
	} else {
		r, err = m.begin(c)
	}
	if err != nil {
		return nil, err
	}
	if r.refuses() {
		m.outcome = Refused
		m.recordRefusal(r)
	}
	return ch.appendVerdict(dst, r, c.Left), nil
}

func (m *Machine) charge(c *Command) (refusal, error) {
	switch m.findCall(c.ID) {
	case callInDoubt:
		return refusal{}, errHeldUp
	case callOpen:
		return refusal{}, errOpen
	case callCharged:
		m.chain.saveCustomer()
		return refusal{}, nil
	}
	amounts := c.Amounts
	amounts[Requests], m.outcome = 1, Granted
	if r := m.chain.judge(&amounts, Amounts{}, false); r.refuses() {
		return r, nil
	}
	return refusal{}, m.chargeWithReceipt(&amounts, c.ID, m.chain.customer.number(optionKeep))
}

// begin opens a call, or raises an open one. Only what it adds is judged, so a repeat is always granted.
func (m *Machine) begin(c *Command) (refusal, error) {
	ch, k := &m.chain, &m.call
	state := m.findCall(c.ID)
	switch state {
	case callInDoubt:
		return refusal{}, errHeldUp
	case callCharged:
		return refusal{}, errEnded
	case callUnknown:
		*k = call{}
	}
	more := c.Amounts
	more[Requests] = 1
	for meter := range more {
		more[meter] = max(0, more[meter]-k.held[meter])
	}
	if more.bits() != 0 {
		m.outcome = Granted
		asked := more
		if c.Again {
			asked[Requests] = 0
		}
		if r := ch.judge(&asked, k.held, state == callUnknown); r.refuses() {
			return r, nil
		}
		if !ch.customer.holdsHaveRoom(&more) && !ch.customer.inFormat10 {
			return refusal{optionCalls, 1, waitForHolds}, nil
		}
	}
	if state == callOpen {
		ch.release(k)
	} else if !c.Again {
		ch.charge(Amounts{Requests: 1})
	}
	k.held.add(&more)
	end, err := ch.endOfCall()
	if err != nil {
		return refusal{}, err
	}
	k.end = end
	ch.hold(k)
	return refusal{}, m.saveWithCall(c.ID)
}

// The replies of TH.END.
const (
	endedNothing = iota
	endedOpenCall
	endedUnknownCall
)

func (m *Machine) end(dst []byte, c *Command, now int64) (command.Reply, error) {
	if err := m.chain.loadKnown(now); err != nil {
		return nil, err
	}
	reply := int64(endedUnknownCall)
	keep := m.chain.customer.number(optionKeep)
	switch state := m.findCall(c.ID); {
	case state == callOpen:
		m.chain.release(&m.call)
		reply = endedOpenCall
	case state == callCharged || c.IfOpen:
		m.chain.saveCustomer()
		return command.AppendInt(dst, endedNothing), nil
	case state == callInDoubt:
		return nil, errHeldUp
	case c.Amounts == Amounts{} && !m.chain.customer.inFormat10:
		keep = defaults[optionKeep] // the least: it only shuts out a late begin, and each refused request may bring one
	}
	return command.AppendInt(dst, reply), m.chargeWithReceipt(&c.Amounts, c.ID, keep)
}

func (m *Machine) recordRefusal(r refusal) {
	ch := &m.chain
	ch.saveCustomer()
	m.readRefusals().add(r, ch.now())
	m.store.write(Elsewhere, KindRefusals, m.store.nameOf(KindRefusals, ch.names.level(0)), &m.refusals)
}

func (m *Machine) readRefusals() *refusals {
	m.refusals = m.refusals[:0]
	m.store.read(Elsewhere, m.store.nameOf(KindRefusals, m.chain.names.level(0)), &m.refusals)
	return &m.refusals
}

func appendUnknown(dst []byte, left bool) command.Reply {
	dst = appendVerdictHead(dst, left, "unknown", refusal{level: 1, waitMs: waitForever}, 0)
	if left {
		return command.AppendInts(dst)
	}
	return dst
}

func (ch *chain) appendVerdict(dst []byte, r refusal, left bool) command.Reply {
	reason := ""
	if r.refuses() {
		reason = r.reason.String()
	}
	if dst = appendVerdictHead(dst, left, reason, r, ch.customer.available()); !left {
		return dst
	}
	l, limit := ch.tightest()
	if l == nil {
		return command.AppendInts(dst)
	}
	size := l.number(limit)
	return command.AppendInts(dst, size, max(0, l.left(limit)), l.msUntil(limit, size, ch.customer.periodEnd))
}

// appendVerdictHead leaves the last element to its caller, if the command said LEFT.
func appendVerdictHead(dst []byte, left bool, reason string, r refusal, available int64) command.Reply {
	elements := 5
	if left {
		elements++
	}
	if !r.refuses() { // [1, "", 0, 0, available]
		const array, integer, bulk = byte(command.TypeArray), byte(command.TypeInt), byte(command.TypeBulk)
		return command.AppendVarintAtOnce(append(dst, array, byte(elements), integer, 2, bulk, 0, integer, 0, integer, 0, integer), available)
	}
	dst = appendText(command.AppendInt(command.AppendArray(dst, elements), 0), reason)
	return command.AppendInt(command.AppendInt(command.AppendInt(dst, int64(r.level)), r.waitMs), available)
}
