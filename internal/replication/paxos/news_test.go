package paxos

import "testing"

// acceptedThree is a member that has accepted three extensions, and heard of no other acceptance.
func acceptedThree(t *testing.T) (*stage, ballot) {
	s, b := member(t), ballotOf(1, 1)
	s.hear(1, &extend{b, 1, chain(b, 3)})
	s.require(s.announced().length == 3 && s.Base() == 0, "it should have accepted three extensions, and applied none")
	return s, b
}

func TestAPeersBaseIsNewsEnough(t *testing.T) {
	s, b := acceptedThree(t)
	chooser := ballotOf(4, 2)
	s.hear(2, &status{base: 2, baseOrigin: b, chosenIn: chooser})
	s.require(s.Base() == 2, "it did not apply what it had accepted and a peer had applied")
	s.require(s.acceptor.promised == chooser, "it did not promise the ballot that chose them")
	s.require(!s.LacksChosen(), "it claims to lack what it has applied")
}

func TestOnlyAnExtensionThatItLacksIsProof(t *testing.T) {
	b, other := ballotOf(1, 1), ballotOf(2, 2)
	for name, c := range map[string]struct {
		peer  status
		lacks bool
	}{
		"the end of its tail":          {status{base: 3, baseOrigin: b}, false},
		"beyond its tail":              {status{base: 4, baseOrigin: b, chosenIn: b}, true},
		"another history, as long":     {status{base: 3, baseOrigin: other, chosenIn: other}, true},
		"another history, and shorter": {status{base: 1, baseOrigin: other, chosenIn: other}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := acceptedThree(t)
			s.hear(2, &c.peer)
			s.require(s.Base() == 0, "it applied extensions without knowing a ballot that chose them")
			s.require(s.LacksChosen() == c.lacks, "LacksChosen is wrong")
		})
	}
}

func TestAReplicaThatIsNotWholeAcceptsNothing(t *testing.T) {
	s, b := member(t), ballotOf(1, 1)
	s.capacity.Replacing = true
	s.hear(1, &extend{b, 1, chain(b, 1)})
	s.require(s.announced().length == 0, "it accepted an empty extension while it was replacing its state")
	s.capacity.Replacing = false
	s.hear(1)
	s.require(s.announced().length == 1, "it did not accept once it was whole")
}

func TestACoverRemembersWhichBallotChoseIt(t *testing.T) {
	s, b := acceptedThree(t)
	s.hear(2, &status{base: 3, baseOrigin: b, chosenIn: ballotOf(4, 2)})
	cover, err := ParseCover(s.Cover().Encode())
	s.require(err == nil && New(*s.cfg, cover).base.chosenIn == ballotOf(4, 2), "a replica that starts from the cover has no news to give")
}
