package checkpoint

import (
	"testing"
	"time"
)

func TestStepsAreSmallOnlyWhileTheyHoldUpTheLog(t *testing.T) {
	var s stride
	var written int64
	run := func(sync time.Duration, bytesPerSecond int64) int64 {
		for i := range 4000 {
			took := sync
			if i%10 == 0 {
				written += s.bytes()
				took += time.Duration(s.bytes()) * time.Second / time.Duration(bytesPerSecond)
			}
			s.noteSync(0, took, written)
		}
		return s.bytes()
	}
	if bytes := run(500*time.Microsecond, 100<<20); bytes > usualStepBytes/4 {
		t.Errorf("on a narrow disk, steps have %d bytes", bytes)
	}
	if bytes := run(5*time.Millisecond, 1<<30); bytes != usualStepBytes {
		t.Errorf("on a disk that is slow whatever it is given, steps have %d bytes", bytes)
	}
}
