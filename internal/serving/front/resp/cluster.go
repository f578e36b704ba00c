package resp

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	hashslot "github.com/tallyhouse/tallyhouse/internal/state/slot"
)

const lastSlot = hashslot.Count - 1

func answerCluster(r *request, args [][]byte) error {
	node, err := r.server.config.Announcement.master()
	if err != nil {
		return err
	}
	switch out, sub, alone := &r.reply, args[0], len(args) == 1; {
	case syntax.Is(sub, "SLOTS") && alone:
		describeSlots(out, node)
	case syntax.Is(sub, "SHARDS") && alone:
		describeShards(out, node)
	case syntax.Is(sub, "NODES") && alone:
		out.prose(fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n", node.id(), node.host, node.port, lastSlot))
	case syntax.Is(sub, "INFO") && alone:
		// The state is ok even in an outage, or ioredis would queue commands and report nothing. Each command gets its own error.
		out.prose(fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%[1]d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n"+
			"cluster_known_nodes:1\r\ncluster_size:1\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n", hashslot.Count))
	case syntax.Is(sub, "MYID") && alone:
		out.text(node.id())
	case syntax.Is(sub, "KEYSLOT") && len(args) == 2:
		out.integer(int64(r.server.store().OfKey(args[1])))
	default:
		return errSubcommand("CLUSTER", sub, "SLOTS, SHARDS, NODES, INFO, MYID and KEYSLOT")
	}
	return nil
}

// store keeps no prefixes together if there are no groups.
func (s *Server) store() *hashslot.Store {
	if s.config.Store != nil {
		if store := s.config.Store(); store != nil {
			return store
		}
	}
	return new(hashslot.Store)
}

func describeSlots(out *output, node endpoint) {
	out.array(1)
	out.array(3)
	out.integer(0)
	out.integer(lastSlot)
	out.array(4)
	out.text(node.host)
	out.integer(int64(node.port))
	out.text(node.id())
	out.pairs(0)
}

func describeShards(out *output, node endpoint) {
	out.array(1)
	out.pairs(2)
	out.text("slots")
	out.array(2)
	out.integer(0)
	out.integer(lastSlot)
	out.text("nodes")
	out.array(1)
	out.pairs(7)
	out.pair("id", node.id())
	out.text("port")
	out.integer(int64(node.port))
	out.pair("ip", node.host)
	out.pair("endpoint", node.host)
	out.pair("role", "master")
	out.text("replication-offset")
	out.integer(0)
	out.pair("health", "online")
}

// answerReadMode is READONLY and READWRITE. Reads are up to date after either.
func answerReadMode(r *request, _ [][]byte) error { return r.ok() }
