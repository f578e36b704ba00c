package quota

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// nodePool keeps the nodes of the deadline trees in pages that it borrows from
// the table, and gives each back when its last node is gone. So a flood of holds
// leaves nothing behind, and holds can use the memory that keys have left.
//
// A few lasting holds could keep every page of a flood, though not on a replica that
// has restarted since, and that one would admit keys into their room. So the sweeper
// moves nodes together.
type nodePool struct {
	table  *table.Table
	blocks []nodeBlock
	// roomy lists the blocks that have a loan and are not full, the highest first. Nodes go
	// into the last. empty lists those without a loan.
	roomy, empty []int
	nodes, loans int64
	// dropped is a stack of whole subtrees, which are taken apart a little at a
	// time. That makes freeing a tree one step.
	dropped nodeID
}

// nodeID is a node's block, and then one more than its place there. It is zero for no node.
type nodeID uint32

const (
	nodeBits = 10

	_ = uint(1<<nodeBits - 1 - blockNodes)
)

func (id nodeID) block() int { return int(id >> nodeBits) }

// nodeBlock has no loan while it is empty.
type nodeBlock struct {
	loan table.Loan
	// used nodes are in trees or dropped. The rest of the first issued are in the list free.
	used, issued uint16
	free         nodeID
	check        uint32
}

func (b *nodeBlock) sum() uint32 {
	return table.CheckOfWords(uint64(b.used), uint64(b.issued), uint32(b.free))
}

// block returns one that has a loan, to be changed. Wrong counts would give out a node that is in use.
func (p *nodePool) block(i int) *nodeBlock {
	b := &p.blocks[i]
	if b.check != b.sum() {
		panic(table.Damage("a block of deadlines"))
	}
	return b
}

const (
	nodeBytes  = int64(unsafe.Sizeof(node{}))
	blockNodes = nodeID(table.LoanBytes / nodeBytes)
	// A loan ends with its page. So do the nodes, and each then has a cache line to itself.
	firstNodeAt = table.LoanBytes % nodeBytes
)

// node returns one that is as it was sealed.
func (p *nodePool) node(id nodeID) *node {
	n := p.unchecked(id)
	if n.check != n.checkAt(id) {
		panic(table.Damage("the deadlines of holds"))
	}
	return n
}

// seal must follow every direct change to a node, before anything looks at it again.
func (p *nodePool) seal(id nodeID) {
	n := p.unchecked(id)
	n.check = n.checkAt(id)
}

// checkAt is a sum of parts, so a change need replace only its own.
func (n *node) checkAt(id nodeID) uint32 {
	return checkOfTotal(n.sum, n.count) + 3*checkOfTotal(n.amount, n.holds) +
		table.CheckOfWords(uint64(n.deadline), uint64(n.priority), uint32(id)) + leftCheck*uint32(n.left) + rightCheck*uint32(n.right)
}

// Both are odd, so any other child makes another check.
const leftCheck, rightCheck = 0x85ebca6b, 0xc2b2ae35

func checkOfTotal(sum Int128, count uint32) uint32 {
	return table.CheckOfWords(sum.lo, uint64(sum.hi), count)
}

// setTotal, setLeft and setRight keep a node sealed.
func (n *node) setTotal(sum Int128, count uint32) {
	n.check += checkOfTotal(sum, count) - checkOfTotal(n.sum, n.count)
	n.sum, n.count = sum, count
}

func (n *node) setLeft(id nodeID) { n.left, n.check = id, n.check+leftCheck*uint32(id-n.left) }

func (n *node) setRight(id nodeID) { n.right, n.check = id, n.check+rightCheck*uint32(id-n.right) }

func (p *nodePool) nextFreed(id nodeID) nodeID { return nodeID(p.node(id).holds) }

// push puts a node on a stack of dropped or free ones.
func (p *nodePool) push(stack *nodeID, id nodeID) {
	n := p.unchecked(id)
	n.check += 3 * (checkOfTotal(n.amount, uint32(*stack)) - checkOfTotal(n.amount, n.holds))
	n.holds, *stack = uint32(*stack), id
}

// unchecked reads nothing of the page. To index it would test its start for nil, and that misses the cache.
func (p *nodePool) unchecked(id nodeID) *node {
	return (*node)(unsafe.Add(unsafe.Pointer(p.blocks[id.block()].loan.Bytes), firstNodeAt+int64(id%(1<<nodeBits)-1)*nodeBytes))
}

