package thread

import (
	"testing"
	"time"
)

func TestOnlyBackgroundWorkGivesWayAndNotForLong(t *testing.T) {
	b := StartBackground()
	defer b.Close()
	_ = b.Run(func() error {
		if b.began = time.Now().Add(time.Hour); !b.yields() {
			t.Error("fresh work does not give way")
		}
		return nil
	})
	if b.yields() {
		t.Error("another thread gives way")
	}
	_ = b.Run(func() error {
		if time.Sleep(longestCourtesy); b.yields() {
			t.Error("work that has taken long still gives way")
		}
		return nil
	})
}
