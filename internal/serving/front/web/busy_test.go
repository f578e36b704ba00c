package web

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestARefusalByTheRunnerRepeatsNoEarlierRequest(t *testing.T) {
	backend := submittest.NewBusy("retried")
	f := startWith(t, Config{Backend: backend})
	const retried = `POST /v1/reserve {"key":"retried","hold":"h","n":1,"ttl_ms":60000}`
	f.expect(`POST /v1/add {"key":"earlier","n":1}`, 200, `{}`)
	f.expect(retried, 503, "TRYAGAIN")
	f.expect(retried, 200, `"granted":false`)
	if ran := backend.Ran(); !slices.Equal(ran, []string{"earlier", "retried"}) {
		t.Errorf("what ran is %q", ran)
	}
}
