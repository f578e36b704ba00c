package node

import (
	"cmp"
	"net"

	"github.com/tallyhouse/tallyhouse/internal/admin"
	"github.com/tallyhouse/tallyhouse/internal/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/front/resp"
)

const (
	// EdgeConnections is the default limit on an edge's connections.
	EdgeConnections  = 65536
	edgeRequestBytes = 16 << 20

	// spareConnections are for HTTP once the limit is reached, so that a full
	// process still answers its probes, and can say that it is full.
	spareConnections = 16

	// connectionBytes is the most that a RESP or native connection holds beside
	// the shared buffers, and an HTTP connection beside its request.
	connectionBytes = 24 << 10
	// requestGrowth is how much larger a request can be once it is parsed, if it
	// is made of thousands of tiny headers or fields.
	requestGrowth = 16
)

// limitEdge sets the limits of a process that has no bound on its memory.
func (n *node) limitEdge() { n.setLimits(EdgeConnections, edgeRequestBytes) }

// limitReplica shares out the front ends' part of the memory bound: a fifth for
// buffers, a fifth for HTTP requests, and the rest for connections. An
// operator who sets their number takes that part on.
func (n *node) limitReplica(frontBytes int64) {
	fifth := frontBytes / 5
	n.Limits.MaxBufferBytes = fifth
	n.setLimits(int(3*fifth/connectionBytes)-spareConnections, int(fifth/requestGrowth))
}

func (n *node) setLimits(defaultConnections, requestBytes int) {
	n.Limits.MaxConnections = cmp.Or(n.Limits.MaxConnections, defaultConnections)
	n.connections, n.requestBytes = limit.NewPool(n.Limits.MaxConnections), limit.NewPool(requestBytes)
	n.buffers = limit.NewPool(int(cmp.Or(n.Limits.MaxBufferBytes, resp.DefaultLimits.MaxBufferBytes)))
}

// counted puts a port's connections under the process's limit.
func (n *node) counted(name string, port net.Listener, spare ...*limit.Pool) net.Listener {
	listener := limit.NewListener(port, append([]*limit.Pool{n.connections}, spare...)...)
	n.collect(func(m admin.Scrape) {
		open, refused := listener.Stats()
		m.Gauge(name+"_connections", "Open connections on --"+name+".", float64(open))
		m.Counter(name+"_connections_refused_total", "Connections on --"+name+" that were over the limit.", refused)
	})
	return listener
}
