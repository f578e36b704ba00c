package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// All other commands wait while a draft is loaded.
func TestALoadOfHeldAllowancesTakesNoLongerInAFullDraft(t *testing.T) {
	const keys = 10_000
	m := NewMachine(capacity.Config{Chunks: 64})
	apply(m, parse("plan set p 100 0 month1"), epoch)
	for i := range keys {
		apply(m, parse(fmt.Sprintf("hold call%d 60000 spend 5 k%[1]d=p", i)), epoch)
	}
	d := draft.New()
	d.Begin(m.Store(), epoch)
	// quickest leaves out whatever else the machine is doing.
	quickest := func(from, to int) time.Duration {
		least := time.Hour
		for i := from; i < to; i++ {
			reads, start := eval.ReadsOf(parse(fmt.Sprint("get k", i))), time.Now()
			d.Loader.Load(m.Store(), reads, 0)
			least = min(least, time.Since(start))
		}
		return least
	}
	first := quickest(0, 200)
	if d.Loader.HasCopiedEnough() {
		t.Error("200 keys are enough for a job")
	}
	quickest(200, keys-200)
	if last := quickest(keys-200, keys); last > 20*max(first, time.Microsecond) {
		t.Errorf("the first keys take %v each, and the last %v", first, last)
	}
	if !d.Loader.HasCopiedEnough() {
		t.Errorf("%d keys are not enough for a job", keys)
	}
}
