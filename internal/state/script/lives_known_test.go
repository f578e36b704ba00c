package script

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestALifeIsWholeThoughItsScriptReadsTheTime(t *testing.T) {
	m, late := quota.NewMachine(quota.Config{Chunks: 1}), epoch.PlusMs(75)
	call := new(Builder).Eval([]byte("redis.call('set', KEYS[1], 'owner', 'px', 5000) return redis.call('time')"), [][]byte{[]byte("k")}, nil, false)
	apply(m, draft(newWorker(), m, epoch, call)[0].commit, late)
	knownbug.Expect(t, "A life that a script sets can end early after a pause.", `begins with 4925 ms`, func() error {
		if left := apply(m, command.Op{Kind: command.KindPTTL, Key: []byte("k")}.Append(nil), late).String(); left != "5000" {
			return fmt.Errorf("a life of 5000 begins with %s ms", left)
		}
		return nil
	})
}
