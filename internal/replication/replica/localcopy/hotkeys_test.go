package localcopy

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestHotKeysAreCountedOnceASecond(t *testing.T) {
	var s keySamples
	for _, step := range []struct {
		key  string
		at   time.Duration
		want []HotKey
	}{
		{"a", time.Second, []HotKey{{"a", 1}}},
		{"b", 1500 * time.Millisecond, []HotKey{{"a", 1}}},
		{"", 2 * time.Second, []HotKey{{"a", 0.5}, {"b", 0.5}}}, // although the traffic has stopped
	} {
		if step.key != "" {
			s.offer(slices.Repeat([]command.Command{command.Op{Kind: command.KindGet, Key: []byte(step.key)}.Append(nil)}, 2510))
		}
		if s.Count(step.at); !slices.Equal(s.Hottest, step.want) {
			t.Errorf("at %v the hottest are %v, want %v", step.at, s.Hottest, step.want)
		}
	}
}
