package account

import (
	"bytes"
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The first byte of a command's arguments says which of these it has. Its low bits say which meters have an amount.
const (
	hasLeft = 1 << (int(meters) + iota)
	hasIfOpen
	hasPromotion
	hasAgain
)

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Append encodes a valid command, as it is sent and logged. OpList is no such command: see Listing.
func (c *Command) Append(dst []byte) command.Command {
	switch c.Op {
	case OpSetTier:
		return command.Op{Kind: command.KindPlan, Key: command.TierKey(c.Path), Flags: command.FlagPlan, Facts: c.Window.append(c.Change.append(nil))}.Append(dst)
	case OpGetTier, OpListTiers:
		return command.GetPlan(command.TierKey(c.Path)).Append(dst)
	}
	var keySpace [MaxLevelBytes + 1]byte
	var restSpace [128]byte
	customer, below, isLower := bytes.Cut(c.Path, []byte("/"))
	rest, verb := append(restSpace[:0], 0), int64(c.Op)
	if isLower {
		rest = append(append(rest, below...), '/')
		rest[0] = byte(len(rest) - 1)
	}
	if rest = c.appendArguments(rest); len(c.ID) > 0 {
		rest, verb = append(rest, make([]byte, command.AccountArrivalBytes)...), verb|command.AccountHasID
	}
	return command.Op{Kind: command.KindAccount, Key: append(append(keySpace[:0], customer...), '/'), Hold: rest, N: verb}.Append(dst)
}

func (c *Command) appendArguments(dst []byte) []byte {
	switch c.Op {
	case OpCharge, OpBegin, OpEnd:
		flags := len(dst)
		dst = command.AppendBytes(append(dst, bitIf(c.Left, hasLeft)|bitIf(c.IfOpen, hasIfOpen)|bitIf(c.Again, hasAgain)), c.ID)
		for m, n := range c.Amounts {
			if n != 0 {
				dst[flags] |= 1 << m
				dst = binary.AppendVarint(dst, n)
			}
		}
	case OpGrant, OpRefund:
		dst = command.AppendBytes(append(dst, bitIf(c.Promotion, hasPromotion)), c.ID)
		dst = binary.AppendVarint(binary.AppendVarint(dst, c.N), c.Expires)
	case OpSet:
		dst = append(dst, c.Change.append(nil)...)
	}
	return c.Window.append(dst)
}

// Listing is what a valid OpList asks for, but for its Count. Its reply is the next cursor, and the first element of each item.
func (c *Command) Listing() command.Listing {
	return command.Listing{Of: command.Accounts + command.Listed(c.Filter), Prefix: c.Path, Cursor: c.Cursor, N: c.N}
}

func (ch *Change) code(c *codec) {
	c.set(&ch.removed, allOptions)
	ch.given.code(c)
}

func (ch *Change) append(dst []byte) []byte {
	w := writing(dst)
	ch.code(&w)
	return w.bytes
}

// decodeChange reads the Change of a command, and all that follows it.
func (c *Command) decodeChange(encoded []byte, f format.Number) error {
	c.Change = new(Change)
	r := reading(encoded)
	c.Change.code(&r)
	if r.failed {
		return errMalformed
	}
	return c.decodeRest(r.bytes, f)
}

// decodeRest reads what follows a command's arguments: a window, or nothing.
func (c *Command) decodeRest(rest []byte, f format.Number) (err error) {
	switch {
	case len(rest) == 0:
		return nil
	case f < format.Eleven || !c.Op.takesWindow():
		return errMalformed
	}
	c.Window, err = decodeWindow(rest)
	return err
}

// Decode is safe on any bytes, and fails unless Append could have made them. The command then points into them.
func (c *Command) Decode(cmd command.Command) error {
	if err := cmd.Validate(); err != nil {
		return err
	}
	switch op, _ := cmd.Op(); {
	case op.Kind == command.KindAccount && op.Verb() != command.VerbPurge:
		var r Request
		r.Read(&op, nil, format.Supported.Newest)
		*c = r.Command
		return r.err
	case op.IsOnTier() && !op.CopiesPlan():
		return c.DecodeTier(&op, format.Supported.Newest)
	}
	return errMalformed
}

// decodeArguments reads all of a valid op of KindAccount but its path.
func (c *Command) decodeArguments(op *command.Op, f format.Number) error {
	r := command.NewReader(op.AccountArguments())
	*c = Command{}
	c.Op = Op(op.Verb())
	switch c.Op {
	case OpCharge, OpBegin, OpEnd:
		flags := r.Byte()
		c.ID, c.Left, c.IfOpen = r.Bytes(), flags&hasLeft != 0, flags&hasIfOpen != 0
		for given := optionSet(flags) & (1<<meters - 1); given != 0; given = given.withoutFirst() {
			c.Amounts[given.first().meter()] = r.Varint()
		}
		c.Again = flags&hasAgain != 0 && !r.Done() // only with a window, since format 10 ignores the flag
	case OpGrant, OpRefund:
		c.Promotion, c.ID, c.N, c.Expires = r.Byte()&hasPromotion != 0, r.Bytes(), r.Varint(), r.Varint()
	case OpSet:
		return c.decodeChange(r.Rest(), f)
	}
	if r.Broken() || (len(c.ID) > 0) != (op.N&command.AccountHasID != 0) {
		return errMalformed
	}
	return c.decodeRest(r.Rest(), f)
}

// DecodeTier is Decode for a valid op that IsOnTier, and copies none.
func (c *Command) DecodeTier(op *command.Op, f format.Number) error {
	*c = Command{Op: OpGetTier}
	if c.Path, _ = command.TierOf(op.Key); len(c.Path) == 0 {
		c.Op, c.Path = OpListTiers, nil
	} else if op.Flags.Any(command.FlagPlan) {
		c.Op = OpSetTier
		if err := c.decodeChange(op.Facts, f); err != nil {
			return err
		}
	}
	return c.Validate()
}
