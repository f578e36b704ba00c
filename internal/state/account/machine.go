package account

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Machine applies commands to some Records. All its state is in those. It is for one goroutine.
type Machine struct {
	store store
	tiers tiers

	// Scratch space for the command in hand.
	chain    chain
	call     call
	refusals refusals
}

// NewMachine returns a machine that knows no tiers. If the records have any, give each to LoadTier.
func NewMachine(records Records) *Machine {
	m := &Machine{store: store{Records: records}, tiers: tiers{}}
	m.chain.store, m.chain.tiers = &m.store, m.tiers
	return m
}

// Apply runs a valid command, and appends its reply. One that gets an error has changed nothing.
// Now is in Unix milliseconds. It may go back, but never to before the End of a record that has been freed.
func (m *Machine) Apply(dst []byte, c *Command, now int64) command.Reply {
	reply, err := m.run(dst, c, now)
	if err != nil {
		return command.AppendError(dst, command.CodeErr, err.Error())
	}
	return reply
}

func (m *Machine) run(dst []byte, c *Command, now int64) (command.Reply, error) {
	switch c.Op {
	case OpCharge, OpBegin:
		return m.request(dst, c, now)
	case OpEnd:
		return m.end(dst, c, now)
	case OpGrant, OpRefund:
		return m.pay(dst, c, now)
	case OpSet:
		return m.set(dst, c, now)
	case OpDelete:
		return m.delete(dst, c, now)
	case OpGet:
		return m.get(dst, c, now)
	case OpList:
		return m.list(dst, c, now), nil
	case OpSetTier:
		return m.setTier(dst, c)
	case OpGetTier:
		return m.tiers.appendOne(dst, c.Path), nil
	case OpListTiers:
		return m.tiers.appendNames(dst), nil
	}
	return nil, errMalformed
}

func appendText(dst []byte, text string) command.Reply { return command.AppendBulk(dst, []byte(text)) }

func appendBool(dst []byte, b bool) command.Reply {
	if b {
		return command.AppendInt(dst, 1)
	}
	return command.AppendInt(dst, 0)
}
