package envoy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func placeIn(dir string) leftover.Place {
	return leftover.Place{Path: filepath.Join(dir, "reports"), Boot: "first"}
}

// startIn starts an edge of some store, which keeps its reports in a folder.
func startIn(t *testing.T, dir string, clusters ...uint64) *fixture {
	f := start(t, metered, Config{Clusters: func() ([]uint64, bool) { return clusters, true }})
	if err := f.server.Inherit(placeIn(dir)); err != nil {
		t.Fatal(err)
	}
	return f
}

// asIfKilled returns a folder with what the edge would leave.
func asIfKilled(t *testing.T, f *fixture, dir string) (left string) {
	f.server.reports.saver.mu.Lock()
	defer f.server.reports.saver.mu.Unlock()
	f.server.reports.backlog.mu.Lock()
	defer f.server.reports.backlog.mu.Unlock()
	left = t.TempDir()
	if err := os.CopyFS(left, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return left
}

func TestTheReportsOfAKilledEdgeAreChargedOnceOrCounted(t *testing.T) {
	const inDoubt, inACall = "shop:account=bob", "shop:account=cy"
	dir := t.TempDir()
	first := startIn(t, dir, 1)
	first.backend.broken[annsAccount], first.backend.new = command.CodeClusterDown, []string{inDoubt}
	conn := dial(t, first.listen(t), nil)
	callAs(conn, "", "shop", "account=bob hits=7")
	first.backend.change(func(b *faulty) { b.stalled = []string{inDoubt, inACall} })
	first.backend.awaitStall(t)
	hundred := strings.Split(strings.Repeat("account=ann hits=2\n", 100), "\n")
	for range 50 { // so many that the file is written anew
		callAs(conn, "", "shop", hundred...)
	}
	go callAs(conn, "", "shop", "account=cy hits=9")
	eventually(t, "a call waits", func() bool { return first.server.reports.inCalls.Load() == 1 })
	elsewhere, dir := asIfKilled(t, first, dir), asIfKilled(t, first, dir)

	second := startIn(t, dir, 1)
	second.listen(t)
	if second.awaitReports(t); second.balance(annsAccount) != `"-10000"` || second.balance(inDoubt) != "nil" || second.lost(lostUnknown) != 2 {
		t.Errorf("the balances are %s and %s, and %d reports are counted", second.balance(annsAccount), second.balance(inDoubt), second.lost(lostUnknown))
	}
	if third := startIn(t, asIfKilled(t, second, dir), 1); third.server.reports.unfinished() || third.lost(lostUnknown) != 0 {
		t.Error("they would be charged or counted again")
	}

	other := startIn(t, elsewhere, 2)
	other.listen(t)
	if other.awaitReports(t); other.balance(annsAccount) != "nil" || other.lost(lostRefused) != 5000 {
		t.Errorf("in another cluster the balance is %s, and %d reports are counted", other.balance(annsAccount), other.lost(lostRefused))
	}
}
