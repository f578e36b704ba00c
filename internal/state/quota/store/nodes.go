package store

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// NodePool keeps the nodes of the deadline trees in pages that it borrows from
// the table, and gives each back when its last node is gone. So a flood of holds
// leaves nothing behind, and holds can use the memory that keys have left.
//
// A few lasting holds could keep every page of a flood, though not on a replica that
// has restarted since, and that one would admit keys into their room. So the sweeper
// moves nodes together.
type NodePool struct {
	table  *table.Table
	Blocks []nodeBlock
	// roomy lists the blocks that have a loan and are not full, the highest first. Nodes go
	// into the last. empty lists those without a loan.
	roomy, empty []int
	Nodes, loans int64
	// dropped is a stack of whole subtrees, which are taken apart a little at a
	// time. That makes freeing a tree one step.
	dropped record.NodeID
}

const (
	nodeBits = 10

	_ = uint(1<<nodeBits - 1 - BlockNodes)
)

func blockOf(id record.NodeID) int { return int(id >> nodeBits) }

// nodeBlock has no loan while it is empty.
type nodeBlock struct {
	loan table.Loan
	// used nodes are in trees or dropped. The rest of the first issued are in the list free.
	used, Issued uint16
	free         record.NodeID
	check        uint32
}

func (b *nodeBlock) sum() uint32 {
	return table.CheckOfWords(uint64(b.used), uint64(b.Issued), uint32(b.free))
}

// block returns one that has a loan, to be changed. Wrong counts would give out a node that is in use.
func (p *NodePool) block(i int) *nodeBlock {
	b := &p.Blocks[i]
	if b.check != b.sum() {
		panic(table.Damage("a block of deadlines"))
	}
	return b
}

const (
	NodeBytes  = int64(unsafe.Sizeof(Node{}))
	BlockNodes = record.NodeID(table.LoanBytes / NodeBytes)
	// A loan ends with its page. So do the nodes, and each then has a cache line to itself.
	firstNodeAt = table.LoanBytes % NodeBytes
)

// Node returns one that is as it was sealed.
func (p *NodePool) Node(id record.NodeID) *Node {
	n := p.Unchecked(id)
	if n.check != n.checkAt(id) {
		panic(table.Damage("the deadlines of holds"))
	}
	return n
}

// seal must follow every direct change to a node, before anything looks at it again.
func (p *NodePool) seal(id record.NodeID) {
	n := p.Unchecked(id)
	n.check = n.checkAt(id)
}

// checkAt is a sum of parts, so a change need replace only its own.
func (n *Node) checkAt(id record.NodeID) uint32 {
	return checkOfTotal(n.sum, n.count) + 3*checkOfTotal(n.Amount, n.Holds) +
		table.CheckOfWords(uint64(n.Deadline), uint64(n.priority), uint32(id)) + leftCheck*uint32(n.Left) + rightCheck*uint32(n.Right)
}

// Both are odd, so any other child makes another check.
const leftCheck, rightCheck = 0x85ebca6b, 0xc2b2ae35

func checkOfTotal(sum int128.Int, count uint32) uint32 {
	return table.CheckOfWords(sum.Lo, uint64(sum.Hi), count)
}

// setTotal, setLeft and setRight keep a node sealed.
func (n *Node) setTotal(sum int128.Int, count uint32) {
	n.check += checkOfTotal(sum, count) - checkOfTotal(n.sum, n.count)
	n.sum, n.count = sum, count
}

func (n *Node) setLeft(id record.NodeID) { n.Left, n.check = id, n.check+leftCheck*uint32(id-n.Left) }

func (n *Node) setRight(id record.NodeID) {
	n.Right, n.check = id, n.check+rightCheck*uint32(id-n.Right)
}

func (p *NodePool) nextFreed(id record.NodeID) record.NodeID { return record.NodeID(p.Node(id).Holds) }

// push puts a node on a stack of dropped or free ones.
func (p *NodePool) push(stack *record.NodeID, id record.NodeID) {
	n := p.Unchecked(id)
	n.check += 3 * (checkOfTotal(n.Amount, uint32(*stack)) - checkOfTotal(n.Amount, n.Holds))
	n.Holds, *stack = uint32(*stack), id
}

// Unchecked reads nothing of the page. To index it would test its start for nil, and that misses the cache.
func (p *NodePool) Unchecked(id record.NodeID) *Node {
	return (*Node)(unsafe.Add(unsafe.Pointer(p.Blocks[blockOf(id)].loan.Bytes), firstNodeAt+int64(id%(1<<nodeBits)-1)*NodeBytes))
}

