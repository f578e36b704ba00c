package replies

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
)

type oneChunk struct{}

func (oneChunk) SessionChunk(command.SessionID) int                  { return 0 }
func (oneChunk) OutcomeChunk(*command.SessionID, uint64, uint64) int { return 1 }

// BenchmarkOutcome has four edges send packs in turn. Each command names a predecessor, and a barrier comes after 300,000.
func BenchmarkOutcome(b *testing.B) {
	const now, unacknowledged = 1_800_000_000 * command.Second, 1000
	for _, c := range []struct{ pack, replyBytes int }{{12, 9}, {64, 9}, {12, 60}, {64, 60}} {
		b.Run(fmt.Sprintf("pack=%d/reply=%d", c.pack, c.replyBytes), func(b *testing.B) {
			log := changes.NewLog(true)
			all := New(capacity.Config{Chunks: 1, SessionHorizon: command.DefaultSessionHorizon}, oneChunk{}, &log)
			var edges [4]command.Numbering
			var burst prefetch.Burst
			for i := range edges {
				edges[i].Session = command.NewSessionID(now, uint64(i))
			}
			reply := command.AppendBulk(nil, make([]byte, c.replyBytes-2))
			after := [...]command.Predecessors{{1}, {3}, {9}, {40}}
			for pack := 0; pack*c.pack < b.N; pack++ {
				n := &edges[pack%len(edges)]
				n.Acked = n.Number - min(n.Number, unacknowledged)
				all.ExpectLogs(&burst, c.pack)
				burst.Fetch()
				for range c.pack {
					n.Number++
					s, _ := all.SessionFor(n, now, now)
					if all.FirstReply(s, n.Number, 0) != nil || n.Number > n.Acked+40 && n.Acked > s.Floor && !all.Sequence.HasRunAll(n.Number, after[n.Number%4]) {
						b.Fatal("number", n.Number)
					}
					all.Sequence.Add(n.Number, 0, reply)
				}
				if all.EndSequence(); pack%(300_000/c.pack) == 0 {
					all.Era, all.FreeableBytes = all.Era+1, 0
				}
			}
		})
	}
}
