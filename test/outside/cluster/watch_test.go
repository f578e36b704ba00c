package cluster

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
)

func TestAnAlarmIsPrintedWholeAndKeepsTheFolders(t *testing.T) {
	const line = `time=12:00 level=WARN msg="a peer has written something else than this replica" peer=3`
	var printed strings.Builder
	c := &Cluster{Dir: t.TempDir(), ledger: ledger.New(&printed)}
	check(os.Mkdir(c.Data(2), 0o700))
	check(os.WriteFile(c.Data(2)+"/log-0", []byte("votes"), 0o600))
	for _, log := range []string{"msg=starting\n" + line[:40], "msg=starting\n" + line + "\n"} {
		check(os.WriteFile(c.Path("log", 2), []byte(log), 0o600))
		c.JudgeLogs()
	}
	if !slices.Equal(c.ledger.Broken(), []int{8}) || !strings.Contains(printed.String(), line) {
		t.Errorf("promises %v are broken, and it has printed %q", c.ledger.Broken(), &printed)
	}
	if kept, err := os.ReadFile(c.Path("at-the-alarm/data2/log-0")); string(kept) != "votes" {
		t.Errorf("it has kept %q: %v", kept, err)
	}
}
