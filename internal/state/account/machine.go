package account

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Machine runs requests on some Records, under some Tiers. All its state is in those. It is for one goroutine.
type Machine struct {
	store store

	// Scratch space for the command in hand.
	chain    chain
	call     call
	refusals refusals
	moment   Moment
	outcome  Outcome
}

// NewMachine keeps both.
func NewMachine(records Records, tiers *Tiers) *Machine {
	m := &Machine{store: store{Records: records}}
	m.chain.init(&m.store, tiers)
	return m
}

// Moment says when a request runs, in Unix milliseconds.
type Moment struct {
	// Now may go back, but its time of Service never to before the End of a record that has been freed.
	Now int64
	// Agreed is the agreed clock. No later request has an earlier Now.
	Agreed  int64
	Service Service
	// Its id is judged as of its arrival, which lies between these, and less than command.Grace before Now. Zero means none.
	Earliest, Latest int64
}

// Outcome says how a request for quota has ended. A repeat that asks for nothing more is none.
type Outcome uint8

const (
	NoVerdict Outcome = iota
	Granted
	Refused
)

// MaxReplyBytes bounds the reply of any command but those that only read.
const MaxReplyBytes = 96

// These two get TRYAGAIN.
var errHeldUp, errTierMissing = errors.New("held up"), errors.New(command.TextTierMissing)

// Run appends a request's reply. One that gets an error has changed nothing.
func (m *Machine) Run(dst []byte, r *Request, at Moment) (command.Reply, Outcome) {
	m.take(r, at)
	reply, err := m.run(dst, r)
	switch {
	case err == nil:
		return reply, m.outcome
	case errors.Is(err, errHeldUp):
		return append(dst, command.HeldUp...), NoVerdict
	case errors.Is(err, errTierMissing):
		return appendError(dst, command.CodeTryAgain, err), NoVerdict
	}
	return AppendError(dst, err), NoVerdict
}

func (m *Machine) take(r *Request, at Moment) {
	m.moment, m.outcome, m.chain.names = at, NoVerdict, &r.names
	m.chain.service = at.Service
	m.chain.customer.inFormat10 = r.format < format.Eleven
}

// RefusesForLong reports that a new TH.CHARGE or TH.BEGIN would be refused, and will be for some seconds unless
// its terms or its money change. It writes nothing.
func (m *Machine) RefusesForLong(r *Request, at Moment) bool {
	if r.err != nil || r.Op != OpCharge && r.Op != OpBegin {
		return false
	}
	m.take(r, at)
	known, err := m.chain.load(at.Now)
	if !known || err != nil {
		return !known
	}
	asked := r.Amounts
	if !r.Again {
		asked[Requests] = 1
	}
	waitMs := m.chain.judge(&asked, Amounts{}, r.Op == OpBegin).waitMs
	return waitMs == waitForever || waitMs > graceMs
}

// AppendError keeps within MaxReplyBytes.
func AppendError(dst []byte, err error) command.Reply { return appendError(dst, command.CodeErr, err) }

func appendError(dst []byte, code command.Code, err error) command.Reply {
	const headBytes = 3
	text := err.Error()
	return command.AppendError(dst, code, text[:min(len(text), MaxReplyBytes-headBytes)])
}

func (m *Machine) run(dst []byte, r *Request) (command.Reply, error) {
	switch {
	case r.err != nil:
		return nil, r.err
	case r.Window.isGiven():
		return m.runWithin(dst, r)
	}
	return m.runOp(dst, r)
}

func (m *Machine) runOp(dst []byte, r *Request) (command.Reply, error) {
	now := m.moment.Now
	switch c := &r.Command; c.Op {
	case OpCharge, OpBegin:
		return m.request(dst, c, now)
	case OpEnd:
		return m.end(dst, c, now)
	case OpGrant, OpRefund:
		return m.pay(dst, c, now)
	case OpSet:
		return m.set(dst, c, now)
	case OpDelete:
		return m.delete(dst, now)
	case OpGet:
		return m.get(dst, now)
	}
	return appendBool(dst, m.purge(r.purges, now)), nil
}

func appendText(dst []byte, text string) command.Reply {
	return command.AppendBytes(append(dst, byte(command.TypeBulk)), text)
}

func appendBool(dst []byte, b bool) command.Reply {
	if b {
		return command.AppendInt(dst, 1)
	}
	return command.AppendInt(dst, 0)
}
