package faults

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

// The bounds leave room for some 75,000 keys, and for a second or two of log.
const (
	maxDiskBytes   = 16 << 20
	maxMemoryBytes = 160 << 20
)

// volumeSpareBytes is what a volume holds beyond the bound.
const volumeSpareBytes = 3 * maxDiskBytes

const samplePace = 25 * time.Millisecond

// monitor watches the replicas' digests, folders and memory.
type monitor struct {
	broken func(format string, args ...any)
	admin  user
	usual  bounds
	// sawLanes counts the looks at a replica that had divided commands among its threads.
	sawLanes atomic.Int64

	mu sync.Mutex
	// digests holds the first that was seen for each checkpoint.
	digests                        map[string]*sighting
	compared                       int
	peakDiskBytes, peakMemoryBytes int64
	// raised holds, by name, the bounds of replicas that have more than the usual.
	raised map[string]bounds
}

// bounds are a replica's --max-disk and --max-memory.
type bounds struct{ diskBytes, memoryBytes int64 }

var leastBounds = bounds{maxDiskBytes, maxMemoryBytes}

func (b bounds) flags() []string {
	return []string{"--max-disk", fmt.Sprint(b.diskBytes>>20, "MiB"), "--max-memory", fmt.Sprint(b.memoryBytes>>20, "MiB")}
}

type sighting struct {
	digest string
	at     set
}

// measure goes on while a replica is frozen or cut off, which is when it matters.
func (m *monitor) measure(ctx context.Context, p *local.Process) {
	for ; ctx.Err() == nil; time.Sleep(samplePace) {
		m.sample(p)
	}
}

// sample holds a replica to the bounds that were in force before and after it looked.
func (m *monitor) sample(p *local.Process) {
	allowed := m.allowed(p.Name)
	diskBytes, memoryBytes := p.DiskBytes(), peakResidentBytes(p.PID())
	switch {
	case allowed != m.allowed(p.Name):
	case allowed == m.usual:
		m.sawUsage(p.Name, diskBytes, memoryBytes)
	case diskBytes > allowed.diskBytes || memoryBytes > allowed.memoryBytes:
		m.broken("a replica stays within raised bounds: %s has %d bytes of files and has had %d of memory, of %+v", p.Name, diskBytes, memoryBytes, allowed)
		m.allow(p.Name, bounds{math.MaxInt64, math.MaxInt64}) // once is enough
	}
}

func (m *monitor) allowed(name string) bounds {
	m.mu.Lock()
	defer m.mu.Unlock()
	return cmp.Or(m.raised[name], m.usual)
}

func (m *monitor) allow(name string, b bounds) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.raised[name] = b
}

func (m *monitor) sawUsage(name string, diskBytes, memoryBytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if diskBytes > m.usual.diskBytes && m.peakDiskBytes <= m.usual.diskBytes {
		m.broken("files stay within --max-disk: %s has %d bytes", name, diskBytes)
	}
	if memoryBytes > m.usual.memoryBytes && m.peakMemoryBytes <= m.usual.memoryBytes {
		m.broken("a replica stays within --max-memory: %s has had %d bytes", name, memoryBytes)
	}
	m.peakDiskBytes, m.peakMemoryBytes = max(m.peakDiskBytes, diskBytes), max(m.peakMemoryBytes, memoryBytes)
}

func (m *monitor) compare(ctx context.Context, id int, p *local.Process) {
	for ; ctx.Err() == nil; time.Sleep(4 * samplePace) {
		m.compareOnce(ctx, id, p)
	}
}

func (m *monitor) compareOnce(ctx context.Context, id int, p *local.Process) {
	fields := m.admin.info(ctx, p.Addr)
	if fields["checkpoint_digest"] != "" {
		m.sawDigest(id, fields["checkpoint_id"], fields["checkpoint_digest"])
	}
	if cmp.Or(fields["commands_divided"], "0") != "0" {
		m.sawLanes.Add(1)
	}
}

func (m *monitor) sawDigest(id int, checkpoint, digest string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch first := m.digests[checkpoint]; {
	case first == nil:
		m.digests[checkpoint] = &sighting{digest, setOf(id)}
	case first.digest != digest:
		m.broken("replicas hold the same state: checkpoint %s is %s at %v and %s at %d", checkpoint, first.digest, first.at, digest, id)
	case !first.at.has(id):
		first.at |= setOf(id)
		m.compared++
	}
}

func (m *monitor) checkpoints() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.digests)
}

// peakResidentBytes is the kernel's own high-water mark, so no peak falls between
// two samples. It is 0 where there is no /proc.
func peakResidentBytes(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10
}

// info is empty if the replica does not answer promptly.
func (u user) info(ctx context.Context, address string) map[string]string {
	client, err := u.dial(ctx, address)
	if err != nil {
		return nil
	}
	defer client.Close()
	client.Send(workload.AppendCommand(nil, "INFO", "tallyhouse"), 250*time.Millisecond)
	reply, _ := client.Receive()
	fields := map[string]string{}
	for _, line := range strings.Fields(string(reply)) {
		if name, value, ok := strings.Cut(line, ":"); ok {
			fields[name] = value
		}
	}
	return fields
}