// has reports whether any number is a place in one of the pages.
func (p *NodePool) has(id record.NodeID) bool {
	return id%(1<<nodeBits)-1 < BlockNodes && blockOf(id) < len(p.Blocks) && p.Blocks[blockOf(id)].loan.Bytes != nil
}

// bytes leaves out the rest of one started page, which is among the table's fixed bytes.
func (p *NodePool) bytes() int64 { return max(p.Nodes, (p.loans-1)*int64(BlockNodes)) * NodeBytes }

func (p *NodePool) newNode(n Node) record.NodeID {
	p.reclaimNodes(1) // so the pool grows only when nothing is dropped
	if len(p.roomy) == 0 {
		p.borrowBlock()
	}
	return p.place(n)
}

func (p *NodePool) borrowBlock() {
	if len(p.empty) == 0 {
		p.empty, p.Blocks = append(p.empty, len(p.Blocks)), append(p.Blocks, nodeBlock{})
	}
	last := len(p.empty) - 1
	i := p.empty[last]
	p.Blocks[i].loan, p.Blocks[i].check = p.table.Borrow(), p.Blocks[i].sum()
	p.roomy, p.empty, p.loans = append(p.roomy, i), p.empty[:last], p.loans+1
}

// place puts a node in the lowest roomy block.
func (p *NodePool) place(n Node) record.NodeID {
	i := p.roomy[len(p.roomy)-1]
	b := p.block(i)
	id := b.free
	if id != 0 {
		b.free = p.nextFreed(id)
	} else {
		b.Issued++
		id = record.NodeID(i)<<nodeBits + record.NodeID(b.Issued)
	}
	p.Nodes++
	if b.used++; record.NodeID(b.used) == BlockNodes {
		p.roomy = p.roomy[:len(p.roomy)-1]
	}
	*p.Unchecked(id), b.check = n, b.sum()
	p.seal(id)
	return id
}

// Free drops a tree, which may be empty.
func (p *NodePool) Free(root record.NodeID) {
	if root != 0 {
		p.push(&p.dropped, root)
	}
}

// reclaimNodes puts at most so many dropped nodes back in their blocks.
func (p *NodePool) reclaimNodes(most int) {
	for ; most > 0 && p.dropped != 0; most-- {
		id := p.dropped
		n := p.Node(id)
		p.dropped = p.nextFreed(id)
		p.Free(n.Left)
		p.Free(n.Right)
		p.putBack(id)
	}
}

func (p *NodePool) putBack(id record.NodeID) {
	i := blockOf(id)
	b := p.block(i)
	if record.NodeID(b.used) == BlockNodes {
		p.roomy = slices.Insert(p.roomy, p.amongRoomy(i), i)
	}
	p.push(&b.free, id)
	p.Nodes--
	b.used--
	if b.check = b.sum(); b.used == 0 {
		at := p.amongRoomy(i)
		p.table.GiveBack(b.loan)
		*b = nodeBlock{}
		p.roomy, p.empty, p.loans = slices.Delete(p.roomy, at, at+1), append(p.empty, i), p.loans-1
	}
}

// amongRoomy returns where a block is or belongs in that list.
func (p *NodePool) amongRoomy(block int) int {
	at, _ := slices.BinarySearchFunc(p.roomy, block, func(a, b int) int { return cmp.Compare(b, a) })
	return at
}

// scattered reports that the pages take more than their nodes, by as much as garbage may.
func (p *NodePool) scattered() bool {
	return p.bytes() > (p.Nodes+p.Nodes/capacity.ShortestLap)*NodeBytes
}

// moveDown moves a node to a lower block if one has room, and returns its place. It borrows
// nothing. Once it has seen every node, at most one block is roomy.
func (p *NodePool) moveDown(id record.NodeID) record.NodeID {
	if len(p.roomy) == 0 || p.roomy[len(p.roomy)-1] >= blockOf(id) {
		return id
	}
	moved := p.place(*p.Node(id))
	p.putBack(id)
	return moved
}

// The prices of holds cover their nodes and endings, or this does not compile.
const (
	_ = uint(price.DeadlineMemoryBytes - (NodeBytes + EndingBytes))
	_ = uint(price.BudgetDrawMemoryBytes - (record.HoldSetBytes + entry.FilterBytesPerHoldSet + NodeBytes + EndingBytes))
)
