package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// These tests make an operator's mistakes, each of which brings two clusters together.

func tallyhouse(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", args, err, out)
	}
	return string(out)
}

func peersOf(c *local.Cluster) (addrs []string) {
	for _, p := range c.Replicas {
		addrs = append(addrs, p.Peer)
	}
	return addrs
}

func backUp(t *testing.T, c *local.Cluster) (file string) {
	file = filepath.Join(t.TempDir(), "backup")
	eventually(t, "a backup is made", func() bool {
		return exec.Command(localtest.Binary(t), "backup", file, "--http", c.Replicas[0].HTTP).Run() == nil
	})
	return file
}

// formatAgain gives replicas new folders, by init or by restore.
func formatAgain(t *testing.T, c *local.Cluster, ids []int, verb ...string) {
	for _, id := range ids {
		must(t, c.Replicas[id].Wipe())
		tallyhouse(t, append(verb, "--id", strconv.Itoa(id), "--peers", strings.Join(peersOf(c), ","), "--data", c.Replicas[id].Dir)...)
	}
}

func wantBudget(t *testing.T, want int64, at ...*local.Process) {
	t.Helper()
	for _, p := range at {
		if got := get(t, connect(t, p), "budget"); got != want {
			t.Errorf("%s has a budget of %d, and should have %d", p.Name, got, want)
		}
	}
}

func logged(p *local.Process, text string) bool {
	log, _ := os.ReadFile(p.LogPath)
	return strings.Contains(string(log), text)
}

func TestARestoreOnOneMachineIsRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := startCluster(t, 3, 0), startCluster(t, 1, 0)
	set(t, connect(t, ours.Replicas[0]), "budget", 1)
	longer := connect(t, theirs.Replicas[0])
	for range 200 { // a longer history is what a replica would give up its own for
		set(t, longer, "budget", 2)
	}
	formatAgain(t, ours, []int{2}, "restore", "--whole-store", backUp(t, theirs))
	refused(t, ours.Replicas[2], "another cluster")
	wantBudget(t, 1, ours.Replicas[:2]...)
}

func TestFoldersFromDifferentBackupsDoNotFoundOneCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	var files []string
	for budget := range int64(2) {
		set(t, connect(t, c.Replicas[0]), "budget", 1+budget)
		files = append(files, backUp(t, c))
	}
	formatAgain(t, c, []int{0, 1}, "restore", "--whole-store", files[0])
	formatAgain(t, c, []int{2}, "restore", "--whole-store", files[1])
	must(t, c.Replicas[0].Start())
	must(t, c.Replicas[1].Start())
	refused(t, c.Replicas[2], "another cluster")
	wantBudget(t, 1, c.Replicas[:2]...)
}

// The second time, the old replica is of a cluster that was founded from the very same file.
func TestAnOldReplicaDoesNotHinderARestoredCluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 5, 0)
	set(t, connect(t, c.Replicas[0]), "budget", 100)
	file, old := backUp(t, c), c.Replicas[4]
	for range 2 {
		for _, p := range c.Replicas { // so that each has applied every Join
			set(t, connect(t, p), "budget", 1)
		}
		c.Kill()
		formatAgain(t, c, []int{0, 1, 2, 3}, "restore", "--whole-store", file)
		for _, p := range slices.Backward(c.Replicas) {
			must(t, p.Start())
		}
		wantBudget(t, 100, c.Replicas[:4]...)
		eventually(t, "the old replica gives up", func() bool { return !old.Running() })
		if !strings.Contains(old.LogTail(1), "another cluster") {
			t.Fatalf("it ended with %q", old.LogTail(1))
		}
		must(t, old.Wipe())
		must(t, c.Start(localtest.Context(t)))
	}
}

func TestInitOnPartOfALiveClusterLosesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 0)
	for _, p := range c.Replicas {
		set(t, connect(t, p), "budget", 1)
	}
	formatAgain(t, c, []int{0, 1}, "init")
	must(t, c.Start(localtest.Context(t)))
	wantBudget(t, 1, c.Replicas...)
	if told := "formatted by init or restore"; !logged(c.Replicas[0], told) && !logged(c.Replicas[1], told) {
		t.Error("the operator was not told")
	}
}

func TestOldMachinesThatCallDoNotDisturbANewCluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	ours, old := startCluster(t, 3, 0), startCluster(t, 3, 0)
	must(t, old.Stop())
	for _, p := range old.Replicas[:2] {
		p.Peers, p.Flags = peersOf(ours), append(p.Flags, "--peer-listen", p.Peer)
		must(t, p.Start())
	}
	for _, p := range old.Replicas[:2] {
		eventually(t, "an old machine gives up", func() bool { return !p.Running() })
	}
	for budget, p := range ours.Replicas {
		if !p.Running() {
			t.Fatalf("%s has exited", p.Name)
		}
		set(t, connect(t, p), "budget", int64(budget))
	}
}

func TestAReplacedProcessExits(t *testing.T) {
	t.Parallel()
	c, spare := startCluster(t, 3, 0), localtest.New(t, local.Config{Replicas: 3, ServeFlags: smallBounds})
	set(t, connect(t, c.Replicas[0]), "budget", 1)
	old, successor := c.Replicas[0], spare.Replicas[0]
	must(t, successor.Wipe())
	successor.Peers, successor.Flags = peersOf(c), append(successor.Flags, "--peer-listen", successor.Peer)
	// It misses its successor's Join.
	old.Freeze()
	must(t, successor.Start())
	wantBudget(t, 1, successor)
	old.Thaw()
	eventually(t, "the old process exits", func() bool { return !old.Running() })
	if !strings.Contains(old.LogTail(1), "another process has joined") {
		t.Errorf("it ended with %q", old.LogTail(1))
	}
	set(t, connect(t, successor), "budget", 2)
}

