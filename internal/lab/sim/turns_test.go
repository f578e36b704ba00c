//go:build !race

package sim

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// cleanupCount is what a look at all replicas after each command has seen of their deltas and merges.
type cleanupCount struct {
	// looks counts them by how many replicas had a step under way.
	looks [6]int
	// mostLogBytes is the largest rise of one replica's log between two looks.
	mostLogBytes int64
	unsaved      [5]int64
}

func (c *cleanupCount) look(s *story) {
	var busy uint
	for id, m := range s.machines {
		if len(m.process.queues[shared.StateWorker]) > 0 {
			busy |= 1 << id
		}
		unsaved := m.process.node.Status().UnsavedLogBytes
		c.mostLogBytes, c.unsaved[id] = max(c.mostLogBytes, unsaved-c.unsaved[id]), unsaved
	}
	c.looks[bits.OnesCount(busy)]++
}

func (c *cleanupCount) shareTogether() float64 {
	together := c.looks[2] + c.looks[3] + c.looks[4] + c.looks[5]
	return float64(together) / float64(together+c.looks[1])
}

// A command needs four disks of five, so one replica's writes hold nobody up.
func TestReplicasTakeTurnsAtTheirDeltasAndMerges(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const keys, keysAtOnce, keyBytes = 20_000, 20, 500
	shape := plainShape(5)
	shape.maxDiskBytes, shape.maxMemoryBytes, shape.checkpointBytes = 256<<20, 1<<30, 12<<20
	s, count := newStory(shape), cleanupCount{}
	var status replica.Status
	s.play(t, func() {
		s.delay, s.diskTime = 100*us, 500*us
		for i := 0; s.machines[0].status().Checkpoints == 0 && s.now < 10*time.Second && s.err == nil; i++ {
			wide := command.AppendGroup(nil, command.KindMulti, keysAtOnce)
			for key := range keysAtOnce {
				name := fmt.Sprint((i*keysAtOnce+key)%keys, strings.Repeat("k", keyBytes))
				wide = command.Op{Kind: command.KindAdd, Key: []byte(name), N: 1}.Append(wide)
			}
			s.runRaw(wide)
			count.look(s)
		}
		status = s.machines[0].status()
	})
	t.Logf("%d deltas and %d merges; by the number of busy replicas, %v", status.Deltas, status.Checkpoints, count.looks)
	if status.Checkpoints == 0 || count.shareTogether() > 0.1 {
		t.Errorf("several were busy in %.2f of the time in which any was", count.shareTogether())
	}
	// A cut logs again what is on its way, and nothing else.
	if count.mostLogBytes > 4*keysAtOnce*keyBytes {
		t.Errorf("one command and a cut have logged %d bytes", count.mostLogBytes)
	}
}
