package localcopy

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// keySamples remembers the key of one command in every few hundred.
type keySamples struct {
	keys       [][]byte
	next, skip int
	touches    []command.Touch

	// Hottest is as of countedAt, and changed says that there are newer samples.
	Hottest   []HotKey
	countedAt time.Duration
	changed   bool
}

func (s *keySamples) offer(commands []command.Command) {
	const every, kept = 251, 1024
	for ; s.skip < len(commands); s.skip += every {
		c := claim.Bare(commands[s.skip])
		if c.Kind().IsUpkeep() {
			continue
		}
		if s.touches = c.Touches(s.touches[:0]); len(s.touches) == 0 {
			continue
		}
		if len(s.keys) < kept {
			s.keys = append(s.keys, nil)
		}
		s.keys[s.next] = append(s.keys[s.next][:0], s.touches[len(s.touches)-1].Key...)
		s.next, s.changed = (s.next+1)%kept, true
	}
	s.skip -= len(commands)
}

// Count renews hottest now and then. It is too slow to be done for every client that asks.
func (s *keySamples) Count(now time.Duration) {
	if !s.changed || now-s.countedAt < timeouts.CountHotKeysEvery {
		return
	}
	counts := map[string]int{}
	for _, key := range s.keys {
		counts[string(key)]++
	}
	var top []HotKey
	for key, count := range counts {
		if count > 2 {
			top = append(top, HotKey{key, float64(count) / float64(len(s.keys))})
		}
	}
	slices.SortFunc(top, func(a, b HotKey) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Key, b.Key)) })
	s.Hottest, s.countedAt, s.changed = top[:min(len(top), 10)], now, false
}

// HotKey is a key with its estimated share of recent commands.
type HotKey struct {
	Key   string  `json:"key"`
	Share float64 `json:"share"`
}
