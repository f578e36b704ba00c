package web

import (
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

func TestLongBodiesAreDecodedOneAtATimeAndShortOnesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, user := api{decoding: share.NewTurns(1)}, (*auth.Users)(nil).Anonymous()
		var decoding atomic.Int64
		release := make(chan struct{})
		defer close(release)
		for _, padding := range []int{shortBodyBytes, shortBodyBytes, shortBodyBytes, 0} {
			r := httptest.NewRequest("POST", "/", strings.NewReader("{}"+strings.Repeat(" ", padding)))
			go a.decode(r, user, func(arguments) error {
				decoding.Add(1)
				<-release
				return nil
			})
			synctest.Wait()
		}
		if decoding.Load() != 2 {
			t.Errorf("%d are being decoded; want a long one and the short one", decoding.Load())
		}
	})
}
