// Package local runs whole clusters on one machine, each replica and each edge
// a real process with real sockets and files. The dev and demo commands are
// built on it, and so is every test that kills, freezes or wipes a replica.
//
// No child outlives its parent, however the parent ends: see package launch.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Config describes a cluster.
type Config struct {
	// Binary is the tallyhouse executable. Empty means the running one.
	Binary string
	// Dir holds the replicas' folders and everyone's logs. If a cluster was
	// founded there before, it resumes.
	Dir      string
	Replicas int
	Edges    int
	// Groups, if more than one, each have that many Replicas. Together are their store's prefixes.
	Groups   int
	Together []string
	// Port is the first edge's, and fixes the others: see ports.go. Zero picks
	// free ones.
	Port int
	// Backup names a file to found the cluster from.
	Backup string
	// Rules is a folder of Envoy rate limit rules. With it, edges serve gRPC.
	Rules string
	// Announce has each edge serve Cluster mode and Sentinel mode, at its own address.
	Announce bool
	// More flags for every replica and every edge, and more variables for both.
	ServeFlags, EdgeFlags, Env []string
}

// Cluster is a set of processes, running or not.
type Cluster struct {
	// Replicas has those of each group in turn.
	Replicas []*Process
	Edges    []*Process
	// Followers stay here whatever they become.
	Followers []*Process

	config Config
	ports  *ports
}

