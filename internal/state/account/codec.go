package account

import (
	"encoding/binary"
	"errors"
)

var errMalformed = errors.New("malformed bytes")

// codec reads or writes the fields of a record, so that one list of them serves for both.
// Numbers have a fixed size: a record then keeps its length, and can be changed in place.
type codec struct {
	bytes   []byte // what has been written, or is left to read
	writing bool
	failed  bool
}

func reading(b []byte) codec   { return codec{bytes: b} }
func writing(dst []byte) codec { return codec{bytes: dst, writing: true} }

func (c *codec) require(ok bool) {
	if !ok {
		c.failed = true
	}
}

// end is for a reader, which must have used its bytes up.
func (c *codec) end() error {
	if c.failed || len(c.bytes) > 0 {
		return errMalformed
	}
	return nil
}

// next returns the place of the next n bytes. It is nil if there are too few to read.
func (c *codec) next(n int) (b []byte) {
	switch at := len(c.bytes); {
	case c.writing:
		c.bytes = append(c.bytes, make([]byte, n)...)
		return c.bytes[at:]
	case n > at:
		c.failed = true
		return nil
	}
	b, c.bytes = c.bytes[:n], c.bytes[n:]
	return b
}

func (c *codec) word(v *int64) {
	if c.writing {
		c.bytes = binary.LittleEndian.AppendUint64(c.bytes, uint64(*v))
	} else if b := c.next(8); b != nil {
		*v = int64(binary.LittleEndian.Uint64(b))
	}
}

func (c *codec) words(vs []int64) {
	b := c.next(8 * len(vs))
	for i := 0; len(b) >= 8; i, b = i+1, b[8:] {
		if c.writing {
			binary.LittleEndian.PutUint64(b, uint64(vs[i]))
		} else {
			vs[i] = int64(binary.LittleEndian.Uint64(b))
		}
	}
}

func (c *codec) half(v *uint32) {
	if c.writing {
		c.bytes = binary.LittleEndian.AppendUint32(c.bytes, *v)
	} else if b := c.next(4); b != nil {
		*v = binary.LittleEndian.Uint32(b)
	}
}

// small is for a number up to most. One that is read is never greater.
func (c *codec) small(v *uint8, most uint8) {
	if c.writing {
		c.bytes = append(c.bytes, *v)
	} else if b := c.next(1); b != nil {
		c.require(b[0] <= most)
		*v = min(b[0], most)
	}
}

func (c *codec) flag(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	c.small(&b, 1)
	*v = b == 1
}

func (c *codec) set(s *optionSet, allowed optionSet) {
	c.half((*uint32)(s))
	c.require(*s&^allowed == 0)
	*s &= allowed
}

func (c *codec) name(n *tierName) {
	c.small(&n.length, MaxLevelBytes)
	if b := c.next(int(n.length)); c.writing {
		copy(b, n.get())
	} else {
		copy(n.bytes[:], b)
	}
}
