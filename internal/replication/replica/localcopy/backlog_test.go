package localcopy

import (
	"testing"
	"time"
)

// An extension is chosen in each millisecond, and the executor takes it 30 later.
func TestALevelHoldUpDoesNotSeemToGrow(t *testing.T) {
	const behind = 30
	var h holdUp
	for base := uint64(1); base < 1000; base++ {
		now := time.Duration(base) * time.Millisecond
		h.note(now, base, base+behind)
		if wait := max(h.took, h.age(now)); base > behind && wait != behind*time.Millisecond {
			t.Fatalf("at %v it was %v", now, wait)
		}
	}
	if h.note(time.Second, 2000, 2000); h.took+h.age(2*time.Second) != 0 {
		t.Errorf("with nothing left to learn, it is %+v", h)
	}
}
