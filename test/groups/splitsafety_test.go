package groups

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func startAlone(t *testing.T, config local.Config) *local.Cluster {
	longtest.Mark(t)
	t.Parallel()
	return localtest.Start(t, config)
}

// copyFollower returns another follower, which has yet to start, on a copy of one's folder.
func copyFollower(t *testing.T, c *local.Cluster, original *local.Process) *local.Process {
	added, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	must(t, original.Stop())
	must(t, os.CopyFS(added[0].Dir, os.DirFS(original.Dir)))
	bringUp(t, original)
	return added[0]
}

func TestASplitRefusesAFollowerWhoseFolderIsACopy(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	connect(t, c.Edges[0]).expect("SET {b} 1", "OK")
	original := addFollower(t, c, c.Replicas[0])
	copied := copyFollower(t, c, original)
	bringUp(t, copied)
	tool(t, false, "copies of one folder", splitOf(c.Replicas, "--to", copied.Peer)...)

	tool(t, true, "", "members", "set", original.Peer, "--http", c.Replicas[0].HTTP)
	split := splitOf([]*local.Process{original}, "--to", copied.Peer)
	tool(t, false, "copies of one folder", split...)
	must(t, copied.Wipe())
	bringUp(t, copied)
	tool(t, true, "is done", split...)
	connect(t, original).await("GET {b}", "1")
}

func TestACopyThatWasAwayAtASplitGoesOnFollowingTheParent(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	child := addFollower(t, c, c.Replicas[0])
	copied := copyFollower(t, c, child)
	cede(t, c.Replicas, []*local.Process{child})
	parent, err := c.Replicas[0].Status(t.Context())
	must(t, err)
	for range 2 { // the second start replays the barrier
		bringUp(t, copied)
		if s, err := copied.Status(t.Context()); err != nil || s.Cluster != parent.Cluster {
			t.Errorf("the copy follows %s, and the parent is %s: %v", s.Cluster, parent.Cluster, err)
		}
		copied.Kill()
	}
}

// pauseWhileWatching freezes a split in its survey. The result lets it go on to its end.
func pauseWhileWatching(t *testing.T, args []string) (finish func() (string, error)) {
	cmd := exec.CommandContext(localtest.Context(t), localtest.Binary(t), append(args, "--watch", "5s")...)
	pipe, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	must(t, cmd.Start())
	out := bufio.NewReader(pipe)
	for line := ""; !strings.HasPrefix(line, "watching"); must(t, err) {
		line, err = out.ReadString('\n')
	}
	must(t, cmd.Process.Signal(syscall.SIGSTOP))
	return func() (string, error) {
		must(t, cmd.Process.Signal(syscall.SIGCONT))
		rest, err := io.ReadAll(out)
		must(t, err)
		return string(rest), cmd.Wait()
	}
}

func wantRival(t *testing.T, finish func() (string, error)) {
	t.Helper()
	if out, err := finish(); err == nil || !strings.Contains(out, "another run of split") {
		t.Errorf("it ends with %v:\n%s", err, out)
	}
}

func TestACheckLeavesARunningSplitItsPrefixes(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	follow(t, c, c.Replicas)
	finish := pauseWhileWatching(t, splitOf(c.Replicas, "--together", "shop:"))
	tool(t, false, "is under way", splitOf(c.Replicas, "--check")...)
	_, err := finish()
	must(t, err)
	connect(t, c.Edges[0]).expect("MSET shop:a 1 shop:b 2", "OK")
}

func TestASplitDoesNotTakeARivalsForItsOwn(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	first, second := addFollower(t, c, c.Replicas[0]), addFollower(t, c, c.Replicas[0])
	check := pauseWhileWatching(t, splitOf(c.Replicas, "--check"))
	split := pauseWhileWatching(t, splitOf(c.Replicas, "--tenant", "globex:", "--to", second.Peer))
	cede(t, c.Replicas, []*local.Process{first})
	wantRival(t, split)
	wantRival(t, check)
	tool(t, false, "cannot be undone", splitOf(c.Replicas, "--undo")...)
	tool(t, true, "finishing the split", splitOf(c.Replicas)...)
}

func TestAResumedSplitRefusesPrefixesThatAreNotKeptTogether(t *testing.T) {
	c, _, _ := unfinishedSplit(t)
	tool(t, false, "cannot change what it keeps together", splitOf(c.Replicas, "--together", "shop:")...)
	tool(t, true, "is done", splitOf(c.Replicas, "--together", "{shop}")...)
}

func splitVersion(t *testing.T, p *local.Process) uint64 {
	body, err := status.Client{}.Do(localtest.Context(t), http.MethodGet, p.HTTP, "/admin/split")
	must(t, err)
	defer body.Close()
	var state replica.SplitState
	must(t, json.NewDecoder(body).Decode(&state))
	ownership, err := slot.ParseOwnership(string(state.Ownership))
	must(t, err)
	return ownership.Version
}

func TestUndoFailsOnceTheSlotsHaveLeft(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	undo := splitOf(c.Replicas, "--undo")
	tool(t, false, "Keep its replicas", splitOf([]*local.Process{child}, "--undo")...)
	version := splitVersion(t, parent)
	takeStep(t, parent, fmt.Sprintf(`{"verb":"release","from":%d,"version":%d,"keep_members":true}`, version, version+1))
	tool(t, false, "cannot be undone", undo...)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	tool(t, false, "gave slots 8192-16383 away for good", undo...)
}

