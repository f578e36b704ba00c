package envoy

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestARefusalByTheRunnerRepeatsNoEarlierCall(t *testing.T) {
	f, backend := start(t, shopAndBank, Config{}), submittest.NewBusy("retried")
	f.knowUnedited("user")
	config := f.server.config
	config.Backend = backend
	f.server = New(config)
	conn := dial(t, f.listen(t), nil)
	for _, user := range []string{"earlier", "retried", "retried"} {
		callAs(conn, "", "shop", "user="+user)
	}
	if ran := backend.Ran(); !slices.EqualFunc(ran, []string{"earlier", "retried"}, strings.Contains) {
		t.Errorf("what ran is %q", ran)
	}
}
