package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The second command is looked up before the first has run, and would not fit if its key were new.
func TestAPipelineCanUseTheKeyThatItMakes(t *testing.T) {
	t.Parallel()
	const increments = 120
	s, long := newSmallShares(t), "a:"+strings.Repeat("x", 500)
	again := command.AppendGroup(nil, command.KindMulti, increments)
	for range increments {
		again = command.Op{Kind: command.KindIncrBy, Key: []byte(long + "0"), N: 1}.Append(again)
	}
	s.send(0, "a", 0, manyKeys(long, 50), again)
	got := s.finish()
	knownbug.Expect(t, "A pipeline can get `OOM` for a key that it has just made.", `a OK`, func() error {
		if strings.Contains(got, "OOM") {
			return fmt.Errorf("the replies are %s", got)
		}
		return nil
	})
}