func TestAnAddressOfAnotherClusterIsLeftOut(t *testing.T) {
	t.Parallel()
	ours, theirs := localtest.New(t, local.Config{Replicas: 3, Edges: 1, ServeFlags: smallBounds}), startCluster(t, 1, 0)
	edge, wrong := ours.Edges[0], theirs.Replicas[0]
	edge.Flags = append(edge.Flags, "--replicas", wrong.Addr) // which adds to the list
	must(t, ours.Start(localtest.Context(t)))
	eventually(t, "the edge has met it", func() bool { return logged(edge, "another cluster") })
	library, err := client.Dial(localtest.Context(t), append([]string{wrong.Addr}, ours.Addrs()...))
	must(t, err)
	defer library.Close()
	throughEdge := connect(t, edge)
	for i := range 30 {
		set(t, throughEdge, strconv.Itoa(i), 1)
		eventually(t, "the Go client sets a key", func() bool { return library.Set(t.Context(), strconv.Itoa(i), 2, 0) == nil })
	}
	if keys := connect(t, wrong).DBSize(t.Context()).Val(); keys != 0 {
		t.Errorf("%d keys went to the other cluster", keys)
	}

	file, list := filepath.Join(t.TempDir(), "backup"), strings.Join(append([]string{wrong.HTTP}, ours.HTTPAddrs()...), ",")
	var said []byte
	eventually(t, "a backup is made", func() bool {
		said, err = exec.Command(edge.Binary, "backup", file, "--json", "--http", list).Output()
		return err == nil
	})
	if !strings.Contains(string(said), `"keys": 30`) {
		t.Errorf("the backup is of the other cluster: %s", said)
	}
}

// An overlay that founds a cluster runs init at every start of a pod.
func TestInitIfEmptyLeavesAFolderInUseAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	p := c.Replicas[0]
	set(t, connect(t, p), "budget", 1)
	must(t, c.Stop())
	tallyhouse(t, "init", "--if-empty", "--id=0", "--peers", p.Peer, "--data", p.Dir)
	must(t, c.Start(localtest.Context(t)))
	wantBudget(t, 1, p)
}

// Such a step cannot tell a new cluster from the lost disk of one that has grown since.
func TestInitIfEmptyFoundsNoLoneReplica(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	out, err := exec.Command(localtest.Binary(t), "init", "--if-empty", "--id=0", "--peers", "127.0.0.1:1", "--data", dir).CombinedOutput()
	if _, formatted := os.Stat(filepath.Join(dir, "label")); err == nil || formatted == nil || !strings.Contains(string(out), "without --if-empty") {
		t.Errorf("it ends with %v: %s", err, out)
	}
}

func TestFoundersThatInitIfEmptyHasFormattedWaitForAll(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.Kill()
	formatAgain(t, c, []int{0, 1, 2}, "init", "--if-empty")
	must(t, c.Replicas[0].Start())
	must(t, c.Replicas[1].Start())
	for until := time.Now().Add(4 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if s, _ := c.Replicas[0].Status(t.Context()); s.Ready {
			t.Fatal("two new disks serve an empty store, and the third may have the real one")
		}
	}
	must(t, c.Start(localtest.Context(t)))
	set(t, connect(t, c.Replicas[0]), "budget", 1)
}

func TestNobodyCanVouchForNewDisksBesideOneThatHasTheData(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.Kill()
	formatAgain(t, c, []int{0, 1, 2}, "init", "--if-empty")
	ctx := localtest.Context(t)
	must(t, c.Start(ctx))
	set(t, connect(t, c.Replicas[2]), "budget", 1000)
	c.Kill()
	formatAgain(t, c, []int{0, 1}, "init", "--if-empty")
	must(t, c.Replicas[2].Start())
	for _, p := range c.Replicas[:2] {
		must(t, p.Start())
		eventually(t, "a new disk cannot be vouched for", func() bool {
			_, err := p.Client.Vouch(ctx, p.HTTP)
			if err == nil { // it had yet to hear the third
				p.Kill()
				formatAgain(t, c, []int{slices.Index(c.Replicas, p)}, "init", "--if-empty")
				must(t, p.Start())
			}
			time.Sleep(time.Second)
			return err != nil && strings.Contains(err.Error(), "--salvage")
		})
	}
}

func TestAClientThatIsToldItsClusterStartsWithOneOfTwoAddresses(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, 1, 0).Replicas[0]
	said, err := exec.Command(replica.Binary, "status", "--json", "--http", replica.HTTP).Output()
	must(t, err)
	name := regexp.MustCompile(`"cluster": "(\w+)"`).FindSubmatch(said)
	if name == nil {
		t.Fatalf("the status names no cluster: %s", said)
	}
	library, err := client.Dial(localtest.Context(t), []string{"127.0.0.1:1", replica.Addr}, client.WithCluster(string(name[1])))
	must(t, err)
	defer library.Close()
	eventually(t, "the Go client sets a key", func() bool { return library.Set(t.Context(), "k", 2, 0) == nil })
}
