package script

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Only the first commit finds no room, so the second run spares the settle's tombstone, and could then commit.
func TestAScriptThatHadNoRoomDoesNotReserveUnderANameThatItHasSettled(t *testing.T) {
	for reserved, want := range map[string]string{"p": "OOM", "another": "[1 4]"} {
		b, commits := newBench(1<<20), 0
		b.refuses = func(c command.Command) bool {
			if c.Kind() != command.KindCommit {
				return false
			}
			commits++
			return commits == 1
		}
		b.send("a", "redis.call('SET', KEYS[1], 9) redis.call('TH.SETTLE', KEYS[1], 'p', 0) return redis.call('TH.RESERVE', KEYS[1], '"+reserved+"', 5, 1000)", "k")
		for range 10 {
			b.step()
		}
		if got := b.replies["a"]; len(got) != 1 || !strings.HasPrefix(got[0], want) {
			t.Errorf("a reserve under %q gets %v", reserved, got)
		}
	}
}
