package rejoin

import "testing"

// This tries every cluster, in which each replica is absent, lost, verified or unverified. It
// asks both that a quorum is safe, and that whatever is safe is a quorum.
func TestAQuorumIsExactlyWhatKeepsAMajorityWithoutAnyMinorityOfBadDisks(t *testing.T) {
	for replicas := 1; replicas <= MaxReplicas; replicas += 2 {
		for states := range 1 << (2 * replicas) {
			var sets [4]Set
			for id := range replicas {
				sets[states>>(2*id)&3].Put(id, true)
			}
			lost, verified, unverified := sets[1], sets[2], sets[3]
			var count Headcount
			for _, id := range verified.IDs() {
				count.Add(id, 0)
			}
			for _, id := range unverified.IDs() {
				count.Add(id, Everybody(replicas)&^lost)
			}
			if got, want := count.Reaches(replicas/2+1), isSafe(replicas, lost, verified, unverified); got != want {
				t.Fatalf("of %d, with %v lost, are %v and the unverified %v a quorum: %v", replicas, lost.IDs(), verified.IDs(), unverified.IDs(), got)
			}
		}
	}
}

func isSafe(replicas int, lost, verified, unverified Set) bool {
	for old := range Everybody(replicas) + 1 {
		possible := old&^unverified == 0 && (old.Len() <= 1 || (old|lost).Len() <= replicas/2)
		if possible && (verified|unverified&^old).Len() <= replicas/2 {
			return false
		}
	}
	return true
}

// Replica 3 answered before it found that its disk was old, and before anybody knew that replica 4's was empty.
func TestTheLastWordOfALostReplicaSpoilsNoQuorum(t *testing.T) {
	var count Headcount
	for id, needs := range []Set{0, 0, 0, Everybody(5)} {
		count.Add(id, needs)
	}
	if !count.Reaches(3) {
		t.Error("three sound replicas wait for ever")
	}
}
