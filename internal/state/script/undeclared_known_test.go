package script

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestAScriptMayNameAKeyByTheMicrosecond(t *testing.T) {
	m, learner := quota.NewMachine(quota.Config{Chunks: 1}), new(Learner)
	call := new(Builder).Eval([]byte("return redis.call('incr', 'hits:' .. redis.call('time')[2])"), nil, nil, false)
	knownbug.Expect(t, "K36", `after 16 more runs`, func() error {
		for now := epoch; ; now += command.Millisecond {
			wanted := WantsOf(new(Local).Run(m, call, now))
			if wanted == nil {
				return nil
			}
			err := learner.Again()
			if err != nil {
				return err
			}
			if call, err = learner.Declare(call, wanted); err != nil {
				t.Fatal(err)
			}
		}
	})
}
