package web

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestTheGateSaysWhenASlidingWindowsOldestHitLeaves(t *testing.T) {
	knownbug.Expect(t, "The gate overstates the wait for a sliding window.", "t is 63,", func() error {
		var passed atomic.Int64
		store := submittest.New(submittest.Options{Now: func() time.Time { return time.Unix(1_800_000_000+passed.Load(), 0) }})
		f := startWith(t, Config{Backend: store, Browser: store})
		const hit = "GET /v1/gate?op=slide&key=k&limit=2&period_ms=60000"
		f.expect(hit, 200, "")
		passed.Store(50)
		var wait int
		if _, err := fmt.Sscanf(f.expect(hit, 200, "").Get("RateLimit"), `"default";r=0;t=%d`, &wait); err != nil {
			t.Fatal(err)
		}
		if wait > 20 {
			return fmt.Errorf("t is %d, though a hit leaves in about 10 s", wait)
		}
		return nil
	})
}
