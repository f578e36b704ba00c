package poll

import "testing"

func TestSparesLastAsLongAsBurstsNeedThem(t *testing.T) {
	var all coroutines
	defer all.stop()
	for _, atOnce := range []int{100, 8, 1} {
		taken := make([]*coroutine, atOnce)
		for range 3 * idleUses / atOnce {
			for i := range taken {
				taken[i] = all.take(nil)
			}
			for _, co := range taken {
				all.giveBack(co, spareCoroutines)
			}
		}
		if len(all.spare) != atOnce {
			t.Errorf("%d are kept for %d at once", len(all.spare), atOnce)
		}
	}
}
