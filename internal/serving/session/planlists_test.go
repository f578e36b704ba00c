package session

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAReplicaIsSentACallsPlans(t *testing.T) {
	keys := [][]byte{[]byte("k")}
	bare := command.Call{Program: []byte("program")}.Append(nil, keys)
	listing := command.Call{Program: []byte("program"), ListsPlans: true, Plans: command.NewPlanList("free")}.Append(nil, keys)
	for f, want := range map[format.Number]command.Command{format.Nine: listing, format.Ten: listing} {
		s := newScriptIn(t, f, Config{Replicas: 1})
		s.submit(listing)
		if _, sent, _ := s.waitForOne().command.Numbering(); len(sent) != len(want) || sent.Validate() != nil {
			t.Errorf("in format %d it sent %q, want %q", f, []byte(sent), []byte(want))
		}
	}
	if stripped := listing.Calls().WithoutPlanLists(); !slices.Equal(stripped, bare) {
		t.Errorf("without its list the call is %q", []byte(stripped))
	}
}

func TestAnEdgeWithGroupsIsSentACallsPlans(t *testing.T) {
	s := unlinked(t, 1)
	s.connectToEdges(6, 0)
	s.submit(command.Call{ListsPlans: true, Plans: command.NewPlanList("free")}.Append(nil, [][]byte{[]byte("k")}))
	_, sent, _ := s.waitForOne().command.Numbering()
	if call, _ := sent.Call(); string(call.UsablePlans()) != "free" {
		t.Errorf("the call has the plans %s", call.UsablePlans())
	}
}
