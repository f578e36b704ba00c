package episodes

import (
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
)

var changes = []Episode{
	changing("move", move), changing("rivals", rivalChanges), changing("power-cut", powerCutInAChange), changing("freeze", freezeInAChange),
	changing("old-disk", diskFromBeforeAChange), changing("heal", heal), changing("heal-frozen", healFrozen),
}

const changePrefix = "members-"

// ChangesVoters is true of the episodes that must come last, since the links pass by their proxies afterwards.
func (e Episode) ChangesVoters() bool { return strings.HasPrefix(e.Name, changePrefix) }

// changing gives an episode three followers, and makes the founders the voters again after it.
func changing(name string, play func(*Stage, witness)) Episode {
	return Episode{changePrefix + name, func(s *Stage) {
		s.Wipe(cluster.Spares...)
		defer s.Wipe(cluster.Spares...)
		s.bringUp(cluster.Machines)
		w := s.witness(replicas, 130)
		play(s, w)
		s.bringUp(cluster.Machines)
		w.question(500*time.Millisecond, cluster.Machines...)
		s.mustChange(replicas)
		w.mustSurvive()
	}}
}

// bringUp starts machines with their first flags. Each must become ready in whichever role it has by now.
func (s *Stage) bringUp(ids []int, flags ...string) {
	s.Thaw(ids...)
	for _, id := range ids {
		s.StartMachine(id, flags...)
	}
	for _, id := range ids {
		ready := cluster.Eventually(4*s.Patience, func() bool { return s.Info(id)["ready"] == "1" })
		s.ledger.Of(133).Expect(ready, "machine %d is not ready: %s", id, s.Info(id)["not_ready_reason"])
	}
}

// otherVoters draws three, five or seven machines, in order, which are not the present voters.
func (s *Stage) otherVoters() []int {
	for present := s.Voters(); ; {
		ids := slices.Clone(cluster.Machines)
		s.dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		ids = ids[:3+2*s.dice.IntN(3)]
		if slices.Sort(ids); !slices.Equal(ids, present) {
			return ids
		}
	}
}

// mustChange tries again, as an operator would, if somebody was not ready in time.
func (s *Stage) mustChange(ids []int) {
	var said string
	changed := cluster.Eventually(4*s.Patience, func() bool {
		var err error
		said, err = s.SetVoters(ids)
		return err == nil
	})
	if s.ledger.Of(131).Expect(changed, "%v cannot be made the voters: %s", ids, said) {
		s.ledger.Count("changes of voters", 1)
		s.expectVoters(131, ids)
	}
}

func (s *Stage) expectVoters(promise int, want []int) {
	var got []int
	listed := cluster.Eventually(4*s.Patience, func() bool {
		got = s.Voters()
		return slices.Equal(got, want)
	})
	s.ledger.Of(promise).Expect(listed, "the voters are %v and not %v", got, want)
}

// duringAChange has a fault strike somewhere in a change. Whatever the command says of the outcome must be true.
func (s *Stage) duringAChange(fault func()) {
	before, next := s.Voters(), s.otherVoters()
	claimed := make(chan []int, 1)
	go func() {
		defer close(claimed)
		if said, err := s.SetVoters(next); err == nil {
			claimed <- next
		} else if strings.Contains(said, "have not been changed") {
			claimed <- before
		}
	}()
	time.Sleep(s.between(50*time.Millisecond, time.Second))
	fault()
	voters := <-claimed
	s.bringUp(cluster.Machines)
	if voters != nil {
		s.expectVoters(131, voters)
	}
}

func move(s *Stage, _ witness) {
	s.unnoticed(132, func() {
		for _, ids := range [][]int{s.otherVoters(), replicas, cluster.Spares} {
			s.mustChange(ids)
		}
		s.Reboot(replicas...)
		s.mustServe(132, s.aWhile(), edges...)
	})
}

func rivalChanges(s *Stage, _ witness) {
	for range 3 {
		theirs, ours := s.otherVoters(), s.otherVoters()
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			s.SetVoters(theirs)
		}()
		s.SetVoters(ours)
		<-ended
		s.mustServe(131, 0, edges...)
	}
}

func powerCutInAChange(s *Stage, _ witness) {
	s.duringAChange(func() { s.Reboot(cluster.Machines...) })
}

func freezeInAChange(s *Stage, _ witness) {
	frozen := s.otherVoters()[:s.few]
	s.duringAChange(func() {
		s.Freeze(frozen...)
		time.Sleep(s.aWhile())
		s.Thaw(frozen...)
	})
}

// diskFromBeforeAChange has the retired voters return by themselves, some on disks that still call them voters.
func diskFromBeforeAChange(s *Stage, _ witness) {
	s.Kill(s.minority()...)
	for _, id := range s.minority() {
		s.CopyDisk(id)
	}
	s.bringUp(replicas)
	s.mustChange(cluster.Spares)
	later := s.witness(cluster.Spares, 130)
	s.Reboot(cluster.Machines...)
	s.PutCopyBack(s.minority()...)
	s.silent(130, replicas, func() {
		s.Start(replicas...)
		later.question(3*time.Second+s.aWhile(), replicas...)
	})
	s.bringUp(cluster.Machines)
	later.question(500*time.Millisecond, cluster.Machines...)
}

// replaceBySpares offers a spare only for each voter that is dead already, so that none replaces one that is only slow.
func (s *Stage) replaceBySpares(die func(...int)) (living []int) {
	spares := cluster.Spares[:s.few]
	die(s.minority()...)
	s.Kill(spares...)
	s.bringUp(spares, "--spare-after", "3s")
	living = slices.Sorted(slices.Values(slices.Concat(s.majority(), spares)))
	s.expectVoters(135, living)
	s.bringUp(living)
	return living
}

func heal(s *Stage, _ witness) {
	s.unnoticed(132, func() {
		for _, id := range s.replaceBySpares(s.Reboot) {
			s.Reboot(id)
			s.bringUp([]int{id})
		}
	})
}

// healFrozen wakes voters that do not know that they have been replaced.
func healFrozen(s *Stage, _ witness) {
	later := s.witness(s.replaceBySpares(s.Freeze), 130)
	s.silent(130, s.minority(), func() {
		s.Thaw(s.minority()...)
		later.question(s.aWhile(), s.minority()...)
	})
}
