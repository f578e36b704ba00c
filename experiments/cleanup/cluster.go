package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

const edges = 4

// Each kind of port has ten numbers, from -port on.
const (
	peerPort = iota
	respPort
	httpPort
	edgePort
	edgeHTTPPort
	behindLinkPort
)

func address(kind, id int) string { return fmt.Sprintf("127.0.0.1:%d", *firstPort+10*kind+id) }

type cluster struct {
	dir  string
	link *link
	// peak is the rate that the last peak step reached.
	peak   float64
	pinned bool

	mu        sync.Mutex
	processes map[string]*exec.Cmd

	// The most that any replica has had, as seen from outside.
	peakDisk, peakResident atomic.Int64
}

func newCluster() *cluster {
	return &cluster{dir: must(os.MkdirTemp("", "cleanup")), processes: map[string]*exec.Cmd{}}
}

func (c *cluster) addresses(kind, count int) string {
	var all []string
	for id := range count {
		all = append(all, address(kind, id))
	}
	return strings.Join(all, ",")
}

func (c *cluster) data(id int) string { return filepath.Join(c.dir, strconv.Itoa(id)) }

func replicaName(id int) string { return fmt.Sprint("replica-", id) }

func (c *cluster) startAll() {
	if *withLink {
		c.link = newLink(address(peerPort, *replicas-1), address(behindLinkPort, 0))
	}
	for id := range *replicas {
		check(exec.Command(*binary, "init", "--id", strconv.Itoa(id), "--peers", c.addresses(peerPort, *replicas), "--data", c.data(id)).Run())
		c.start(id)
	}
	for id := range edges {
		c.launch(fmt.Sprint("edge-", id), "edge", "--replicas", c.addresses(respPort, *replicas), "--listen", address(edgePort, id), "--http", address(edgeHTTPPort, id))
	}
	for id := range *replicas {
		c.awaitReady(id)
	}
	go c.watchBounds()
}

func (c *cluster) start(id int) {
	args := []string{
		"serve", "--id", strconv.Itoa(id), "--peers", c.addresses(peerPort, *replicas), "--data", c.data(id),
		"--listen", address(respPort, id), "--http", address(httpPort, id),
	}
	if *withLink && id == *replicas-1 {
		args = append(args, "--peer-listen", address(behindLinkPort, 0))
	}
	c.launch(replicaName(id), append(args, strings.Fields(*serveFlags)...)...)
}

func (c *cluster) launch(name string, args ...string) {
	log := must(os.OpenFile(filepath.Join(cmp.Or(*keepLogs, c.dir), name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	cmd := exec.Command(*binary, args...)
	cmd.Stdout, cmd.Stderr = log, log
	c.adopt(name, cmd)
}

func (c *cluster) adopt(name string, cmd *exec.Cmd) {
	check(cmd.Start())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.processes[name] = cmd
}

func (c *cluster) pid(name string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.processes[name].Process.Pid
}

func (c *cluster) kill(names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		c.processes[name].Process.Kill()
	}
	for _, name := range names {
		c.processes[name].Wait()
	}
}

func (c *cluster) close() {
	for name := range c.processes {
		c.kill(name)
	}
	os.RemoveAll(c.dir)
}

func (c *cluster) pin(cores string) {
	for name, cmd := range c.processes {
		list := *otherCores
		if strings.HasPrefix(name, "replica") {
			list = cores
		}
		exec.Command("taskset", "-apc", list, strconv.Itoa(cmd.Process.Pid)).Run() // a generator has ended already
	}
	c.pinned = true
}

var client = http.Client{Timeout: 2 * time.Second}

// status is zero for a replica that does not answer.
func (c *cluster) status(id int) (s replica.Status) {
	if response, err := client.Get("http://" + address(httpPort, id) + "/status/self"); err == nil {
		defer response.Body.Close()
		json.NewDecoder(response.Body).Decode(&s)
	}
	return s
}

func (c *cluster) awaitReady(id int) {
	c.await(id, func(s replica.Status) bool { return s.Ready && s.Role == replica.RoleVoter })
}

func (c *cluster) await(id int, done func(replica.Status) bool) {
	for began := time.Now(); !done(c.status(id)); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > *patience {
			s := c.status(id)
			check(fmt.Errorf("gave up on replica %d: %+v, %+v", id, s, s.CatchUp))
		}
	}
}

// procField reads a number from a file of /proc with lines such as "name: 12 kB".
func (c *cluster) procField(id int, file, name string) (value int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", c.pid(replicaName(id)), file))
	_, rest, _ := strings.Cut(string(text), "\n"+name+":")
	fmt.Sscan(rest, &value)
	return value
}

func (c *cluster) watchBounds() {
	for range time.Tick(200 * time.Millisecond) {
		for id := range *replicas {
			var disk int64
			filepath.WalkDir(c.data(id), func(path string, _ fs.DirEntry, _ error) error {
				if info, err := os.Stat(path); err == nil {
					disk += max(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks)
				}
				return nil
			})
			c.peakDisk.Store(max(c.peakDisk.Load(), disk))
			c.peakResident.Store(max(c.peakResident.Load(), c.procField(id, "status", "VmHWM")<<10))
		}
	}
}

// usage is what one replica has used so far, on average.
type usage struct {
	at                   time.Time
	cpuSeconds           float64
	writtenMB, toStateMB float64
	checkpoints          uint64
}

func (c *cluster) usage() usage {
	u, n := usage{at: time.Now(), checkpoints: c.status(0).Checkpoints}, float64(*replicas)
	for id := range *replicas {
		stat := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", c.pid(replicaName(id)))))))
		u.cpuSeconds += (number(stat[13]) + number(stat[14])) / 100 / n
		u.toStateMB += float64(c.status(id).StateWrittenBytes) / 1e6 / n
	}
	u.writtenMB = c.deviceWrittenMB() / n
	return u
}

// deviceWrittenMB counts what anybody has written to the disk, so it needs an idle
// machine. Linux's count for a process is of the pages that it dirties, which is far more.
func (c *cluster) deviceWrittenMB() float64 {
	device := uint64(must(os.Stat(c.dir)).Sys().(*syscall.Stat_t).Dev)
	text, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	if err != nil {
		return 0
	}
	return number(strings.Fields(string(text))[6]) * 512 / 1e6
}

func (u usage) since(before usage) string {
	seconds := u.at.Sub(before.at).Seconds()
	return fmt.Sprintf("cores %.2f MB/s %.1f (state %.3g) checkpoints %d", (u.cpuSeconds-before.cpuSeconds)/seconds,
		(u.writtenMB-before.writtenMB)/seconds, (u.toStateMB-before.toStateMB)/seconds, u.checkpoints-before.checkpoints)
}
