package account

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The byte after a command's path says which of these it has. Its low bits say which meters have an amount.
const (
	hasLeft = 1 << (int(meters) + iota)
	hasIfOpen
	hasPromotion
)

func bitIf(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// Append encodes a valid command, as it is sent and logged.
func (c *Command) Append(dst []byte) []byte {
	dst = command.AppendBytes(append(dst, byte(c.Op)), c.Path)
	switch c.Op {
	case OpCharge, OpBegin, OpEnd:
		flags := len(dst)
		dst = command.AppendBytes(append(dst, bitIf(c.Left, hasLeft)|bitIf(c.IfOpen, hasIfOpen)), c.ID)
		for m, n := range c.Amounts {
			if n != 0 {
				dst[flags] |= 1 << m
				dst = binary.AppendVarint(dst, n)
			}
		}
	case OpGrant, OpRefund:
		dst = command.AppendBytes(append(dst, bitIf(c.Promotion, hasPromotion)), c.ID)
		dst = binary.AppendVarint(binary.AppendVarint(dst, c.N), c.Expires)
	case OpList:
		dst = binary.AppendUvarint(binary.AppendVarint(append(dst, byte(c.Filter)), c.N), c.Cursor)
	case OpSet, OpSetTier:
		w := writing(dst)
		c.Change.code(&w)
		dst = w.bytes
	}
	return dst
}

func (ch *Change) code(c *codec) {
	c.set(&ch.removed, allOptions)
	ch.given.code(c)
}

// Decode is safe on any bytes, and fails unless they are a valid command. That then points into them.
func (c *Command) Decode(encoded []byte) error {
	r := command.NewReader(encoded)
	*c = Command{Op: Op(r.Byte()), Path: r.Bytes()}
	switch c.Op {
	case OpCharge, OpBegin, OpEnd:
		flags := r.Byte()
		c.ID, c.Left, c.IfOpen = r.Bytes(), flags&hasLeft != 0, flags&hasIfOpen != 0
		for m := range c.Amounts {
			if flags&(1<<m) != 0 {
				c.Amounts[m] = r.Varint()
			}
		}
	case OpGrant, OpRefund:
		c.Promotion, c.ID, c.N, c.Expires = r.Byte()&hasPromotion != 0, r.Bytes(), r.Varint(), r.Varint()
	case OpList:
		c.Filter, c.N, c.Cursor = Filter(r.Byte()), r.Varint(), r.Uvarint()
	case OpSet, OpSetTier:
		c.Change = new(Change)
		rest := reading(r.Take(uint64(len(r.Rest()))))
		if c.Change.code(&rest); rest.end() != nil {
			return errMalformed
		}
	}
	if r.Broken() || !r.Done() {
		return errMalformed
	}
	return c.Validate()
}
