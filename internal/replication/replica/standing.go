package replica

import "slices"

// standing says what a Node holds. Whether it may vote is another question, which
// rejoin.Standing answers.
//
//	                       ┌──▶ whole  ◀──┐
//	blank ──▶ replaying ───┤              ├──▶ fetching
//	                       └──▶ hollow ◀──┘
//
// A Node may end in any standing. That is also how a fetched state is taken into use:
// it is installed on the disk, and the next Node finds it there.
type standing int

const (
	// blank has no usable folder. It only says so, and listens to beacons, until it knows which cluster to format one for.
	blank standing = iota
	// replaying is reading its own log. There is no loop yet, so background work is done at once.
	replaying
	// whole has its state, and no worker can take that away. Only now are new commands applied, and the state saved.
	whole
	// fetching is receiving a newer state from its peers. Any bundle may cost it its own, to make room.
	fetching
	// hollow has given its state up, and no peer offers the rest of the new one just now.
	// It keeps its promises and votes, and its machine means nothing.
	hollow
)

var nextStandings = [...][]standing{
	blank:     {replaying},
	replaying: {whole, hollow},
	whole:     {fetching},
	fetching:  {whole, hollow},
	hollow:    {fetching},
}

func (s standing) String() string {
	return [...]string{"blank", "replaying", "whole", "fetching", "hollow"}[s]
}

func (s *standing) become(next standing) {
	assert(slices.Contains(nextStandings[*s], next), "cannot go from %v to %v", *s, next)
	*s = next
}
