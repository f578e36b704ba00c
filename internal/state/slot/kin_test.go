package slot

import "testing"

func TestARestoredChildKeepsThePlaceOfTheLostOneThatItSucceeded(t *testing.T) {
	gift := Set{Part(1, 2)}
	parent := &Ownership{Version: 9, Ranges: Set{Part(0, 2)}, Children: []Child{{Born: 7, Succeeds: 3, State: Released, Ranges: gift}}}
	want := (&Ownership{Born: 7, Succeeds: 3}).Rank()
	if got := parent.ReleasedChild(gift).Rank(); got != want {
		t.Errorf("its rank is %d, and was %d", got, want)
	}
}
