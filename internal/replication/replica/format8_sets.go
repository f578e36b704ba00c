package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// stepsBeforeSets reports that a command may bring another into its batch: see [quota.StepBeforeSets].
// Without a plan, no SET drops a hold.
func (in *intake) stepsBeforeSets() bool {
	s := in.executor.Summary()
	return s.Format == format.Eight && s.Plans != 0
}

// addStepBeforeSets is for the command in hand, which is about to be added and has been counted. Nobody
// waits for the step. A command that is too large to have one beside it goes alone.
func (in *intake) addStepBeforeSets(f *flight, holding *admit.Holding) {
	step := quota.StepBeforeSets(&in.inHand)
	if step == nil || len(step)+len(in.inHand.Command) > command.MaxCommandBytes {
		return
	}
	u, bytes := &in.unsettled, quota.MaxChangeBytes(step.Decoded())
	if u.mostBytes != 0 && u.bytes+u.fillingBytes+bytes > u.mostBytes {
		return
	}
	in.builder.Add(step)
	u.fillingBytes += bytes
	f.add(waiter{}, holding, 0)
}
