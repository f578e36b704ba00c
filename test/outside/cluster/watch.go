package cluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
)

// Watch measures the replicas' files and memory, and compares their checkpoints, until the context ends.
func (c *Cluster) Watch(ctx context.Context) {
	var watchers sync.WaitGroup
	var digests sync.Map // by checkpoint
	for _, id := range Replicas {
		watchers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				c.measure(id)
			}
		})
		watchers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
				c.compareDigest(id, &digests)
			}
		})
	}
	watchers.Wait()
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

func (c *Cluster) measure(id int) {
	size := c.folderSize(id)
	if size > c.MaxDisk<<20 { // files are measured one by one, and one may have gone before another grew
		size = c.folderSize(id)
	}
	c.ledger.Of(47, 49).Expect(size <= c.MaxDisk<<20, "replica %d has %d bytes of files", id, size)

	pid := c.processes[id].PID()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if found := peakMemory.FindSubmatch(status); found != nil && c.Running(id) && pid == c.processes[id].PID() {
		kib := int64(history.Int(string(found[1])))
		c.ledger.Of(48).Expect(kib <= c.MaxMemory<<10, "replica %d has taken %d KiB of memory", id, kib)
	}
}

func (c *Cluster) folderSize(id int) (size int64) {
	files, _ := os.ReadDir(c.Data(id))
	for _, file := range files {
		if about, err := file.Info(); err == nil {
			size += about.Size()
		}
	}
	return size
}

func (c *Cluster) compareDigest(id int, digests *sync.Map) {
	wasSuspect := c.processes[id].suspect.Load()
	info := c.Info(id)
	if cmp.Or(info["commands_divided"], "0") != "0" {
		c.ledger.Count("looks at a replica that had run lanes", 1)
	}
	checkpoint, digest := info["checkpoint_id"], info["checkpoint_digest"]
	if digest == "" || wasSuspect || c.processes[id].suspect.Load() {
		return
	}
	if first, seen := digests.LoadOrStore(checkpoint, digest); seen {
		c.ledger.Of(8, 40).Expect(first == digest, "checkpoint %s has the digests %s and %s", checkpoint, first, digest)
	}
}

var (
	crashLine      = regexp.MustCompile(`(?m)^(panic|fatal error):.*`)
	divergenceLine = regexp.MustCompile(`(?im)^.*(differs? from|memory has changed by itself|has written something else).*`)
)

// Log is all that a process has printed, in all its lives.
func (c *Cluster) Log(id int) []byte {
	log, _ := os.ReadFile(c.Path("log", id))
	return log
}

// JudgeLogs looks for what no process may ever print, in the lines that are new since its last call.
func (c *Cluster) JudgeLogs() {
	for id := range c.processes {
		log := c.newLines(id)
		crash, divergence := crashLine.Find(log), divergenceLine.Find(log)
		c.ledger.Of(44, 84).Expect(crash == nil, "process %d says: %s", id, crash)
		if !c.ledger.Of(8).Expect(divergence == nil, "process %d says: %s", id, divergence) {
			c.keepFolders()
		}
		for user, secret := range c.secrets {
			c.ledger.Of(86).Expect(!bytes.Contains(log, []byte(secret)), "process %d logs the secret of %s", id, user)
		}
	}
}

// newLines leaves an unfinished line to be read again.
func (c *Cluster) newLines(id int) []byte {
	p := &c.processes[id]
	log := c.Log(id)[p.judgedBytes:]
	p.judgedBytes += bytes.LastIndexByte(log, '\n') + 1
	return log
}

// keepFolders copies the folders as they are at the first alarm, since later episodes wipe them.
func (c *Cluster) keepFolders() {
	if os.Mkdir(c.Path("at-the-alarm"), 0o700) != nil {
		return
	}
	for _, id := range Machines {
		files, _ := os.ReadDir(c.Data(id))
		check(os.Mkdir(c.Path("at-the-alarm/data", id), 0o700))
		for _, file := range files {
			if contents, err := os.ReadFile(filepath.Join(c.Data(id), file.Name())); err == nil { // a running replica removes files
				check(os.WriteFile(c.Path("at-the-alarm/data", id, "/", file.Name()), contents, 0o600))
			}
		}
	}
}

// CountStarts adds to the report how often processes have started, and have fetched a state.
func (c *Cluster) CountStarts() {
	for id := range c.processes {
		log := c.Log(id)
		c.ledger.Count("starts", bytes.Count(log, []byte("msg=starting")))
		c.ledger.Count("states fetched", bytes.Count(log, []byte("installed a snapshot")))
	}
}
