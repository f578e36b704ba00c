package quota

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// nodePool keeps the nodes of the deadline trees in pages that it borrows from
// the table, and gives each back when its last node is gone. So a flood of holds
// leaves nothing behind, and holds can use the memory that keys have left.
type nodePool struct {
	table  *table.Table
	blocks []nodeBlock
	// roomy lists the blocks that are not full. New nodes go into the last.
	roomy        []int
	nodes, loans int64
	// dropped is a stack of whole subtrees, which are taken apart a little at a
	// time. That makes freeing a tree one step.
	dropped nodeID
}

// nodeID is one more than a node's place among all blocks, and zero for no node.
type nodeID uint32

// nodeBlock has no loan while it is empty.
type nodeBlock struct {
	loan table.Loan
	// used nodes are in trees or dropped. The rest of the first issued are in the list free.
	used, issued uint16
	free         nodeID
}

const (
	nodeBytes  = int64(unsafe.Sizeof(node{}))
	blockNodes = nodeID(table.LoanBytes / nodeBytes)
)

func (p *nodePool) node(id nodeID) *node {
	page := p.blocks[(id-1)/blockNodes].loan.Bytes
	return &(*[blockNodes]node)(unsafe.Pointer(page))[(id-1)%blockNodes]
}

// bytes leaves out the rest of one started page, which is among the table's fixed bytes.
func (p *nodePool) bytes() int64 { return max(p.nodes, (p.loans-1)*int64(blockNodes)) * nodeBytes }

func (p *nodePool) newNode(n node) nodeID {
	p.reclaimNodes(1) // so the pool grows only when nothing is dropped
	if len(p.roomy) == 0 {
		p.roomy, p.blocks = append(p.roomy, len(p.blocks)), append(p.blocks, nodeBlock{})
	}
	i := p.roomy[len(p.roomy)-1]
	b := &p.blocks[i]
	if b.used == 0 {
		b.loan = p.table.Borrow()
		p.loans++
	}
	id := b.free
	if id != 0 {
		b.free = p.node(id).nextFreed
	} else {
		b.issued++
		id = nodeID(i)*blockNodes + nodeID(b.issued)
	}
	p.nodes++
	if b.used++; nodeID(b.used) == blockNodes {
		p.roomy = p.roomy[:len(p.roomy)-1]
	}
	*p.node(id) = n
	return id
}

// free drops a tree, which may be empty.
func (p *nodePool) free(root nodeID) {
	if root != 0 {
		p.node(root).nextFreed, p.dropped = p.dropped, root
	}
}

// reclaimNodes puts at most so many dropped nodes back in their blocks.
func (p *nodePool) reclaimNodes(most int) {
	for ; most > 0 && p.dropped != 0; most-- {
		id := p.dropped
		n, i := p.node(id), int((id-1)/blockNodes)
		p.dropped = n.nextFreed
		p.free(n.left)
		p.free(n.right)

		b := &p.blocks[i]
		if nodeID(b.used) == blockNodes {
			p.roomy = append(p.roomy, i)
		}
		n.nextFreed, b.free = b.free, id
		p.nodes--
		if b.used--; b.used == 0 {
			p.table.GiveBack(b.loan)
			*b = nodeBlock{}
			p.loans--
		}
	}
}