// Start is New, then Start and WaitReady on every process.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// New gives out addresses and founds the cluster if need be. It starts nothing.
func New(config Config) (_ *Cluster, err error) {
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	config.Groups = max(config.Groups, 1)
	c := &Cluster{config: config}
	if c.ports, err = claimPorts(config.Port, config.Groups*config.Replicas, config.Edges); err != nil {
		return nil, err
	}
	for i := range config.Groups * config.Replicas {
		c.Replicas = append(c.Replicas, c.newReplica(i))
	}
	for i := range config.Edges {
		c.Edges = append(c.Edges, c.newEdge(i))
	}
	if err := c.foundOnce(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) newProcess(name string, slot int, flags []string) *Process {
	return &Process{
		Name:    name,
		Addr:    c.ports.addr(respPort, slot),
		HTTP:    c.ports.addr(httpPort, slot),
		LogPath: filepath.Join(c.config.Dir, name+".log"),
		Flags:   slices.Clone(flags),
		Binary:  c.config.Binary,
		env:     c.config.Env,
	}
}

func (c *Cluster) newReplica(i int) *Process {
	group, id := i/c.config.Replicas, i%c.config.Replicas
	name := fmt.Sprint("replica-", id)
	if c.config.Groups > 1 {
		name = fmt.Sprint("group-", group, "-", name)
	}
	p := c.newProcess(name, 1+i, c.config.ServeFlags)
	p.group, p.id, p.Peer = group, id, c.ports.addr(innerPort, 1+i)
	p.Dir = filepath.Join(c.config.Dir, p.Name)
	p.args = func() []string {
		return slices.Concat([]string{"serve"}, c.identity(p), listeners(p, strings.Join(each(c.Group(group), HTTP), ",")))
	}
	return p
}

func (c *Cluster) newEdge(i int) *Process {
	slot := 0
	if i > 0 {
		slot = len(c.Replicas) + i
	}
	p := c.newProcess(fmt.Sprint("edge-", i), slot, c.config.EdgeFlags)
	if c.config.Announce {
		p.Flags = append(p.Flags, "--announce", p.Addr)
	}
	if c.config.Rules != "" {
		p.GRPC = c.ports.addr(innerPort, slot)
		p.Flags = append(p.Flags, "--grpc", p.GRPC, "--rules", c.config.Rules)
		// Waiting reports go there. Earlier releases would refuse --reports-dir.
		p.env = append(slices.Clone(p.env), "HOME="+filepath.Join(c.config.Dir, p.Name))
	}
	p.args = func() []string {
		return append([]string{"edge", "--replicas", cmp.Or(p.Replicas, c.List(RESP))}, listeners(p, c.List(HTTP))...)
	}
	return p
}

func (c *Cluster) identity(p *Process) []string {
	peers := p.Peers
	if peers == nil {
		peers = each(c.Group(p.group), func(p *Process) string { return p.Peer })
	}
	return []string{"--id", strconv.Itoa(p.id), "--peers", strings.Join(peers, ","), "--data", p.Dir}
}

func listeners(p *Process, replicasHTTP string) []string {
	return []string{"--listen", p.Addr, "--http", p.HTTP, "--replicas-http", replicasHTTP}
}

// foundOnce formats the replicas' folders, unless a marker says that this was
// done. The folders themselves cannot say so: a wiped replica must rejoin.
func (c *Cluster) foundOnce() error {
	marker, size := filepath.Join(c.config.Dir, "replicas"), fmt.Sprintln(c.config.size())
	switch found, err := os.ReadFile(marker); {
	case err == nil && string(found) != size:
		return fmt.Errorf("%s holds a cluster of %s replicas, not %s", c.config.Dir, strings.TrimSpace(string(found)), c.config.size())
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}

	if err := os.MkdirAll(c.config.Dir, 0o750); err != nil {
		return err
	}
	verbs, err := c.config.founding()
	if err != nil {
		return err
	}
	for _, p := range c.Replicas {
		if out, err := p.command(slices.Concat(verbs[p.group], c.identity(p))).CombinedOutput(); err != nil {
			return fmt.Errorf("founding %s: %w: %s", p.Name, err, out)
		}
	}
	return os.WriteFile(marker, []byte(size), 0o640)
}

// Processes lists the replicas, the followers and then the edges.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Replicas, c.Followers, c.Edges) }

// Addrs lists the replicas' RESP addresses.
func (c *Cluster) Addrs() []string { return each(c.Replicas, RESP) }

// HTTPAddrs lists the replicas' HTTP addresses.
func (c *Cluster) HTTPAddrs() []string { return each(c.Replicas, HTTP) }

// RESP is a field for List.
func RESP(p *Process) string { return p.Addr }

// HTTP is another.
func HTTP(p *Process) string { return p.HTTP }

func each(processes []*Process, field func(*Process) string) (values []string) {
	for _, p := range processes {
		values = append(values, field(p))
	}
	return values
}

// Start starts whatever is not running, and waits until all are ready.
func (c *Cluster) Start(ctx context.Context) error {
	for _, p := range c.Processes() {
		if p.Running() {
			continue
		}
		if err := p.Start(); err != nil {
			return err
		}
	}
	// One process that exits can keep the others waiting for ever, so the first
	// failure ends the wait.
	waits, ctx := errgroup.WithContext(ctx)
	for _, p := range c.Processes() {
		waits.Go(func() error { return p.WaitReady(ctx) })
	}
	return waits.Wait()
}

// Coordinator waits until a running replica says that it is the coordinator.
func (c *Cluster) Coordinator(ctx context.Context) (found *Process, err error) {
	err = poll(ctx, func() bool {
		for _, p := range c.Replicas {
			if s, err := p.Status(ctx); err == nil && s.Coordinator {
				found = p
			}
		}
		return found != nil
	})
	return found, err
}

// Move gives a replica new addresses, as if it were on another machine. Each
// process learns of them when it next starts.
func (c *Cluster) Move(id int) (err error) {
	p := c.Replicas[id]
	slot, err := c.ports.spareSlot()
	if err == nil {
		p.Addr, p.HTTP, p.Peer = c.ports.addr(respPort, slot), c.ports.addr(httpPort, slot), c.ports.addr(innerPort, slot)
	}
	return err
}

// Stop asks every process to finish what it is doing, and waits.
func (c *Cluster) Stop() error { return c.together((*Process).Stop) }

// Kill crashes every process at once.
func (c *Cluster) Kill() {
	c.together(func(p *Process) error { p.Kill(); return nil })
}

// Close kills what still runs and frees the ports. The files stay.
func (c *Cluster) Close() {
	c.Kill()
	c.ports.release()
}

func (c *Cluster) together(act func(*Process) error) error {
	var acts errgroup.Group
	for _, p := range c.Processes() {
		acts.Go(func() error { return act(p) })
	}
	return acts.Wait()
}
