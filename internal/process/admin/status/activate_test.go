package status

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func TestAnOldFollowerOfOneGroupKeepsAllFromBeingActivated(t *testing.T) {
	groups := []Group{{}, {View: View{Followers: []replica.FollowerStatus{{Address: "standby:7000", NewestFormat: format.Eight}}}}}
	err := activateGroups(groups, format.Nine, func(Group) error {
		t.Error("a group was activated")
		return nil
	})
	if !strings.Contains(fmt.Sprint(err), "group 1: the follower at standby:7000") {
		t.Errorf("it gave %v", err)
	}
}

func TestAnActivationThatFailsHalfWaySaysWhatItHasChanged(t *testing.T) {
	outcomes := []error{nil, errors.New("no majority")}
	err := activateGroups(make([]Group, 2), format.Nine, func(Group) (err error) {
		err, outcomes = outcomes[0], outcomes[1:]
		return err
	})
	if !strings.Contains(fmt.Sprint(err), "in force in every group before group 1") {
		t.Errorf("it gave %v", err)
	}
}

func TestAnActivationNeedsAFollowerThatOnlyAnotherVoterHears(t *testing.T) {
	asked, other := voter(0, 1, replica.PeerStatus{ID: 1}), voter(1, 1, replica.PeerStatus{ID: 0})
	other.Followers = []replica.FollowerStatus{{Address: "standby:7000", NewestFormat: format.Eight}}
	err := NewClient(nil).activateIn(t.Context(), Combine([]Answer{{Report: asked}, {Report: other}}), nil, format.Nine)
	if !strings.Contains(fmt.Sprint(err), "the follower at standby:7000 does not have format 9") {
		t.Errorf("it gave %v", err)
	}
}

// frozen is a replica that takes every request, and answers none.
type frozen struct{}

func (frozen) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAnActivationDoesNotWaitForEverForAFrozenReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := Client{secure: &http.Client{Transport: frozen{}}}
		if err := c.Activate(t.Context(), []string{"replica:8379"}, format.Nine); err == nil {
			t.Error("it succeeded without a view")
		}
		if err := c.activateAt(t.Context(), "replica:8379", format.Nine); !strings.Contains(fmt.Sprint(err), "may yet come into force") {
			t.Errorf("it gave %v", err)
		}
	})
}
