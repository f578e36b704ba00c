package paxos

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

func TestARefoundedGroupKeepsItsOwnership(t *testing.T) {
	cover := Cover{Base: 9, Identity: Identity{Cluster: 3, Ownership: "some slots"}, Format: format.Eight}
	again, err := ParseCover(cover.Refounded().Encode())
	if err != nil || again.base().identity != (Identity{Ownership: "some slots"}) {
		t.Errorf("got %+v, %v", again.Identity, err)
	}
}
