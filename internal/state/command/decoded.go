package command

import "slices"

// Decoded is a command that has been taken apart, so that many can look inside it for the price of one.
// It points into the command. Decoding another into it uses its memory again.
type Decoded struct {
	Command Command
	Mode    Mode
	// Numbering is zero unless the command is Numbered, and only a chained one has Predecessors.
	Numbered     bool
	Numbering    Numbering
	Predecessors Predecessors
	// Parts is all that follows the numbering.
	Parts Parts
}

// Part is an op, or the head of a group or of a TH.ONCE. Of an Op's fields a
// group has only its Kind. A TH.ONCE also has its id as the Key, and its life as TTLMs.
type Part struct {
	Op
	// Bytes is the part with all that is inside it.
	Bytes Command
	// Count is how many commands are directly inside it, and inner how many parts those have.
	Count, inner int32
}

// Parts is one command without a number: its outermost part, and then all those inside that, in their order.
type Parts []Part

// At returns the command that begins with the i-th part.
func (p Parts) At(i int) Parts { return p[i : i+1+int(p[i].inner)] }

// Inside yields the commands that are directly inside this one.
func (p Parts) Inside(yield func(Parts) bool) {
	for i := 1; i < len(p) && yield(p.At(i)); i += 1 + int(p[i].inner) {
	}
}

// Ops yields every op, however it is grouped.
func (p Parts) Ops(yield func(*Op) bool) {
	for i := range p {
		if p[i].Kind.IsOp() && !yield(&p[i].Op) {
			return
		}
	}
}

// Has reports whether any part is of that kind.
func (p Parts) Has(kind Kind) bool {
	for i := range p {
		if p[i].Kind == kind {
			return true
		}
	}
	return false
}

// Decoded takes a valid command apart, in new memory.
func (c Command) Decoded() *Decoded {
	d := new(Decoded)
	d.Decode(c)
	return d
}

// Decode takes a valid command apart.
func (d *Decoded) Decode(c Command) { d.Parts = d.DecodeBehind(d.Parts[:0], c) }

// DecodeBehind is Decode for one of many commands, whose parts lie end to end. It appends its own to the others.
func (d *Decoded) DecodeBehind(others Parts, c Command) Parts {
	var r Reader
	r.data = c
	d.readNumbering(&r)
	d.readMode(&r)
	all := r.appendParts(others)
	d.Parts = all[len(others):]
	return all
}

// DecodeForLog is Decode for any bytes. It is like Validate, but takes commits and refuses calls.
func (d *Decoded) DecodeForLog(c Command) error {
	if d.decodeLoneCharge(c) {
		return nil
	}
	return d.decodeAnyForLog(c)
}

// decodeLoneCharge is a short cut for most of all traffic: one check, add, settle or command on an account, with no flags. All that
// it accepts is valid. For anything else the validator, which defines what it must do, takes over.
func (d *Decoded) decodeLoneCharge(c Command) (valid bool) {
	const charges = 1<<KindAdd | 1<<KindDebit | 1<<KindTake | 1<<KindWindow | 1<<KindSlide | 1<<KindReserve | 1<<KindSettle | 1<<KindAccount
	var r Reader
	r.data = c
	if d.readNumbering(&r); r.Done() || uint64(charges)>>c[r.at]&1 == 0 {
		return false
	}
	d.Parts = slices.Grow(d.Parts[:0], 1)[:1]
	p, n := &d.Parts[0], &d.Numbering
	p.Bytes, p.Count, p.inner = r.Rest(), 0, 0
	d.readMode(&r)
	if r.Op(&p.Op); r.broken || !r.Done() || p.validate() != nil {
		return false
	}
	if !d.Numbered {
		return true
	}
	return n.isValid() && (n.Chained && d.Predecessors.areValidFor(n.Number) || !n.Chained && p.N != 0)
}

func (d *Decoded) decodeAnyForLog(c Command) error {
	var v validator
	v.forLog, v.keepsParts, v.parts = true, true, d.Parts[:0]
	if err := v.validate(c); err != nil {
		return err
	}
	d.Command, d.Mode, d.Parts = c, v.mode, v.parts
	d.Numbered, d.Numbering, d.Predecessors = c.Kind() == KindNumbered, v.numbering, v.after
	return nil
}

func (d *Decoded) readNumbering(r *Reader) {
	d.Command, d.Predecessors = r.data, nil
	d.Numbering = Numbering{} // by itself, or it is built on the stack and then copied
	if d.Numbered = r.Kind() == KindNumbered; d.Numbered {
		d.Predecessors = r.Numbering(&d.Numbering)
	}
}

func (d *Decoded) readMode(r *Reader) {
	if d.Mode = r.Mode(); d.Command.IsStrict() {
		d.Mode = ModeWrite
	}
}

func (r *Reader) appendParts(dst Parts) Parts {
	first, start := len(dst), r.at
	dst = slices.Grow(dst, 1)[:first+1]
	p, kind, count := &dst[first], r.Kind(), 1
	switch {
	case kind.IsOp():
		r.opPart(p)
		return dst
	case kind == KindOnce:
		p.Op = Op{Kind: kind}
		p.Key, p.TTLMs = r.Once()
	default:
		p.Op = Op{}
		p.Kind, count = r.Group()
	}
	for range count {
		if last := len(dst); last < cap(dst) && r.Kind().IsOp() {
			dst = dst[:last+1]
			r.opPart(&dst[last])
		} else {
			dst = r.appendParts(dst)
		}
	}
	p = &dst[first]
	p.Bytes, p.Count, p.inner = r.data[start:r.at], int32(count), int32(len(dst)-first-1)
	return dst
}

// opPart reads a valid op.
func (r *Reader) opPart(p *Part) {
	start := r.at
	r.at = opAt(r.data, start, &p.Op)
	p.Bytes, p.Count, p.inner = r.data[start:r.at], 0, 0
}

// Kind is that of the outermost part.
func (d *Decoded) Kind() Kind { return d.Parts[0].Kind }

// Body is the command without its number.
func (d *Decoded) Body() Command { return d.Parts[0].Bytes }

// HasSlot reports whether the command has a [Command.Slot].
func (d *Decoded) HasSlot() bool { return d.Command.hasSlot(d.Mode) }
