package table

// Encoder appends the saved form of a record, or nothing to leave it out. It
// may read the table, and must not change it.
type Encoder func(dst []byte, space Space, name, value []byte) []byte

// capture saves the table as it stood when the capture began.
//
// Every record that existed then is encoded exactly once, before it changes:
// by the walk, or by keep if a change comes first. Its epoch says that this
// has happened. Records made since are born with the epoch, and so left out.
// The walk renews every epoch, so an old one cannot come round again.
type capture struct {
	epoch  uint32
	encode Encoder // nil when no capture is running
	chunk  int
	walk   Position // in chunk, or just past it once only kept records remain

	kept      []keptBlocks // by chunk
	keptBytes int64
	scratch   []byte
}

// keptBlocks holds a chunk's records that were encoded ahead of the walk.
type keptBlocks struct {
	open []byte // apart from the others, so that adding to it is one cache miss less
	full [][]byte
}

func (k *keptBlocks) closeBlock() {
	if k.open != nil {
		k.full, k.open = append(k.full, k.open), nil
	}
}

const (
	keptBlockBytes = 2 << 10

	// One step handles this much, and at most one segment or block more.
	stepRecords   = 256
	stepKeptBytes = 64 << 10
)

// BeginCapture starts a capture of the table as it stands.
func (t *Table) BeginCapture(encode Encoder) {
	if t.Capturing() {
		panic("table: a capture is already running")
	}
	t.capture = capture{
		epoch:  (t.capture.epoch + 1) & epochMask,
		encode: encode,
		kept:   make([]keptBlocks, len(t.chunks)),
	}
}

// AbortCapture ends the capture, if there is one, and drops what it kept.
func (t *Table) AbortCapture() { t.capture = capture{epoch: t.capture.epoch} }

// Capturing reports whether a capture is running.
func (t *Table) Capturing() bool { return t.capture.encode != nil }

// KeptBytes is the memory held by old forms that have yet to be handed over.
func (t *Table) KeptBytes() int64 { return t.capture.keptBytes }

// Keep encodes the key's record now, if the capture still needs it. Put and
// Delete do this themselves; call it before changing anything else that the
// Encoder would read for this record.
func (t *Table) Keep(k *Key) {
	if t.Capturing() && t.locate(k) {
		t.keep(k)
	}
}

func (t *Table) keep(k *Key) {
	if t.Capturing() {
		t.keepRecord(k)
	}
}

func (t *Table) keepRecord(k *Key) {
	if c, r := &t.capture, t.record(k.slot.offset()); r.epoch() != c.epoch {
		c.scratch = t.save(c.scratch[:0], r)
		t.KeepEncoded(k.Chunk(), c.scratch)
	}
}

func (t *Table) save(dst []byte, r record) []byte {
	r.setEpoch(t.capture.epoch)
	return t.capture.encode(dst, r.space(), r.name(), r.value())
}

// KeepEncoded adds bytes to a chunk that the capture has not finished, for
// state that lives outside the table.
func (t *Table) KeepEncoded(chunk int, encoded []byte) {
	k := &t.capture.kept[chunk]
	if len(k.open)+len(encoded) > cap(k.open) {
		k.closeBlock()
		k.open = make([]byte, 0, max(len(encoded), keptBlockBytes))
		t.capture.keptBytes += int64(cap(k.open))
	}
	k.open = append(k.open, encoded...)
}

// CaptureStep appends a bounded piece of the current chunk. Chunks come in
// order, and the capture ends with the last.
func (t *Table) CaptureStep(dst []byte) (out []byte, chunkDone bool) {
	c := &t.capture
	if !t.Capturing() {
		panic("table: no capture is running")
	}
	if dst = t.saveSegments(dst); c.walk.chunk() == c.chunk {
		return dst, false
	}
	if dst = c.handOverKept(dst); len(c.kept[c.chunk].full) > 0 {
		return dst, false
	}
	if c.chunk++; c.chunk == len(t.chunks) {
		t.AbortCapture()
	}
	return dst, true
}

func (t *Table) saveSegments(dst []byte) []byte {
	c := &t.capture
	var space gathered
	for effort := 0; effort < stepRecords && c.walk.chunk() == c.chunk; {
		var records []offset
		records, c.walk = t.gather(c.walk, &space)
		for i, at := range records {
			t.prefetchAhead(records, i)
			if r := t.record(at); r.epoch() != c.epoch {
				dst = t.save(dst, r)
			}
		}
		effort += len(records) + stepRecords/16 // an empty segment takes time too
	}
	return dst
}

func (c *capture) handOverKept(dst []byte) []byte {
	k := &c.kept[c.chunk]
	k.closeBlock()
	blocks := k.full
	for limit := len(dst) + stepKeptBytes; len(blocks) > 0 && len(dst) < limit; blocks = blocks[1:] {
		dst = append(dst, blocks[0]...)
		c.keptBytes -= int64(cap(blocks[0]))
		blocks[0] = nil
	}
	k.full = blocks
	return dst
}
