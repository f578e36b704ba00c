package deadlines

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Pool keeps nodes and boxes in pages that it borrows from the table, and gives each back when it is empty.
// So a flood of holds leaves nothing behind, and holds can use the memory that keys have left.
//
// A few lasting holds could keep every page of a flood, though not on a replica that has restarted
// since, and that one would admit keys into their room. So the sweeper moves them together.
type Pool struct {
	lender Lender
	blocks []block
	// ends has that of each block's page. Far less of the cache holds those than the blocks.
	ends []pageEnd
	// empty lists the blocks that have no page.
	empty  []int
	bySize [sizes]blocksOfSize
	leaves int64
	boxes  int64
	// dropped are whole trees, which are taken apart a little at a time.
	dropped  []Tree
	descents descents
}

// pageEnd is zero for no page. It has a check, since no box or node shows whose it is.
type pageEnd struct {
	lastByte unsafe.Pointer
	again    uintptr
}

func endOf(loan table.Loan) pageEnd {
	lastByte := unsafe.Pointer(&loan.Bytes[table.LoanBytes-1])
	return pageEnd{lastByte, uintptr(lastByte)}
}

// Lender has pages to spare.
type Lender interface {
	Borrow() table.Loan
	GiveBack(table.Loan)
}

// Place is a block, the size of its items, and one more than an index among those. It is zero for none.
type Place uint32

const indexBits, sizeBits = 10, 2

func placeIn(block int, s size, index uint16) Place {
	return Place(block<<(sizeBits+indexBits) | int(s)<<indexBits | int(index))
}

func (at Place) block() int { return int(at >> (sizeBits + indexBits)) }
func (at Place) size() size { return size(at >> indexBits % sizes) }

// fromEnd is how far before the end of its page an item begins.
func (at Place) fromEnd() int { return int(at%(1<<indexBits)) * at.size().bytes() }

// size is that of a block's items: a cache line, doubled so many times.
type size uint8

const (
	sizes     = table.StartedLoans
	lineBytes = 64
	treeBytes = int(unsafe.Sizeof(Tree{}))

	_ = uint(1<<indexBits - 1 - table.LoanBytes/lineBytes)
	_ = uint(1<<sizeBits - sizes)
	_ = uint(lineBytes<<(sizes-1) - mostParts*treeBytes)
)

func sizeFor(parts int) size { return size(parts/fewParts/2 + 1) }

func (s size) bytes() int { return lineBytes << (s % sizes) }

// inBlock is one less than a page would hold, since a loan begins behind the page's link.
func (s size) inBlock() uint16 { return table.LoanBytes / lineBytes >> (s % sizes) }

type blocksOfSize struct {
	// roomy lists those that are not full, the highest first. Items go into the last.
	roomy        []int
	pages, items int64
}

type block struct {
	loan table.Loan
	// used items are in trees or dropped. The rest of the first issued are in the list free.
	used, issued uint16
	free         Place
	size         size
	check        uint32
}

func (b *block) sum() uint32 {
	return table.CheckOfWords(uint64(b.used)|uint64(b.size)<<16, uint64(b.issued), uint32(b.free))
}

// NewPool returns an empty one.
func NewPool(l Lender) Pool { return Pool{lender: l} }

// Clear forgets all trees and boxes.
func (p *Pool) Clear() {
	for _, b := range p.blocks {
		if b.loan.Bytes != nil {
			p.lender.GiveBack(b.loan)
		}
	}
	*p = Pool{lender: p.lender, blocks: p.blocks[:0], ends: p.ends[:0]}
}

// checked returns a block that has a page, to be changed. Wrong counts would give out an item that is in use.
func (p *Pool) checked(i int) *block {
	b := &p.blocks[i]
	if b.check != b.sum() {
		panic(table.Damage("a block of deadlines"))
	}
	return b
}

// item reads nothing of the page. A loan ends with its page. So do the items, and each then begins a cache line.
func (p *Pool) item(at Place) unsafe.Pointer {
	end := p.ends[at.block()]
	if uintptr(end.lastByte) != end.again {
		panic(damagedTree)
	}
	return unsafe.Add(end.lastByte, 1-at.fromEnd())
}

// node returns all of a node's room.
func (p *Pool) node(at Place) []Tree {
	return unsafe.Slice((*Tree)(p.item(at)), at.size().bytes()/treeBytes)
}

// parts are those of a tree that has been verified. They themselves have not.
func (p *Pool) parts(t *Tree) []Tree {
	return unsafe.Slice((*Tree)(unsafe.Add(p.item(t.node), t.first()*treeBytes)), t.width())
}

