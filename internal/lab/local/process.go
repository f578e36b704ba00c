package local

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
)

const (
	stopTimeout  = 15 * time.Second
	probeTimeout = time.Second
	pollEvery    = 20 * time.Millisecond
)

// Process is one replica or edge, across all of its starts. Its methods may be
// called concurrently, but two Starts may not overlap.
type Process struct {
	Name string
	// Addr speaks RESP. Only a replica has Peer and Dir, and only an edge GRPC.
	Addr, HTTP, Peer, GRPC string
	Dir, LogPath           string
	// Binary and Flags are read at each start, so they can change between two.
	Binary string
	Flags  []string
	// Peers, if set, is where this replica looks for each one, so that a test
	// can stand between them.
	Peers []string
	// Replicas, if set, is an edge's --replicas.
	Replicas string
	// Client reaches HTTP. Set it if Flags turn on TLS or users.
	Client status.Client

	group, id int
	args      func() []string
	env       []string
	slot      launch.Slot
}

// Start starts the process and does not wait for it to be ready.
func (p *Process) Start() error {
	if p.Running() {
		return fmt.Errorf("%s is running already", p.Name)
	}
	cmd := p.command(slices.Concat(p.args(), p.Flags, []string{"--exit-with-parent"}))
	if err := p.slot.Start(cmd, p.LogPath, nil); err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	return nil
}

// command keeps the parent's own settings from the child, to which the same
// names mean other things.
func (p *Process) command(args []string) *exec.Cmd {
	cmd := exec.Command(p.Binary, args...)
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TALLYHOUSE_") })
	cmd.Env = append(inherited, p.env...)
	return cmd
}

// Running reports whether the process exists, frozen or not.
func (p *Process) Running() bool { return p.slot.Running() }

// PID is the latest start's process id, or 0.
func (p *Process) PID() int { return p.slot.PID() }

// Wait waits for the process to end. The error is nil for a clean exit, and
// otherwise quotes the end of the log.
func (p *Process) Wait() error {
	if err := p.slot.Wait(); err != nil {
		return fmt.Errorf("%s ended (%w):\n%s", p.Name, err, p.LogTail(10))
	}
	return nil
}

// Stop ends the process politely, as a service manager would.
func (p *Process) Stop() error {
	if !p.Running() {
		return nil
	}
	p.slot.Signal(syscall.SIGTERM)
	p.Thaw()
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	return p.Wait()
}

// Kill crashes the process and waits until it is gone.
func (p *Process) Kill() {
	p.slot.Signal(syscall.SIGKILL)
	p.Wait()
}

// Reboot kills a replica and loses its marker, as a restart of its machine would.
func (p *Process) Reboot() error {
	p.Kill()
	return marker.Remove(marker.Place{Folder: p.Dir, Replica: p.id})
}

// Freeze suspends the process. Its sockets stay open and say nothing.
func (p *Process) Freeze() { p.slot.Freeze() }

// Thaw undoes Freeze.
func (p *Process) Thaw() { p.slot.Signal(syscall.SIGCONT) }

// Wipe kills a replica and deletes its folder.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.Dir)
}

// WaitReady waits until the process can answer commands, is a ready follower, or has ended.
func (p *Process) WaitReady(ctx context.Context) error {
	if err := poll(ctx, func() bool { return !p.Running() || p.ready(ctx) }); err != nil {
		return fmt.Errorf("%s is not ready (%w):\n%s", p.Name, err, p.LogTail(10))
	}
	if !p.Running() {
		return fmt.Errorf("%s is not running:\n%s", p.Name, p.LogTail(10))
	}
	return nil
}

func (p *Process) ready(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := p.Client.Do(ctx, http.MethodGet, p.HTTP, "/readyz?follower=ok")
	if err == nil {
		body.Close()
	}
	return err == nil
}

// Status asks a replica about itself.
func (p *Process) Status(ctx context.Context) (replica.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return p.Client.Replica(ctx, p.HTTP)
}

// Checkpoint asks a replica for one, and waits until it is durable there.
func (p *Process) Checkpoint(ctx context.Context) error {
	body, err := p.Client.Do(ctx, http.MethodPost, p.HTTP, "/admin/checkpoint")
	if err != nil {
		return err
	}
	return body.Close()
}

// DiskBytes is the size of a replica's folder, as seen from outside. It counts
// a file once, even if it is renamed while we look.
func (p *Process) DiskBytes() (total int64) {
	entries, _ := os.ReadDir(p.Dir)
	seen := map[uint64]bool{}
	for _, entry := range entries {
		file, err := entry.Info()
		if err != nil {
			continue
		}
		if inode := file.Sys().(*syscall.Stat_t).Ino; !seen[inode] {
			seen[inode] = true
			total += file.Size()
		}
	}
	return total
}

// LogTail returns the last lines that the process wrote.
func (p *Process) LogTail(lines int) string {
	log, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

func poll(ctx context.Context, done func() bool) error {
	for !done() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
	return nil
}
