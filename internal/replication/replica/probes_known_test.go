package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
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
	knownbug.Expect(t, "K35", `a OOM, a OK`, func() error {
		if strings.Contains(got, "OOM") {
			return fmt.Errorf("the replies are %s", got)
		}
		return nil
	})
}

func TestAScriptNeedsNoRoomForWhatOnlyAnOldValueWouldWrite(t *testing.T) {
	t.Parallel()
	s, budget := newSmallShares(t), []byte("a:budget0")
	s.ask(0, manyKeys("a:budget", 800)) // most of the share, since fill is slow
	for s.fill(0) != "small OOM" {
	}
	s.wait(time.Second)
	s.lag = 100 * time.Millisecond
	s.ask(0, command.Op{Kind: command.KindSet, Key: budget}.Append(nil))
	source := "if redis.call('get', KEYS[1]) == '0' then return 0 end redis.call('set', KEYS[2], string.rep('x', 500)) return 1"
	reply := s.ask(4, new(script.Builder).Eval([]byte(source), [][]byte{budget, []byte("a:receipt")}, nil, false))
	if reply != "0" {
		t.Errorf("it gets %s", reply)
	}
}
