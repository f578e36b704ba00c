package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// itemizedAsIfLarge is the MaxChangeBytes that a small command would have as parts of a large one.
func itemizedAsIfLarge(c command.Command) int {
	r, bytes := c.Decoded().Parts, price.MaxChangeBytes(c.Decoded())
	if bytes == 0 || r[0].Kind.IsOp() || r[0].Kind == command.KindCommit {
		return bytes
	}
	return bytes - price.RoughChangeBytes(r) + price.ItemizedChangeBytes(r)
}

// Each transaction is as long as it may be, with as many parts.
func TestTheLargestCommandsAddNoMoreThanTheyClaim(t *testing.T) {
	for _, part := range []string{"set %055d 1", "reserve %[1]027d %[1]027d 1 9999", "once %[1]023d 9999 reserve %[1]015d %[1]015d 1 9999", "del %060d"} {
		parts := make([]command.Command, command.MaxOps)
		for i := range parts {
			parts[i] = parse(fmt.Sprintf(part, i))
		}
		c := command.AppendNumbered(nil, groupOf(command.KindMulti, parts...), command.NewSessionID(epoch, 1), 1, 0)
		if err := c.Validate(); err != nil {
			t.Fatal(part, err)
		}
		m := NewMachine(capacity.Config{Chunks: 1})
		for op := range c.Ops() {
			if op.Kind != command.KindSet {
				apply(m, parse(fmt.Sprintf("set %s 9", op.Key)), epoch)
			}
		}
		m.TakeChanges()
		before := m.Footprint()
		apply(m, c, epoch)
		grown := m.Footprint().Minus(before)
		claimed := int64(price.MaxAddedBytes(c.Decoded()))
		if added := max(m.ChangedBytes(), grown.SnapshotBytes, grown.MemoryBytes); added > claimed || 3*claimed > 2*price.MostAddedBytes {
			t.Errorf("%q adds %d bytes, and claims %d", part, added, claimed)
		}
	}
}

func TestPurgesChangeNoMoreThanTheyClaim(t *testing.T) {
	key, checks := fmt.Sprintf("%0400d", 0), ""
	for i := range command.MaxChecks - 1 {
		checks += fmt.Sprintf(", slide s%d 1 9 1000", i)
	}
	m := NewMachine(capacity.Config{Chunks: 1})
	for _, line := range []string{"plan set p 9 0 1000", "set " + key + " 9", "hold h 1000 spend 12 " + key + "=p" + checks} {
		apply(m, parse(line), epoch)
	}
	m = twinOf(t, m)
	for _, purge := range []command.Command{command.Release([]byte("h"), []byte(key)), parse("del " + key + " books")} {
		before := m.ChangedBytes()
		reply := apply(m, purge, epoch).String()
		if added, most := m.ChangedBytes()-before, price.MaxChangeBytes(purge.Decoded()); added > int64(most) || reply != "1" && reply != "[1]" {
			t.Errorf("a purge got %s, and made %d bytes of changes where it claims %d", reply, added, most)
		}
	}
}
