package web

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestTheGateSaysWhenASlidingWindowsOldestHitLeaves(t *testing.T) {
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
	if wait < 10 || wait > 14 {
		t.Errorf("t is %d, though a hit leaves in 10 s and a part of a step", wait)
	}
}
