package server_test

import (
	"regexp"
	"testing"
)

func TestTheTraceTellsAReplicasSteps(t *testing.T) {
	t.Parallel()
	p := startTenants(t, "--log-level=trace").Replicas[0]
	eventually(t, "a script runs", func() bool { return respAs(t, p, "acme", "EVAL", "return 1", 1, "acme:traced") == nil })
	for _, line := range []string{
		`"drafted a commit" call=.*acme:traced`,
		`"applying chosen commands" commands="\d+\.\d+/\d+ \[0\]" fast=(true|false)`,
		`"passed a barrier" base=\d+`,
	} {
		pattern := regexp.MustCompile("level=TRACE msg=" + line)
		eventually(t, "it logs "+line, func() bool { return pattern.MatchString(p.LogTail(1 << 20)) })
	}
}
