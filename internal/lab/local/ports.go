package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Each process has a slot and three kinds of port. The first edge has slot 0
// and the replicas follow, so that with the default port the edge answers on
// 7379 and 8379, and replica 0 on 7380 and 8380.
const (
	respPort = iota
	httpPort
	innerPort // between replicas; on an edge, gRPC
	portKinds
)

const (
	fixedStride = 1000
	maxSlots    = 32

	// Free ports come in blocks from below the range that the kernel gives to
	// outgoing connections, one of which could otherwise take a killed
	// replica's port before it restarts.
	firstBlockPort = 12_000
	blockPorts     = portKinds*maxSlots + 1
	blocks         = 200
)

type ports struct {
	// first is zero unless the ports are fixed. Otherwise each of the blocks has maxSlots.
	first     int
	blocks    []block
	usedSlots int
}

type block struct {
	first int
	// guard holds its last port for the cluster's life. That keeps other
	// processes' clusters off the block even while our own ports are closed.
	guard net.Listener
}

func claimPorts(first, replicas, edges int) (*ports, error) {
	p := &ports{first: first, usedSlots: replicas + max(edges, 1)}
	if replicas < 1 || p.usedSlots > fixedStride {
		return nil, fmt.Errorf("a local cluster needs a replica, and has at most %d processes", fixedStride)
	}
	if first != 0 {
		if err := p.checkFree(0, p.usedSlots); err != nil {
			return nil, fmt.Errorf("%w (choose another --port)", err)
		}
		return p, nil
	}
	for _, number := range rand.Perm(blocks) {
		if p.claimBlock(firstBlockPort + number*blockPorts); p.slots() >= p.usedSlots {
			return p, nil
		}
	}
	p.release()
	return nil, errors.New("no block of free ports is left")
}

func (p *ports) slots() int {
	if p.first != 0 {
		return fixedStride
	}
	return len(p.blocks) * maxSlots
}

// claimBlock adds a block if it is free.
func (p *ports) claimBlock(first int) {
	guard, err := net.Listen("tcp", loopback(first+blockPorts-1))
	if err != nil {
		return
	}
	if p.blocks = append(p.blocks, block{first, guard}); p.checkFree(p.slots()-maxSlots, p.slots()) != nil {
		guard.Close()
		p.blocks = p.blocks[:len(p.blocks)-1]
	}
}

// checkFree dials rather than listens. A listener that is open while another
// goroutine forks lives on in that child until it execs, and could turn away
// the very process that the port was checked for.
func (p *ports) checkFree(from, until int) error {
	for kind := range portKinds {
		for slot := from; slot < until; slot++ {
			if conn, err := net.Dial("tcp", p.addr(kind, slot)); err == nil {
				conn.Close()
				return fmt.Errorf("%s is in use", p.addr(kind, slot))
			}
		}
	}
	return nil
}

func (p *ports) spareSlot() (int, error) {
	if p.usedSlots == p.slots() {
		return 0, errors.New("the cluster has no spare addresses left")
	}
	p.usedSlots++
	return p.usedSlots - 1, nil
}

func (p *ports) addr(kind, slot int) string {
	if p.first != 0 {
		return loopback(p.first + kind*fixedStride + slot)
	}
	return loopback(p.blocks[slot/maxSlots].first + kind*maxSlots + slot%maxSlots)
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (p *ports) release() {
	for _, b := range p.blocks {
		b.guard.Close()
	}
}