// has reports whether any number is a place in one of the pages.
func (p *nodePool) has(id nodeID) bool {
	return id%(1<<nodeBits)-1 < blockNodes && id.block() < len(p.blocks) && p.blocks[id.block()].loan.Bytes != nil
}

// bytes leaves out the rest of one started page, which is among the table's fixed bytes.
func (p *nodePool) bytes() int64 { return max(p.nodes, (p.loans-1)*int64(blockNodes)) * nodeBytes }

func (p *nodePool) newNode(n node) nodeID {
	p.reclaimNodes(1) // so the pool grows only when nothing is dropped
	if len(p.roomy) == 0 {
		p.borrowBlock()
	}
	return p.place(n)
}

func (p *nodePool) borrowBlock() {
	if len(p.empty) == 0 {
		p.empty, p.blocks = append(p.empty, len(p.blocks)), append(p.blocks, nodeBlock{})
	}
	last := len(p.empty) - 1
	i := p.empty[last]
	p.blocks[i].loan, p.blocks[i].check = p.table.Borrow(), p.blocks[i].sum()
	p.roomy, p.empty, p.loans = append(p.roomy, i), p.empty[:last], p.loans+1
}

// place puts a node in the lowest roomy block.
func (p *nodePool) place(n node) nodeID {
	i := p.roomy[len(p.roomy)-1]
	b := p.block(i)
	id := b.free
	if id != 0 {
		b.free = p.nextFreed(id)
	} else {
		b.issued++
		id = nodeID(i)<<nodeBits + nodeID(b.issued)
	}
	p.nodes++
	if b.used++; nodeID(b.used) == blockNodes {
		p.roomy = p.roomy[:len(p.roomy)-1]
	}
	*p.unchecked(id), b.check = n, b.sum()
	p.seal(id)
	return id
}

// free drops a tree, which may be empty.
func (p *nodePool) free(root nodeID) {
	if root != 0 {
		p.push(&p.dropped, root)
	}
}

// reclaimNodes puts at most so many dropped nodes back in their blocks.
func (p *nodePool) reclaimNodes(most int) {
	for ; most > 0 && p.dropped != 0; most-- {
		id := p.dropped
		n := p.node(id)
		p.dropped = p.nextFreed(id)
		p.free(n.left)
		p.free(n.right)
		p.putBack(id)
	}
}

func (p *nodePool) putBack(id nodeID) {
	i := id.block()
	b := p.block(i)
	if nodeID(b.used) == blockNodes {
		p.roomy = slices.Insert(p.roomy, p.amongRoomy(i), i)
	}
	p.push(&b.free, id)
	p.nodes--
	b.used--
	if b.check = b.sum(); b.used == 0 {
		at := p.amongRoomy(i)
		p.table.GiveBack(b.loan)
		*b = nodeBlock{}
		p.roomy, p.empty, p.loans = slices.Delete(p.roomy, at, at+1), append(p.empty, i), p.loans-1
	}
}

// amongRoomy returns where a block is or belongs in that list.
func (p *nodePool) amongRoomy(block int) int {
	at, _ := slices.BinarySearchFunc(p.roomy, block, func(a, b int) int { return cmp.Compare(b, a) })
	return at
}

// scattered reports that the pages take more than their nodes, by as much as garbage may.
func (p *nodePool) scattered() bool { return p.bytes() > (p.nodes+p.nodes/shortestLap)*nodeBytes }

// moveDown moves a node to a lower block if one has room, and returns its place. It borrows
// nothing. Once it has seen every node, at most one block is roomy.
func (p *nodePool) moveDown(id nodeID) nodeID {
	if len(p.roomy) == 0 || p.roomy[len(p.roomy)-1] >= id.block() {
		return id
	}
	moved := p.place(*p.node(id))
	p.putBack(id)
	return moved
}

// The prices of holds cover their nodes and endings, or this does not compile.
const (
	_ = uint(deadlineMemoryBytes - (nodeBytes + endingBytes))
	_ = uint(budgetDrawMemoryBytes - (holdSetBytes + filterBytesPerHoldSet + nodeBytes + endingBytes))
)