// has reports whether any number is a place in one of the pages.
func (p *Pool) has(at Place) bool {
	return at.block() < len(p.ends) && p.ends[at.block()].lastByte != nil && uint(at.fromEnd()-1) < table.LoanBytes
}

// take returns an item, which holds anything.
func (p *Pool) take(s size) Place {
	if len(p.dropped) > 0 { // so the pool grows only when little is dropped
		p.Reclaim(1)
	}
	if len(p.bySize[s].roomy) == 0 {
		p.borrow(s)
	}
	return p.takeLowest(s)
}

func (p *Pool) borrow(s size) {
	if len(p.empty) == 0 {
		p.empty, p.blocks, p.ends = append(p.empty, len(p.blocks)), append(p.blocks, block{}), append(p.ends, pageEnd{})
	}
	last, of := len(p.empty)-1, &p.bySize[s]
	i := p.empty[last]
	p.blocks[i] = block{loan: p.lender.Borrow(), size: s}
	p.blocks[i].check, p.ends[i] = p.blocks[i].sum(), endOf(p.blocks[i].loan)
	of.roomy, of.pages, p.empty = append(of.roomy, i), of.pages+1, p.empty[:last]
}

func (p *Pool) takeLowest(s size) Place {
	of := &p.bySize[s]
	i := of.roomy[len(of.roomy)-1]
	b := p.checked(i)
	at := b.free
	if at != 0 {
		link := p.link(at)
		link.verify()
		b.free = link.node
	} else {
		b.issued++
		at = placeIn(i, s, b.issued)
	}
	if b.used++; b.used == s.inBlock() {
		of.roomy = of.roomy[:len(of.roomy)-1]
	}
	of.items, b.check = of.items+1, b.sum()
	return at
}

// link is the start of a free item, whose node is the next.
func (p *Pool) link(at Place) *Tree {
	return (*Tree)(p.item(at))
}

func (p *Pool) giveBack(at Place) {
	i := at.block()
	b := p.checked(i)
	of := &p.bySize[b.size]
	if b.used == b.size.inBlock() {
		of.roomy = slices.Insert(of.roomy, of.amongRoomy(i), i)
	}
	link := p.link(at)
	*link = Tree{node: b.free}
	link.seal()
	b.free, b.used, of.items = at, b.used-1, of.items-1
	if b.check = b.sum(); b.used == 0 {
		p.lender.GiveBack(b.loan)
		*b, p.ends[i] = block{}, pageEnd{}
		roomy := of.amongRoomy(i)
		of.roomy, of.pages, p.empty = slices.Delete(of.roomy, roomy, roomy+1), of.pages-1, append(p.empty, i)
	}
}

// amongRoomy returns where a block is or belongs in that list.
func (of *blocksOfSize) amongRoomy(block int) int {
	at, _ := slices.BinarySearchFunc(of.roomy, block, func(a, b int) int { return cmp.Compare(b, a) })
	return at
}

// MoveDown moves a node or a box to a lower block if one has room, and returns its place. It borrows
// nothing. Once it has seen every item, at most one block of each size is roomy.
func (p *Pool) MoveDown(at Place) Place {
	s := at.size()
	if roomy := p.bySize[s].roomy; len(roomy) == 0 || roomy[len(roomy)-1] >= at.block() {
		return at
	}
	moved := p.takeLowest(s)
	copy(p.bytesOf(moved), p.bytesOf(at))
	p.giveBack(at)
	return moved
}

func (p *Pool) bytesOf(at Place) []byte {
	return unsafe.Slice((*byte)(p.item(at)), at.size().bytes())
}

// Items yields the memory of every node and box that has been given out, including those that are free again.
func (p *Pool) Items(yield func([]byte) bool) {
	for i, b := range p.blocks {
		for n := range b.issued {
			if !yield(p.bytesOf(placeIn(i, b.size, n+1))) {
				return
			}
		}
	}
}

// Usage is what a pool holds.
type Usage struct {
	// Leaves include those of trees that have been dropped and not reclaimed.
	Leaves, Boxes int64
	// UsedBytes are in nodes and boxes, and WastedBytes between them. The rest of a started page of each size is among the table's fixed bytes.
	UsedBytes, WastedBytes int64
}

// Usage takes a few nanoseconds.
func (p *Pool) Usage() Usage {
	u := Usage{Leaves: p.leaves, Boxes: p.boxes}
	for s := range size(sizes) {
		of, bytes := &p.bySize[s], int64(s.bytes())
		u.UsedBytes += of.items * bytes
		u.WastedBytes += max((of.pages-1)*int64(s.inBlock())-of.items, 0) * bytes
	}
	return u
}
