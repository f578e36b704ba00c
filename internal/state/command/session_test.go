package command

import "testing"

func TestASessionIDKeepsItsBirthAndOwner(t *testing.T) {
	for _, owner := range []Owner{Nobody, OwnerOf(""), OwnerOf("gateway"), ownerMask} {
		id := owner.NewSessionID(LatestStamp, 1<<64-1)
		if c := AppendNumbered(nil, Op{Kind: KindAdd, Key: []byte("k"), N: 1}.Append(nil), id, 1, 0); id.Birth() != LatestStamp || c.Owner() != owner {
			t.Errorf("%x is born at %d to %d, not %d", id, id.Birth(), c.Owner(), owner)
		}
	}
}

// One that said more would throw away a reply that a retry still needs.
func TestAnAcknowledgementSaysOnlyWhatItsClientDid(t *testing.T) {
	c := Acknowledgement(NewSessionID(Second, 1), 7)
	if n, _, _ := c.Numbering(); n.Acked != 7 || !c.IsAcknowledgement() || c.Validate() != nil {
		t.Errorf("it is %+v", n)
	}
}
