package quota

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

func (l *lanes) put(key string, bytes int) command.Reply {
	return l.do(putting(l.m, l.now, key, make([]byte, bytes), 0))
}

func TestValuesThatExistCanGrowWhenThereIsNoRoomForNewOnes(t *testing.T) {
	t.Parallel()
	for name, shareBytes := range map[string]int64{"in a full store": 0, "in a full share": testShareBytes} {
		t.Run(name, func(t *testing.T) {
			l, i := newTenantsLanes(sharing(shareBytes, "a:")), 0
			small, large := l.m.store.Config.SmallValueBytes(), l.m.store.Config.MaxValueBytes()
			l.do(parse("set a:number 10"))
			l.put("a:log", small)
			l.put("a:long log", large-500)
			l.put("a:log", 1) // the flood takes what this frees
			for ; l.do(grabs["long keys"](l.m, "a:", i)).Code() == 0; i++ {
			}
			if reply := l.put("a:long log", large); reply.Code() != 0 {
				t.Errorf("a large value gets %v", reply)
			}
			grown := 0
			for grown < i && l.put(fmt.Sprintf("a:%0500d", grown), small+1).Code() == 0 {
				grown++
			}
			if grown == 0 || grown == i {
				t.Fatalf("%d of %d keys were given large values", grown, i)
			}
			for key, bytes := range map[string]int{"a:number": len("9.7"), "a:log": small} {
				if reply := l.put(key, bytes); reply.Code() != 0 {
					t.Errorf("once large values have all that they may, %s gets %v", key, reply)
				}
			}
			if reply := l.put("a:"+strings.Repeat("n", 500), small); reply.Code() != command.CodeOOM {
				t.Errorf("a new key gets %v", reply)
			}
		})
	}
}

func TestNoKeyThatExistsIsRefusedInAFullStore(t *testing.T) {
	t.Parallel()
	l, keys := newTenantsLanes(sharing(0, "a:")), 0
	for ; l.do(grabs["long keys"](l.m, "a:", keys)).Code() == 0; keys++ {
	}
	if reply := l.put(fmt.Sprintf("a:%0500d", 0), l.m.store.Config.SmallValueBytes()); reply.Code() != 0 {
		t.Fatalf("the first to grow gets %v", reply)
	}
	knownbug.Expect(t, "L5", `key \d{3,} of \d+ gets OOM`, func() error {
		for i := range keys {
			if reply := l.put(fmt.Sprintf("a:%0500d", i), l.m.store.Config.SmallValueBytes()); reply.Code() == command.CodeOOM {
				return fmt.Errorf("key %d of %d gets %v", i, keys, reply)
			}
		}
		return nil
	})
}

func TestEndlessGrowthStaysInsideTheBound(t *testing.T) {
	t.Parallel()
	l, keys := newLanes(leastConfig), 0
	l.grab("keys", "", &keys)
	for _, bytes := range []int{l.m.store.Config.MaxValueBytes(), l.m.store.Config.SmallValueBytes()} {
		i := 0
		for l.flood(func() command.Command { i++; return putting(l.m, l.now, fmt.Sprint(i), make([]byte, bytes), 0) }) > 0 {
			l.land()
		}
	}
	if limits := &l.m.store.Limits; !l.m.store.RecordsFootprint().Within(limits.SmallGrowth.Plus(limits.InFlight)) {
		t.Errorf("the records take %+v of %+v", l.m.store.RecordsFootprint(), limits.SmallGrowth)
	}
}

// manyKeys is one command that makes so many.
func manyKeys(prefix string, count int) command.Command {
	var sets []command.Command
	for i := range count {
		sets = append(sets, parse(fmt.Sprintf("set %s%d 1", prefix, i)))
	}
	return groupOf(command.KindMSet, sets...)
}

func TestLargeCommandsAtEveryProposerCannotPassAShare(t *testing.T) {
	t.Parallel()
	requireShareBesideLargeCommands(t, newTenantsLanes)
}

func requireShareBesideLargeCommands(t *testing.T, newLanes func(*tenant.Set) *lanes) {
	for _, shareBytes := range []int64{1 << 10, 64 << 10, 128 << 10} {
		for _, count := range []int{1, 5, 50, 200, 500, 900} {
			l, i := newLanes(sharing(shareBytes, "a:")), 0
			for _, keys := range []int{count, 1} {
				for l.flood(func() command.Command { i++; return manyKeys(fmt.Sprintf("a:%d:", i), keys) }) > 0 {
					l.land()
				}
			}
			if used := l.usedBytes(0); used > claim.Ceiling(shareBytes) || used < shareBytes-100 {
				t.Errorf("with commands of %d keys, a tenant has %d bytes of %d", count, used, shareBytes)
			}
		}
	}
}
