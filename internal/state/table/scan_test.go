package table

import (
	"fmt"
	"maps"
	"testing"
)

// scanAll asks for pages of a size, and returns what it saw and the largest page.
func (p *pair) scanAll(pageRecords int, between func()) (seen plain, largest int) {
	seen = plain{}
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		shown := 0
		cursor = p.Walker.Scan(cursor, func(space Space, name, value []byte) bool {
			p.collect(seen)(space, name, value)
			shown++
			return shown >= pageRecords
		})
		largest = max(largest, shown)
		between()
	}
	return seen, largest
}

func TestAScanShowsWhatStaysExactlyOnce(t *testing.T) {
	p := newPair(t, Config{Chunks: 16})
	for range 40_000 {
		p.change(10_000, 1)
	}
	for _, pageRecords := range []int{50, 1 << 20} {
		if seen, _ := p.scanAll(pageRecords, func() {}); !maps.Equal(seen, p.plain) {
			t.Fatalf("it showed %d records of %d", len(seen), len(p.plain))
		}
	}
	for _, putChance := range []float64{0, 1} { // while segments merge, then while they split
		var k Key
		for i := range 500 {
			p.Hash(&k, 0, fmt.Append(nil, "stays", i))
			p.Put(&k, nil)
		}
		seen, _ := p.scanAll(300, func() {
			for range 2000 {
				p.change(10_000, putChance)
			}
		})
		for i := range 500 {
			if _, ok := seen[plainName(0, fmt.Append(nil, "stays", i))]; !ok {
				t.Fatalf("record %d was not shown", i)
			}
		}
	}
}

// A client does see tags, and can keep only keys whose tags are close.
func TestAScanOfCrowdedTagsIsShort(t *testing.T) {
	const records = 40 * scanRecords
	p := newPair(t, Config{Chunks: 256})
	var k Key
	for i := 0; p.Usage(0).Records < records; i++ {
		if p.Hash(&k, 0, fmt.Append(nil, i)); k.position.tag()>>(tagBits-3) == 0 {
			p.Put(&k, nil)
		}
	}
	if seen, largest := p.scanAll(records, func() {}); len(seen) != records || largest > 3*scanRecords {
		t.Errorf("it showed %d records of %d, and %d at once", len(seen), records, largest)
	}
}

// A client that sees a segment split knows that the key which it has just added is in that chunk.
// So two tables with the same records must give the same cursors, however their indexes are split.
func TestCursorsDoNotShowWhereTheIndexSplits(t *testing.T) {
	for name, keeps := range map[string]func(tag uint32) bool{
		"even tags":    func(uint32) bool { return true },
		"crowded tags": func(tag uint32) bool { return tag>>(tagBits-2) == 1 },
	} {
		const chunks = 4 * scanGroups
		plain, split := newPair(t, Config{Chunks: chunks}), newPair(t, Config{Chunks: chunks})
		var k Key
		for i := 0; split.Records() < 30_000; i++ {
			for _, p := range []*pair{plain, split} {
				if p.Hash(&k, 0, fmt.Append(nil, i)); keeps(k.position.tag()) {
					p.Put(&k, nil)
				}
			}
		}
		for range 10 * chunks {
			split.index.split(Position(split.random.Uint64N(chunks << tagBits)))
		}
		for range 300 {
			from, all := plain.random.Uint64N(scanGroups<<tagBits), func(Space, []byte, []byte) bool { return false }
			if a, b := plain.Walker.Scan(from, all), split.Walker.Scan(from, all); a != b {
				t.Fatalf("%s: from %#x one table goes on at %#x, and the other at %#x", name, from, a, b)
			}
		}
	}
}
