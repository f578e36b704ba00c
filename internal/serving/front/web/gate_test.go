package web

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestTheGateAuditsAWrongSecretBesideAnyOtherCredential(t *testing.T) {
	var lines strings.Builder
	trail := audit.Start(slog.NewTextHandler(&lines, nil))
	f := startWith(t, Config{Backend: submittest.New(submittest.Options{}), Users: authtest.Users(t), Audit: trail})
	const gate, own = "GET /v1/gate?key=shop:k&limit=9&period_ms=1000", "Tallyhouse-Authorization: "
	f.expect(gate, 200, "", own+authtest.Bearer("gateway"), "Authorization: Bearer a-visitors-token")
	f.expect(gate, 403, "", own+authtest.Bearer("reader"), "Authorization: Bearer admin:a-guess")
	f.expect(gate, 401, "", own+"nonsense", "Authorization: Bearer admin:a-guess")
	trail.Close()
	if got := lines.String(); strings.Count(got, "login_failed") != 2 || strings.Count(got, "user=admin") != 2 {
		t.Errorf("the log has:\n%s", got)
	}
}

func TestTheGateSaysWhenABucketsNextTokenComes(t *testing.T) {
	f := start(t, nil)
	for query, want := range map[string]string{
		"key=a&n=60": "r=0;t=1", "key=b&n=30": "r=30;t=1", "key=c&n=0": "r=60;t=0", "key=d&n=500&burst=600": "r=100;t=1", "key=e&n=60&op=window": "r=0;t=50",
	} {
		if got := f.expect("GET /v1/gate?limit=60&period_ms=60000&"+query, 200, "").Get("RateLimit"); got != `"default";`+want {
			t.Errorf("%s got %s", query, got)
		}
	}
}
