package server

import (
	"cmp"
	"math"
	"runtime/debug"
	"syscall"

	"github.com/tallyhouse/tallyhouse/internal/process/admin"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
)

const (
	// EdgeConnections is the default limit on an edge's connections.
	EdgeConnections  = 65536
	edgeRequestBytes = 16 << 20
	// edgeProgramBytes is for the binary and the Go runtime.
	edgeProgramBytes = 48 << 20
	// edgeBackendBytes is for the commands that wait or are in flight (32 MiB), the buffers that are kept
	// for them (32 MiB), five links that are behind (16 MiB each), and the replies of one turn.
	edgeBackendBytes = 208 << 20
	// edgeConnectionBytes is what a gRPC connection, the dearest kind, holds beside the shared buffers:
	// two stacks, a frame and what was read ahead, HPACK's state, some output, and two calls.
	edgeConnectionBytes = 160 << 10

	// These are beyond what users may take, so that a full process still answers
	// its probes, and can say that it is full.
	spareConnections  = 16
	spareRequestBytes = 64 << 10

	// ownFiles is for what is not a client's connection: the log, snapshots, and
	// the peer port with its strangers.
	ownFiles = 512
	// largestLobby holds a tenth of a second of the dials that can swamp a thread, which is as long as their callers wait.
	// It takes at most a lobbysPart of the files.
	largestLobby, lobbysPart = 4096, 8

	// strangersPart of the connections and of the buffers is kept for clients that
	// have yet to log in, so that a fleet can do so at once beside a user who has
	// taken all that it may.
	strangersPart = 8

	// connectionBytes is the most that a RESP or native connection holds beside
	// the shared buffers and TLS, and an HTTP connection beside its request.
	connectionBytes = 24 << 10
	// requestGrowth is how much larger a request can be once it is parsed, if it
	// is made of thousands of tiny headers or fields.
	requestGrowth = 16
)

// limitEdge sets an edge's limits, and has the collector keep its garbage within their sum.
func (n *node) limitEdge() {
	n.setLimits(EdgeConnections, edgeRequestBytes)
	most := EdgeMemoryBytes(n.Limits.MaxConnections, n.guard.Certs.Server() != nil)
	// An edge's heap is small, and full of pointers. At Go's default, HTTP requests had it collected many times a second.
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(min(most-edgeProgramBytes, debug.SetMemoryLimit(-1)))
	n.Log.Info("limits", "max_memory_bytes", most)
}

// EdgeMemoryBytes is the most that an edge takes, if that is its limit on connections.
func EdgeMemoryBytes(connections int, secure bool) int64 {
	each, buffers := int64(edgeConnectionBytes), resp.DefaultLimits.MaxBufferBytes
	if secure {
		each += limit.TLSBytes
	}
	fronts := buffers + resp.ReserveBytes(buffers) + rpc.ReserveBytes
	// Twice, since a request that has been evicted lives on until its goroutine next runs.
	fronts += 2 * edgeRequestBytes * requestGrowth
	return edgeProgramBytes + edgeBackendBytes + fronts + int64(connections)*each
}

// limitReplica shares out the front ends' part of the memory bound: a fifth for
// buffers, a fifth for HTTP requests, and the rest for connections. An
// operator who sets their number takes that part on.
func (n *node) limitReplica(frontBytes int64) {
	fifth := frontBytes / 5
	n.Limits.MaxBufferBytes = fifth
	each := int64(connectionBytes)
	if n.guard.Certs.Server() != nil {
		each += limit.TLSBytes
	}
	spareBytes := spareConnections*each + spareRequestBytes*requestGrowth
	n.setLimits(int((3*fifth-spareBytes)/each), int(fifth/requestGrowth))
}

func (n *node) setLimits(defaultConnections, requestBytes int) {
	n.Limits.MaxConnections = n.fitOpenFiles(cmp.Or(n.Limits.MaxConnections, defaultConnections))
	bufferBytes := int(cmp.Or(n.Limits.MaxBufferBytes, resp.DefaultLimits.MaxBufferBytes))
	var strangersPlaces, strangersBytes int
	if n.guard.Users != nil {
		strangersPlaces, strangersBytes = n.Limits.MaxConnections/strangersPart, bufferBytes/strangersPart
	}
	n.connections = share.NewRoom(n.Limits.MaxConnections-strangersPlaces, spareConnections+strangersPlaces)
	n.requestBytes = share.NewRoom(requestBytes, spareRequestBytes)
	n.buffers, n.strangersBuffers = share.NewPool(bufferBytes-strangersBytes), share.NewRoom(0, strangersBytes)
	n.guard.Users.OnRevoke(n.connections.EvictRevoked)

	n.collect(func(m admin.Scrape) {
		const evicted = "Connections that had shown no credential, and were closed to make room."
		const displaced = "Connections of the user who held the most, closed to make room for another user's."
		connections, requests := n.connections.Stats(), n.requestBytes.Stats()
		m.Gauge("unauthenticated_connections", "Open connections that have shown no credential.", float64(connections.ByStrangers))
		m.Counter("connections_evicted_total", evicted, connections.StrangersEvicted, "short_of", "connections")
		m.Counter("connections_evicted_total", evicted, requests.StrangersEvicted+n.strangersBuffers.Stats().StrangersEvicted, "short_of", "memory")
		m.Counter("user_connections_evicted_total", displaced, connections.UsersEvicted, "short_of", "connections")
		m.Counter("user_connections_evicted_total", displaced, requests.UsersEvicted, "short_of", "memory")
	})
}

// fitOpenFiles makes the limit on connections come before the system's on open
// files. That one would stop every port from accepting, and evict nobody.
func (n *node) fitOpenFiles(connections int) int {
	allowed := allowedFiles()
	room := max(allowed-ownFiles, allowed/2) - lobbySize()
	if connections > room {
		n.Log.Warn("the limit on open files lowers the limit on connections; raise it with ulimit -n",
			"open_files", allowed, "wanted", connections, "max_connections", room)
	}
	return min(connections, room)
}

func allowedFiles() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return int(min(files.Cur, math.MaxInt32))
}

// lobbySize is how many new HTTP connections may be open before they are counted.
func lobbySize() int { return min(largestLobby, allowedFiles()/lobbysPart) }

func (n *node) countConnections(name string, stats func() (open int64, refused uint64)) {
	n.collect(func(m admin.Scrape) {
		open, refused := stats()
		m.Gauge(name+"_connections", "Open connections on --"+name+".", float64(open))
		m.Counter(name+"_connections_refused_total", "Connections on --"+name+" that were over the limit.", refused)
	})
}
