package roster

import (
	"slices"
	"testing"
)

func TestVotersThatStayKeepTheirIDsIfThoseRemain(t *testing.T) {
	member := func(address string, was int, process uint64) Member {
		return Member{Contact: Contact{Address: address}, Was: was, Process: process}
	}
	r := Arrange(1, []Member{member("new", Nobody, 1), member("moved", 6, 1), member("away", 0, 0), member("kept", 2, 1), member("newer", Nobody, 1)}, 5)
	if want := []string{"away", "new", "kept", "moved", "newer"}; !slices.Equal(r.Addresses(), want) || r.Leader != 2 {
		t.Errorf("they are %v, led by %d", r.Addresses(), r.Leader)
	}
}

func TestARosterThatNoClusterCouldHaveIsNotRead(t *testing.T) {
	leaderless := Of(1, []string{"a:1"})
	leaderless.Leader = 1
	for _, r := range []Roster{Of(1, nil), Of(1, []string{"a:1", "b:1"}), Of(1, []string{"a\x1b:1"}), Of(MaxEpoch+1, []string{"a:1"}), leaderless} {
		if _, err := Parse(r.Encode()); err == nil {
			t.Errorf("%+v was read", r)
		}
	}
}
