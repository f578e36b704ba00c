package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

func pagesWith(disk *disktest.Memory, text string) (pages []disktest.Page) {
	for _, p := range disk.Pages() {
		page := make([]byte, 4096)
		n, _ := must(disk.Open(p.Name)).ReadAt(page, int64(p.Offset))
		if bytes.Contains(page[:n], []byte(text)) {
			pages = append(pages, p)
		}
	}
	return pages
}

// Each of the two takes that write for torn. They make a majority with the one that never had it.
func TestALastWriteThatRotsOnTwoDisksInAPowerCutSurvives(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart, shape.maxDiskBytes, shape.maxMemoryBytes = true, 64<<20, 1<<30
	s := newStory(shape)
	s.play(t, func() {
		text := strings.Repeat("k", 300)
		s.do("ask via 0 INCRBY k 1", "crash 4", "ask via 0 INCRBY k 1", "wait 200ms")
		checks := []spoken{debit("k", 1)}
		for i := range 60 {
			checks = append(checks, debit(fmt.Sprint(text, i), 0))
		}
		long := all(checks...)
		last := s.dial(s.machines[0]).send(long.args, long.command)
		s.runUntil(time.Second, func() bool { return pagesWith(s.machines[1].disk, text) != nil })
		s.do("cut 0123 > 12") // so that they write nothing more
		s.runUntil(time.Second, last.ran)
		s.do("crash 0123", "mend 0123 > 12")
		for _, m := range s.machines[1:3] {
			m.damaged, m.spoiled = true, true
			pages := pagesWith(m.disk, text)
			if len(pages) < 4 || !last.ran() {
				s.failf("the last write is on %d pages, and got %v", len(pages), last.reply)
				return
			}
			m.disk.Rot(pages[1])
			m.disk.Rot(pages[2])
		}
		s.do("start 124", "wait 3s")
		if s.machines[4].ready() {
			s.failf("three serve without a sound copy")
		}
		s.do("start 03", "until ready 01234", "ask via 1 GET k")
		if got := s.requests[len(s.requests)-1].reply.String(); got != `"1"` {
			s.failf("after the debit, the balance reads %s", got)
		}
	})
}
