package disktest

import (
	"iter"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// A Page is one physical sector of a file.
type Page struct {
	Name   string
	Offset int
}

func (p Page) in(data []byte) []byte {
	return data[min(p.Offset, len(data)):min(p.Offset+disk.PhysicalSectorBytes, len(data))]
}

// Pages lists those of all files.
func (m *Memory) Pages() (pages []Page) {
	for _, name := range m.names() {
		for at := 0; at < len(m.visible[name].visible); at += disk.PhysicalSectorBytes {
			pages = append(pages, Page{name, at})
		}
	}
	return pages
}

// Rot changes every byte of a page.
func (m *Memory) Rot(p Page) {
	node := m.visible[p.Name]
	for _, data := range [][]byte{p.in(node.visible), p.in(node.durable)} {
		for i := range data {
			data[i] += byte(i*i+p.Offset/512) | 1
		}
	}
}

// PowerCuts yields every folder that a power cut could leave, if each page that is being written
// stays old, becomes new, or is garbled. Only pages may be unsynced, and no name or size.
func (m *Memory) PowerCuts() iter.Seq[*Memory] {
	const stays, changes, garbled, fates = 0, 1, 2, 3
	return func(yield func(*Memory) bool) {
		pages, cases := slices.DeleteFunc(m.Pages(), m.atRest), 1
		for range pages {
			cases *= fates
		}
		for digits := range cases {
			cut := m.Clone()
			for _, p := range pages {
				switch node := cut.visible[p.Name]; digits % fates {
				case changes:
					copy(p.in(node.durable), p.in(node.visible))
				case garbled:
					cut.Rot(p)
				case stays:
				}
				digits /= fates
			}
			for _, node := range cut.visible {
				node.crash(func() bool { return false })
			}
			if !yield(cut) {
				return
			}
		}
	}
}

func (m *Memory) atRest(p Page) bool {
	return !slices.ContainsFunc(m.visible[p.Name].changes, func(c change) bool {
		return c.offset < p.Offset+disk.PhysicalSectorBytes && p.Offset < c.offset+c.length
	})
}