func TestATenantBelowACustomerIsNotMovedWithoutItsAccounts(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	child := follow(t, c, c.Replicas)
	connect(t, c.Edges[0]).expect("TH.ACCOUNT SET acme allowance 1000", "OK", "TH.CHARGE acme/lab/key cost 1", "[1")
	tool(t, false, `give --tenant "acme/"`, splitOf(c.Replicas, "--tenant", "acme/lab/")...)
	tool(t, true, "is done", splitOf(c.Replicas, "--tenant", "acme/")...)
	connect(t, child[0]).expect("TH.CHARGE acme/lab/key cost 1", "[1")
}

func TestASplitIsNotDoneUntilTheEdgesReachItsSalvagedChild(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	file := backUpAlone(t, child)
	child.Kill()
	_, restored := restoreChild(t, file, "--beside", backUpAlone(t, parent))
	finish := splitOf(c.Replicas, "--child-http", restored.HTTP)
	tool(t, false, "does not reach it: restart the edges", finish...)
	edge := leadEdgeTo(t, c, restored)
	tool(t, true, "is done", finish...)
	edge.await("GET {a}", "70")
}

// leadEdgeTo restarts the edge with a child's address in its list. It is ready once that child serves.
func leadEdgeTo(t *testing.T, c *local.Cluster, child *local.Process) gateway {
	edge := c.Edges[0]
	edge.Kill()
	edge.Replicas = c.Replicas[0].Addr + "/" + child.Addr
	must(t, edge.Start())
	return connect(t, edge)
}

func TestTheSuccessorOfALostChildSaysThatEventsAreMissing(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	lost := follow(t, c, c.Replicas)
	consumer := dial(t, c.Edges[0].Addr)
	before, err := consumer.Events(t.Context(), client.EventQuery{})
	must(t, err)
	cede(t, c.Replicas, lost)
	connect(t, c.Edges[0]).await("SET {a} 70", "OK")
	if page, err := consumer.Events(t.Context(), client.EventQuery{Cursor: before.Cursor}); err != nil || page.Dropped {
		t.Fatalf("after a plain split the page is %+v: %v", page, err)
	}
	replaceChild(t, c, lost[0])
	for ctx := localtest.Context(t); ; time.Sleep(10 * time.Millisecond) {
		must(t, ctx.Err())
		if page, err := consumer.Events(ctx, client.EventQuery{Cursor: before.Cursor}); err == nil && page.Dropped {
			return
		}
	}
}

// Two splits overlap, and the first one's child is replaced while a listing is in it.
func TestAListingGoesOnInTheSuccessorOfALostChild(t *testing.T) {
	const customers = 400
	config := threeGroups(1)
	config.Groups = 2
	c := startAlone(t, config)
	edge := connect(t, c.Edges[0])
	for i := range customers {
		edge.expect(fmt.Sprint("SET c", i, " 1"), "OK")
	}
	first, second := c.Replicas[:1], c.Replicas[1:]
	lost := addFollower(t, c, first[0])
	cede(t, first, []*local.Process{lost}, "--slots", "4096-8191")
	addFollower(t, c, second[0])
	tool(t, true, "is done", splitOf(second, "--slots", "12288-16383")...)

	const thirdGroup = 2 << command.ShortCursorBits
	seen := map[string]bool{}
	scan := func(cursor, until uint64) uint64 {
		for ctx := localtest.Context(t); ; must(t, ctx.Err()) {
			keys, next, err := edge.Scan(ctx, cursor, "", 10).Result()
			if err != nil {
				continue
			}
			for _, key := range keys {
				seen[key] = true
			}
			if next == 0 || next >= until {
				return next
			}
			cursor = next
		}
	}
	cursor := scan(0, thirdGroup+1)
	lost.Kill()
	tool(t, true, "is done", splitOf(first, "--child-lost", "--to", addFollower(t, c, first[0]).Peer)...)
	edge.await("DBSIZE", fmt.Sprint(customers))
	scan(cursor, math.MaxUint64)
	if len(seen) != customers {
		t.Errorf("the scan saw %d of %d keys", len(seen), customers)
	}
}

func TestAChildsVoterRejoinsOnItsDiskFromBeforeTheSplit(t *testing.T) {
	c := startAlone(t, oneCluster(1))
	var child []*local.Process
	for range 3 {
		child = append(child, addFollower(t, c, c.Replicas[0]))
	}
	old, last := copyFollower(t, c, child[2]), child[2]
	tool(t, true, "is done", splitOf(c.Replicas, "--slots", "8192-16383", "--to", local.Join(child, local.Peer))...)
	connect(t, c.Edges[0]).await("SET {a} 70", "OK")
	last.Kill()
	voter := exec.Command(localtest.Binary(t), append([]string{
		"serve", "--id", "2", "--peers", local.Join(child, local.Peer), "--data", old.Dir, "--listen", last.Addr, "--http", last.HTTP, "--exit-with-parent",
	}, oneCluster(1).ServeFlags...)...)
	var place launch.Slot
	must(t, place.Start(voter, last.LogPath, nil))
	defer place.Wait()
	defer place.Signal(syscall.SIGKILL)
	for ctx := localtest.Context(t); connect(t, last).ask("GET {a}") != "70"; time.Sleep(100 * time.Millisecond) {
		must(t, ctx.Err())
	}
}
