package operator

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/interrupt"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/volume"
)

// trial strikes a tool in one way. The tool writes in dir.
type trial struct {
	*testing.T
	dir   string
	fault interrupt.Fault
	// volume is nil unless its power is cut.
	volume *volume.Volume
}

func TestEachToolLeavesOneWholeCopyAtEachStep(t *testing.T) {
	longtest.Mark(t)
	tools := map[string]func(trial){
		"backup": trial.backup, "backup of groups": trial.backupOfGroups, "salvage": trial.salvage,
		"init": trial.init, "restore": trial.restore, "promote": trial.promote, "certs": trial.certs, "import": trial.importKeys,
	}
	for name, tool := range tools {
		for _, fault := range []string{"is killed", "cannot write", "loses power"} {
			if name == "import" && fault == "loses power" {
				continue // it has no files
			}
			t.Run(name+" "+fault, func(t *testing.T) {
				t.Parallel()
				tr := trial{T: t, dir: filepath.Join(t.TempDir(), "work")}
				switch fault {
				case "cannot write":
					tr.fault.Error = syscall.ENOSPC
				case "loses power":
					tr.volume = volume.New(t, 64)
					tr.dir, tr.fault.Before = filepath.Join(tr.volume.Dir, "work"), tr.volume.Cut
				}
				tr.fault.Under = tr.dir
				must(t, os.Mkdir(tr.dir, 0o700))
				tool(tr)
			})
		}
	}
}

// atEachStep begins each time from what dir holds now. The last run is not struck until it has ended.
func (t trial) atEachStep(args []string, check func(succeeded bool)) {
	before := t.TempDir()
	must(t.T, os.CopyFS(before, os.DirFS(t.dir)))
	defer func() { t.Log("the last step was", t.fault.Step) }()
	for struck := true; struck; {
		copyFolder(t.T, t.dir, before)
		if t.fault.Step++; t.volume != nil {
			t.volume.Sync()
		}
		outcome, err := t.fault.Run(exec.Command(localtest.PlainBinary(t), args...))
		if errors.Is(err, syscall.EPERM) {
			t.Skip("no program may be traced here:", err)
		}
		must(t.T, err)
		if struck = outcome.Struck; !struck && (!outcome.Succeeded || t.fault.Step < 4) {
			t.Fatalf("left alone, it ended with %+v", outcome)
		}
		if t.volume != nil {
			t.volume.Cut()
			t.volume.Boot()
		}
		check(outcome.Succeeded)
	}
}

func (t trial) path(name string) string { return filepath.Join(t.dir, name) }

const keys = 8

func (t trial) setKeys(p *local.Process, value string) {
	for i := range keys {
		set(t.T, p, fmt.Sprint("key", i), value)
	}
}

// oldOrNew is for a backup whose keys were all 1, and are to be 2.
func (t trial) oldOrNew(succeeded bool) {
	rows := tallyhouse(t.T, "export", t.path("backup"))
	if strings.Count(rows, ",counter,2,") != keys && (succeeded || strings.Count(rows, ",counter,1,") != keys) {
		t.Fatalf("it has succeeded: %v, and left:\n%s", succeeded, rows)
	}
}

// backUpAndChange returns the command that it has run.
func (t trial) backUpAndChange(p *local.Process) []string {
	args := []string{"backup", t.path("backup"), "--http", p.HTTP}
	t.setKeys(p, "1")
	tallyhouse(t.T, args...)
	t.setKeys(p, "2")
	return args
}

func (t trial) backup() {
	t.atEachStep(t.backUpAndChange(localtest.Start(t, small(t.T, 1)).Replicas[0]), t.oldOrNew)
}

func (t trial) backupOfGroups() {
	config := small(t.T, 1)
	config.Groups, config.Edges = 2, 1
	t.atEachStep(t.backUpAndChange(localtest.Start(t, config).Edges[0]), t.oldOrNew)
}

func (t trial) salvage() {
	p := localtest.Start(t, small(t.T, 1)).Replicas[0]
	t.backUpAndChange(p)
	p.Kill()
	t.atEachStep([]string{"backup", t.path("backup"), "--salvage", p.Dir, "--partial"}, t.oldOrNew)
}

