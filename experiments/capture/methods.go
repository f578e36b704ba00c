//go:build ignore

package main

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// nothing is the baseline.
type nothing struct{}

func (nothing) beforeChange([]byte) {}
func (nothing) step(float64) bool   { return false }
func (nothing) keptBytes() int64    { return 0 }
func (nothing) savedBytes() int64   { return 0 }

// byEntry is the table's own capture.
type byEntry struct {
	table      *table.Table
	chunksDone int
	piece      []byte
	saved      int64
}

func newByEntry(t *table.Table) *byEntry {
	t.BeginCapture(func(dst []byte, _ table.Space, name, value []byte) []byte {
		return append(append(append(dst, byte(len(name))), name...), value...)
	})
	return &byEntry{table: t}
}

func (*byEntry) beforeChange([]byte) {}
func (e *byEntry) keptBytes() int64  { return e.table.KeptBytes() }
func (e *byEntry) savedBytes() int64 { return e.saved }

func (e *byEntry) step(due float64) bool {
	if float64(e.chunksDone) >= due*chunks {
		return false
	}
	var done bool
	if e.piece, done = e.table.CaptureStep(e.piece[:0]); done {
		e.chunksDone++
	}
	e.saved += int64(len(e.piece))
	return true
}

// stopTheWorld is the control: it saves everything in one step.
type stopTheWorld struct{ *byEntry }

func (s stopTheWorld) step(float64) bool {
	for s.byEntry.step(1) {
	}
	return false
}

// byPage saves an image of the table's memory, and copies a page aside before
// its first change, as the kernel would after a fork. It has the easier task:
// its image is not sorted into chunks, and could not be compared between replicas.
type byPage struct {
	memory []byte
	kept   [][]byte // by page
	next   int      // the first page that is unsaved
	held   int64
	piece  []byte
	spare  []byte
}

const pageBytes = 4096

// sparePages is touched in advance, so that the method is not charged for page faults.
var sparePages []byte

// newByPage finds the table's memory from its first value, which lies in its first page.
func newByPage(t *table.Table, first []byte) *byPage {
	start := unsafe.Add(unsafe.Pointer(&first[0]), -int(uintptr(unsafe.Pointer(&first[0]))%pageBytes))
	memory := unsafe.Slice((*byte)(start), t.ResidentBytes())
	sparePages = append(sparePages[:0], memory...)
	return &byPage{memory: memory, kept: make([][]byte, len(memory)/pageBytes), spare: sparePages}
}

func (p *byPage) keptBytes() int64  { return p.held }
func (p *byPage) savedBytes() int64 { return int64(p.next) * pageBytes }
func (p *byPage) page(i int) []byte { return p.memory[i*pageBytes:][:pageBytes] }

func (p *byPage) beforeChange(value []byte) {
	at := int(uintptr(unsafe.Pointer(&value[0])) - uintptr(unsafe.Pointer(&p.memory[0])))
	for i := max(at/pageBytes, p.next); i <= (at+len(value)-1)/pageBytes; i++ {
		if p.kept[i] == nil {
			p.kept[i], p.spare = append(p.spare[:0], p.page(i)...), p.spare[pageBytes:]
			p.held += pageBytes
		}
	}
}

func (p *byPage) step(due float64) bool {
	const stepPages = 8
	if float64(p.next) >= due*float64(len(p.kept)) {
		return false
	}
	p.piece = p.piece[:0]
	for end := min(p.next+stepPages, len(p.kept)); p.next < end; p.next++ {
		page := p.page(p.next)
		if old := p.kept[p.next]; old != nil {
			page, p.kept[p.next], p.held = old, nil, p.held-pageBytes
		}
		p.piece = append(p.piece, page...)
	}
	return true
}
