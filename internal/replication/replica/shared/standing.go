package shared

import "slices"

// Standing says what a Node holds. Whether it may vote is another question, which
// rejoin.Standing answers.
//
//	                       ┌──▶ whole  ◀──┐
//	blank ──▶ replaying ───┤              ├──▶ fetching
//	                       └──▶ hollow ◀──┘
//
// A Node may end in any standing. That is also how a fetched state is taken into use:
// it is installed on the disk, and the next Node finds it there.
type Standing int

const (
	// Blank has no usable folder. It only says so, and listens to beacons, until it knows which cluster to format one for.
	Blank Standing = iota
	// Replaying is reading its own log. There is no loop yet, so background work is done at once.
	Replaying
	// Whole has its state, and no worker can take that away. Only now are new commands applied, and the state saved.
	Whole
	// Fetching is receiving a newer state from its peers. Any bundle may cost it its own, to make room.
	Fetching
	// Hollow has given its state up, and no peer offers the rest of the new one just now.
	// It keeps its promises and votes, and its machine means nothing. So does a Node that has left its state unloaded, and expects to fetch one.
	Hollow
)

var nextStandings = [...][]Standing{
	Blank:     {Replaying},
	Replaying: {Whole, Hollow},
	Whole:     {Fetching},
	Fetching:  {Whole, Hollow},
	Hollow:    {Fetching},
}

func (s Standing) String() string {
	return [...]string{"blank", "replaying", "whole", "fetching", "hollow"}[s]
}

func (s *Standing) Become(next Standing) {
	Assert(slices.Contains(nextStandings[*s], next), "cannot go from %v to %v", *s, next)
	*s = next
}
