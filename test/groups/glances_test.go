package groups

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestReadsOfBusyKeysInSeveralSlotsDoNotCrossSlots(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	var all sync.WaitGroup
	for customer := range 12 {
		for _, line := range []string{"INCR customer", "EVAL_RO return(redis.call('GET',KEYS[1])) 1 customer"} {
			edge := connect(t, c.Edges[0])
			all.Go(func() {
				for began := time.Now(); time.Since(began) < time.Second && !t.Failed(); {
					if got := edge.ask(fmt.Sprint(line, customer)); strings.Contains(got, "CROSSSLOT") {
						t.Error(got)
					}
				}
			})
		}
	}
	all.Wait()
}
