package quota

import (
	"fmt"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// deadlineTrees holds, for each counter with holds, a treap of the amounts by
// deadline. Every node knows its subtree's sum and count, so that a million holds can
// lapse together in as few steps as one. Nodes hold no pointers, and the trees
// are derived from the holds' records: they are never saved or compared.
type deadlineTrees struct {
	key keyed.Key
	nodePool
}

type node struct {
	deadline    command.Time
	amount      Int128 // of the holds with this deadline
	sum         Int128 // of the subtree
	left, right nodeID
	count       uint32 // of the subtree's holds
	holds       uint32 // in a node that is dropped or free, the next such instead
	priority    uint32
	check       uint32 // see seal
}

// priorityOf is a keyed hash, so that no choice of deadlines can unbalance a tree.
func (t *deadlineTrees) priorityOf(deadline command.Time) uint32 {
	var spelled [8]byte
	le.PutUint64(spelled[:], uint64(deadline))
	return uint32(t.key.Sum(spelled[:]) >> 32)
}

// rises reports whether a child belongs above its parent. Only the node that was just added can.
func (t *deadlineTrees) rises(child, parent nodeID, added command.Time) bool {
	return t.unchecked(child).deadline == added && t.unchecked(child).priority > t.unchecked(parent).priority
}

func (t *deadlineTrees) sum(id nodeID) Int128 {
	if id == 0 {
		return Int128{}
	}
	return t.node(id).sum
}

func (t *deadlineTrees) count(id nodeID) uint32 {
	if id == 0 {
		return 0
	}
	return t.node(id).count
}

// add puts one hold in a tree, which may be empty, and returns the new root.
func (t *deadlineTrees) add(root nodeID, deadline command.Time, amount int64) nodeID {
	return t.insert(root, deadline, wide(amount), 1)
}

// insert is add for several holds that end together.
func (t *deadlineTrees) insert(id nodeID, deadline command.Time, amount Int128, holds uint32) nodeID {
	if id == 0 {
		return t.newNode(node{deadline: deadline, amount: amount, sum: amount, count: holds, holds: holds, priority: t.priorityOf(deadline)})
	}
	n := t.node(id)
	n.sum, n.count = n.sum.plus(amount), n.count+holds
	switch {
	case deadline == n.deadline:
		n.amount, n.holds = n.amount.plus(amount), n.holds+holds
		t.seal(id)
	case deadline < n.deadline:
		n.left = t.insert(n.left, deadline, amount, holds)
		if t.seal(id); t.rises(n.left, id, deadline) {
			return t.rotate(id, &n.left, &t.node(n.left).right)
		}
	default:
		n.right = t.insert(n.right, deadline, amount, holds)
		if t.seal(id); t.rises(n.right, id, deadline) {
			return t.rotate(id, &n.right, &t.node(n.right).left)
		}
	}
	return id
}

// rotate lifts a child above its parent, which takes over its inner subtree.
func (t *deadlineTrees) rotate(parent nodeID, child, inner *nodeID) nodeID {
	lifted := *child
	p, c := t.node(parent), t.node(lifted)
	p.sum, c.sum = p.sum.minus(c.sum).plus(t.sum(*inner)), p.sum
	p.count, c.count = p.count-c.count+t.count(*inner), p.count
	*child, *inner = *inner, parent
	t.seal(parent)
	t.seal(lifted)
	return lifted
}

// remove takes one hold out, and returns the new root.
func (t *deadlineTrees) remove(id nodeID, deadline command.Time, amount int64) nodeID {
	if id == 0 {
		panic(fmt.Sprintf("quota: an open hold of %d until %d is not in its tree", amount, deadline))
	}
	n := t.node(id)
	n.sum, n.count = n.sum.minus(wide(amount)), n.count-1
	switch {
	case deadline < n.deadline:
		n.left = t.remove(n.left, deadline, amount)
	case deadline > n.deadline:
		n.right = t.remove(n.right, deadline, amount)
	case n.holds > 1:
		n.amount, n.holds = n.amount.minus(wide(amount)), n.holds-1
	default:
		rest := t.join(n.left, n.right)
		n.left, n.right = 0, 0
		t.seal(id)
		t.free(id)
		return rest
	}
	t.seal(id)
	return id
}

func (t *deadlineTrees) join(early, late nodeID) nodeID {
	if early == 0 || late == 0 {
		return max(early, late)
	}
	e, l := t.node(early), t.node(late)
	if e.priority > l.priority {
		e.sum, e.count = e.sum.plus(l.sum), e.count+l.count
		e.right = t.join(e.right, late)
		t.seal(early)
		return early
	}
	l.sum, l.count = l.sum.plus(e.sum), l.count+e.count
	l.left = t.join(early, l.left)
	t.seal(late)
	return late
}

// cut takes out every hold that ends by the given time, and returns their sum.
func (t *deadlineTrees) cut(id nodeID, at command.Time) (root nodeID, lapsed Int128) {
	if id == 0 {
		return 0, lapsed
	}
	n := t.node(id)
	if n.deadline > at {
		others := n.count - t.count(n.left)
		n.left, lapsed = t.cut(n.left, at)
		n.sum, n.count = n.sum.minus(lapsed), others+t.count(n.left)
		t.seal(id)
		return id, lapsed
	}
	later, mine := n.right, n.amount.plus(t.sum(n.left))
	n.right = 0
	t.seal(id)
	t.free(id)
	root, lapsed = t.cut(later, at)
	return root, lapsed.plus(mine)
}

// gather moves the node with a deadline down in the pool, if there is one, and returns the new root.
func (t *deadlineTrees) gather(id nodeID, deadline command.Time) nodeID {
	if id == 0 {
		return 0
	}
	switch n := t.node(id); {
	case deadline < n.deadline:
		n.left = t.gather(n.left, deadline)
	case deadline > n.deadline:
		n.right = t.gather(n.right, deadline)
	default:
		return t.moveDown(id)
	}
	t.seal(id)
	return id
}

// sumUpTo is what cut would return.
func (t *deadlineTrees) sumUpTo(id nodeID, at command.Time) (lapsed Int128) {
	for id != 0 {
		if n := t.node(id); n.deadline > at {
			id = n.left
		} else {
			lapsed, id = lapsed.plus(n.amount).plus(t.sum(n.left)), n.right
		}
	}
	return lapsed
}

// countAfter counts the holds that cut would leave.
func (t *deadlineTrees) countAfter(id nodeID, at command.Time) (holds uint32) {
	for id != 0 {
		if n := t.node(id); n.deadline > at {
			holds, id = holds+n.count-t.count(n.left), n.left
		} else {
			id = n.right
		}
	}
	return holds
}

// after yields, in order, the nodes that cut would leave.
func (t *deadlineTrees) after(root nodeID, at command.Time) iter.Seq[*node] {
	return func(yield func(*node) bool) { t.visitAfter(root, at, yield) }
}

func (t *deadlineTrees) visitAfter(id nodeID, at command.Time, yield func(*node) bool) (goOn bool) {
	for ; id != 0; id = t.node(id).right {
		if n := t.node(id); n.deadline > at && !(t.visitAfter(n.left, at, yield) && yield(n)) {
			return false
		}
	}
	return true
}

// latest is the last deadline in a tree, or zero.
func (t *deadlineTrees) latest(id nodeID) (last command.Time) {
	for ; id != 0; id = t.node(id).right {
		last = t.node(id).deadline
	}
	return last
}

// earliest is the first deadline in a tree.
func (t *deadlineTrees) earliest(id nodeID) command.Time {
	first := command.Never
	for ; id != 0; id = t.node(id).left {
		first = t.node(id).deadline
	}
	return first
}
