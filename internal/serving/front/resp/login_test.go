package resp

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestADenialIsAuditedUnderTheUserWhoSentTheCommand(t *testing.T) {
	var lines bytes.Buffer
	log := audit.Start(slog.NewTextHandler(&lines, nil))
	g := &guarded{t: t, dir: t.TempDir()}
	g.write("s", secret)
	users := must(auth.LoadUsers(g.write("users.yaml", usersText)))
	g.server, g.addr = start(t, Config{Users: users, Audit: log, Backend: submittest.New(submittest.Options{MaxDelay: 20 * time.Millisecond})})
	w := g.login("gateway")
	w.send("EVAL redis.call(ARGV[1],ARGV[2]) 1 usage:x INCR b:budget", "AUTH viewer "+secret)
	w.expect("-NOPERM…", "OK")
	log.Close()
	if text := lines.String(); !strings.Contains(text, "user=gateway") || strings.Contains(text, "user=viewer") {
		t.Errorf("the log has:\n%s", text)
	}
}