// found runs a tool again that has not succeeded. That must succeed, or say that the folder has been founded.
// A replica then serves from each folder that is unlike the earlier ones.
func (t trial) found(tool []string, founded string, check func(*local.Process)) {
	c := localtest.New(t, small(t.T, 1))
	p, data, seen := c.Replicas[0], t.path("data"), map[string]bool{}
	args := slices.Concat(tool, []string{"--id=0", "--peers", p.Peer, "--data", data, "--marker-dir", t.TempDir()})
	t.atEachStep(args, func(succeeded bool) {
		likeness := ""
		if !succeeded {
			out, err := run(p.Binary, args...)
			if likeness = fmt.Sprint(err); err != nil && !strings.Contains(out, founded) {
				t.Fatalf("the second try: %v: %s", err, out)
			}
		}
		if likeness += t.list(data); seen[likeness] {
			return
		}
		seen[likeness] = true
		must(t.T, p.Reboot())
		must(t.T, p.Wipe())
		must(t.T, os.CopyFS(p.Dir, os.DirFS(data)))
		must(t.T, c.Start(localtest.Context(t)))
		check(p)
	})
}

func (t trial) list(dir string) (namesAndSizes string) {
	entries, err := os.ReadDir(dir)
	must(t.T, err)
	for _, entry := range entries {
		info, err := entry.Info()
		must(t.T, err)
		namesAndSizes += fmt.Sprintln(info.Name(), info.Size())
	}
	return namesAndSizes
}

func (t trial) init() {
	t.found([]string{"init"}, "is in use", func(p *local.Process) { set(t.T, p, "key0", "1") })
}

func (t trial) restore() {
	t.backUpAndChange(localtest.Start(t, small(t.T, 1)).Replicas[0])
	t.found([]string{"restore", "--whole-store", t.path("backup")}, "is in use", func(p *local.Process) { requireValue(t.T, p, "key0", "1") })
}

func (t trial) promote() {
	old := localtest.Start(t, small(t.T, 1))
	t.setKeys(old.Replicas[0], "1")
	follower := addFollowers(t.T, old, 1)[0]
	old.Kill()
	must(t.T, os.CopyFS(t.path("data"), os.DirFS(follower.Dir)))
	tallyhouse(t.T, "backup", t.path("backup"), "--salvage", follower.Dir)
	t.found([]string{"promote", "--whole-store", t.path("backup")}, "belongs to replica 0 of 1", func(p *local.Process) {
		if requireValue(t.T, p, "key0", "1"); !exists(p.Dir, "fences") {
			t.Fatal("it does not fence the old cluster")
		}
	})
}

// certs renews. A key and its certificate are two files, so only a second try makes a pair of them again.
func (t trial) certs() {
	args := []string{"certs", "--dir", t.dir, "--replica-hosts", "a"}
	load := func(name string) []byte {
		pair, err := tls.LoadX509KeyPair(t.path(name+".crt"), t.path(name+".key"))
		must(t.T, err)
		return pair.Leaf.Raw
	}
	tallyhouse(t.T, args...)
	authority, old := load("ca"), load("replica0")
	t.atEachStep(args, func(succeeded bool) {
		if !succeeded {
			tallyhouse(t.T, args...)
		}
		if !slices.Equal(load("ca"), authority) || slices.Equal(load("replica0"), old) {
			t.Fatal("it has changed the authority, or kept the old certificate")
		}
	})
}

// importKeys may only leave the whole copy in Redis, if it fails. But it leaves no small key half written.
func (t trial) importKeys() {
	p, source := localtest.Start(t, small(t.T, 1)).Replicas[0], redis.NewClient(&redis.Options{Addr: localtest.Redis(t)})
	defer source.Close()
	must(t.T, source.RPush(t.Context(), "list", "new", "new").Err())
	must(t.T, send(t.T, p, "RPUSH", "list", "old").Err())
	t.fault.Under = interrupt.Sockets
	t.atEachStep([]string{"import", "redis://" + source.Options().Addr, "--to", p.Addr}, func(succeeded bool) {
		const readAndReset = "local all = redis.call('LRANGE', KEYS[1], 0, -1) redis.call('DEL', KEYS[1]) redis.call('RPUSH', KEYS[1], 'old') return all"
		reply := send(t.T, p, "EVAL", readAndReset, 1, "list")
		if got := fmt.Sprint(reply.Val()); got != "[new new]" && (succeeded || got != "[old]") {
			t.Fatalf("it has succeeded: %v, and left %v", succeeded, reply)
		}
	})
}
