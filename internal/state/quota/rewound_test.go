package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestARewoundWindowCountsOnce(t *testing.T) {
	const hour = dayMs / 24
	midnight := int64(2*dayMs - epoch/command.Millisecond%dayMs)
	type step struct {
		at, n int64
		want  string
	}
	for name, c := range map[string]struct {
		used, takenAt, ends int64
		steps               []step
	}{
		"not in the next day":           {10, -hour, hour, []step{{1000, 0, "[1 10 0 86399000]"}, {1000, 1, "[1 9 0 86399000]"}}},
		"until midnight":                {10, -hour, hour, []step{{-1000, 1, "[0 0 1000 1000]"}, {0, 10, "[1 0 0 86400000]"}}},
		"a refusal does not prolong it": {10, hour, hour + 19_000, []step{{hour, 1, "[0 0 19000 19000]"}, {hour + 19_000, 1, "[1 9 0 82781000]"}}},
		"a grant counts all day":        {1, hour, 2 * hour, []step{{hour, 9, "[1 0 0 82800000]"}, {3 * hour, 1, "[0 0 75600000 75600000]"}}},
		"with most of a day left":       {10, 20_000, 23 * hour, []step{{22 * hour, 1, "[0 0 3600000 3600000]"}}},
	} {
		e := entry.Entry{Kind: record.KindWindow, Key: []byte("k"), Amount: c.used, Deadline: at(midnight + c.ends)}
		e.Deadline = record.MarkRewound(e.Deadline, at(midnight+c.takenAt))
		e.Deadline = record.MarkRewound(e.Deadline, at(midnight+c.ends-1)) // a second restore changes nothing
		config := capacity.Config{Chunks: 1}
		chunks := make([][]byte, config.SavedChunks())
		chunks[0] = e.Append(nil)
		m := restore(t, config, state{entry.Moment{Clock: at(midnight + c.takenAt)}, chunks})
		for _, step := range c.steps {
			if got := apply(m, windowOf(step.n, 10, dayMs), at(midnight+step.at)).String(); got != step.want {
				t.Errorf("%s: at %d ms, %d got %s, want %s", name, step.at, step.n, got, step.want)
			}
		}
	}
}
