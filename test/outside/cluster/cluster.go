// Package cluster runs five replicas and two edges as processes, and does to them what machines,
// networks and operators do. It knows the store only by its command line.
package cluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/proxy"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// Processes go by number.
var (
	Replicas  = []int{0, 1, 2, 3, 4}
	Edges     = []int{5, 6}
	Everybody = slices.Concat(Replicas, Edges)
	// Spares run other clusters, such as those that are restored from a backup, or follow this one.
	Spares = []int{8, 9, 10}
)

// GoClient is no process, but has links to the replicas as an edge has.
const GoClient = 7

// Config is how a cluster is set up.
type Config struct {
	Binary             string        // built with -tags testhooks, so that clocks can be moved
	OtherRelease       string        // if set, a newer release: each start after the first picks one of the two
	Port               int           // the first of 120
	MaxDisk, MaxMemory int64         // in MiB
	Flags              []string      // more for the replicas
	Secure             bool          // with users, tenants and TLS
	Patience           time.Duration // how long anything may take that has to happen
}

// A Cluster's faults must come from one goroutine. Its endpoints may be used from any.
type Cluster struct {
	Config
	Dir string

	ledger    *ledger.Ledger
	host      string // a loopback address of its own, so that its ports are free
	markers   string // a folder in memory, which stands for what a reboot loses
	tls       *tls.Config
	secrets   map[string]string
	processes [11]process
	network   *proxy.Network
	upgraded  atomic.Bool
}

// Found makes a new cluster in an empty folder, and starts it.
func Found(config Config, dir string, l *ledger.Ledger) *Cluster {
	c := newCluster(config, dir, l, Replicas)
	// A newer founder would choose a format that the older release lacks.
	c.OtherRelease = ""
	c.Start(Everybody...)
	c.OtherRelease = config.OtherRelease
	return c
}

func newCluster(config Config, dir string, l *ledger.Ledger, founders []int) *Cluster {
	c := &Cluster{Config: config, Dir: dir, ledger: l}
	c.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	c.markers = must(os.MkdirTemp("/dev/shm", "outside"))
	c.writeRules()
	if c.Secure {
		c.makeCredentials()
	}
	c.layLinks()
	for _, id := range founders {
		c.SetClock("0s", id)
		if out, err := c.Format(id, founders, "init"); err != nil {
			panic(fmt.Sprintf("init: %v: %s", err, out))
		}
	}
	return c
}

// Close ends the processes, judges the rest of their logs, and leaves the folder.
func (c *Cluster) Close() {
	c.Kill(slices.Concat(Everybody, Spares)...)
	c.JudgeLogs()
	c.network.Close()
	os.RemoveAll(c.markers)
}

// Mixed is true while each start picks one of two releases.
func (c *Cluster) Mixed() bool { return c.OtherRelease != "" && !c.upgraded.Load() }

// Upgrade makes every later start, and every tool, the newer release.
func (c *Cluster) Upgrade() { c.upgraded.Store(true) }

func (c *Cluster) binary() string {
	if c.upgraded.Load() {
		return c.OtherRelease
	}
	return c.Binary
}

// Path names a file in the cluster's folder.
func (c *Cluster) Path(name ...any) string { return filepath.Join(c.Dir, fmt.Sprint(name...)) }

// Data is a replica's folder.
func (c *Cluster) Data(id int) string { return c.Path("data", id) }

func (c *Cluster) address(offset int) string { return fmt.Sprint(c.host, ":", c.Port+offset) }

// PeerAddress is where a replica listens for the others.
func (c *Cluster) PeerAddress(id int) string { return c.address(id) }

// RESP is a process's port for Redis's protocol, as an admin of every key.
func (c *Cluster) RESP(id int) talk.Endpoint { return c.endpoint(id, 20) }

// HTTP is the same for HTTP.
func (c *Cluster) HTTP(id int) talk.Endpoint { return c.endpoint(id, 40) }

// GRPC is the same for an edge's rate limit service.
func (c *Cluster) GRPC(id int) talk.Endpoint { return c.endpoint(id, 55) }

func (c *Cluster) endpoint(id, firstPort int) talk.Endpoint {
	return c.As(Admin, talk.Endpoint{Process: id, Address: c.address(firstPort + id), TLS: c.tls, Patience: c.Patience, Gag: &c.processes[id].gag})
}

// Info reads a process's INFO, or returns nothing if that takes long.
func (c *Cluster) Info(id int) map[string]string {
	conn := c.RESP(id).Within(c.Patience / 20).Dial()
	defer conn.Close()
	fields := map[string]string{}
	if talk.IsError(conn.Do("INFO", "tallyhouse")) {
		return fields
	}
	for line := range strings.Lines(conn.Text) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		fields[name] = value
	}
	return fields
}

// Name is what a replica calls its cluster.
func (c *Cluster) Name(id int) string {
	out, _ := c.Tool("status", "--json", "--http", c.HTTP(id).Address)
	_, rest, _ := strings.Cut(out, `"cluster":`)
	name, _, _ := strings.Cut(rest, ",")
	return strings.Trim(name, `" `)
}

// Tool runs a command of the binary to its end, as an admin.
func (c *Cluster) Tool(args ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*c.Patience)
	defer cancel()
	tool := exec.CommandContext(ctx, c.binary(), args...)
	tool.Env = c.environment(Admin)
	out, err := tool.CombinedOutput()
	return string(out), err
}

// Format runs init, or restore FILE, on the machine of one member of a cluster.
func (c *Cluster) Format(id int, members []int, command ...string) (output string, err error) {
	return c.Tool(append(command, c.placeFlags(id, members, c.PeerAddress)...)...)
}

func (c *Cluster) placeFlags(id int, members []int, addressOf func(int) string) []string {
	return []string{
		"--id", fmt.Sprint(slices.Index(members, id)), "--peers", strings.Join(addresses(members, addressOf), ","),
		"--data", c.Data(id), "--marker-dir", c.markerDir(id),
	}
}

func (c *Cluster) markerDir(id int) string {
	dir := filepath.Join(c.markers, fmt.Sprint(id))
	check(os.MkdirAll(dir, 0o700))
	return dir
}

func addresses(ids []int, addressOf func(int) string) (all []string) {
	for _, id := range ids {
		all = append(all, addressOf(id))
	}
	return all
}

// Eventually waits for a condition, and says whether it came in time.
func Eventually(patience time.Duration, condition func() bool) bool {
	for end := ledger.Now() + patience; !condition(); time.Sleep(20 * time.Millisecond) {
		if ledger.Now() > end {
			return false
		}
	}
	return true
}

// check and must are for failures of the machine that we run on. Those say nothing of the store.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
