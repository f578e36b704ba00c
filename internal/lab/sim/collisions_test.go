//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The tests here weaken every hash of the process, so none of them may be parallel.

func TestSeedsWhoseHashesCollide(t *testing.T) {
	longtest.Mark(t)
	defer keyed.Weaken()()
	for _, err := range Campaign(Run, *firstSeed, cmp.Or(*seedCount, 40), 1).Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -collide -trace -seed N", err)
	}
}

func TestScriptSeedsWhoseHashesCollide(t *testing.T) {
	longtest.Mark(t)
	defer keyed.Weaken()()
	for _, err := range Campaign(RunScripts, *firstSeed, cmp.Or(*seedCount, 40), 1).Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -collide -scripts -trace -seed N", err)
	}
}

// A faulty client gives each number to two adds on different keys, and sends them to two replicas at once.
func TestReplicasAgreeThoughFingerprintsCollide(t *testing.T) {
	defer keyed.Weaken()()
	const numbers = 100
	s := newStory(plainShape(5))
	s.setScene()
	s.do("lag 1 <> 2 1ms", "lag 0 <> * 5ms") // the fast path wins, and gives each another order
	session := command.NewSessionID(epoch+command.Time(s.now), 1)
	for number := range uint64(numbers) {
		for _, m := range s.machines[1:3] {
			cmd := command.AppendNumbered(nil, add(fmt.Sprint("k", m.id), 1<<(number%20)+int64(number)).command, session, number+1, number)
			s.oracle.submitted[identity(cmd)] = true
			m.process.do(func() {
				m.process.node.Submit(&propose.Source{Deliver: func(submit.Pack) {}}, submit.Pack(nil).Append(0, cmd), submit.Terms{})
			})
		}
		s.do("wait 30ms")
	}
	var seen [2]string
	for i := range seen {
		s.out.Reset()
		s.do(fmt.Sprint("ask via ", i+1, " GET k1"), fmt.Sprint("ask via ", i+1, " GET k2"))
		seen[i] = strings.ReplaceAll(s.out.String(), fmt.Sprint("via ", i+1), "")
	}
	if s.err != nil || seen[0] != seen[1] {
		t.Errorf("one replica says\n%sand the other\n%s%v", seen[0], seen[1], s.err)
	}
}
