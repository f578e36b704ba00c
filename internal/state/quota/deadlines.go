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

// toward is the child on the way to another deadline.
func (n *node) toward(deadline command.Time) nodeID {
	if deadline < n.deadline {
		return n.left
	}
	return n.right
}

// replace puts a subtree where the way to a deadline leaves parent, which is nil above the root. It returns the new root.
func replace(root nodeID, parent *node, deadline command.Time, subtree nodeID) nodeID {
	switch {
	case parent == nil:
		return subtree
	case deadline < parent.deadline:
		parent.setLeft(subtree)
	default:
		parent.setRight(subtree)
	}
	return root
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
func (t *deadlineTrees) insert(root nodeID, deadline command.Time, amount Int128, holds uint32) nodeID {
	var parent *node
	id, priority := root, t.priorityOf(deadline)
	for id != 0 {
		n := t.node(id)
		if n.priority < priority {
			break
		}
		if n.setTotal(n.sum.plus(amount), n.count+holds); deadline == n.deadline {
			n.amount, n.holds = n.amount.plus(amount), n.holds+holds
			t.seal(id)
			return root
		}
		parent, id = n, n.toward(deadline)
	}
	added := node{deadline: deadline, amount: amount, holds: holds, priority: priority}
	early, late := t.split(id, deadline)
	added.left, added.right = early.root, late.root
	added.sum, added.count = amount.plus(early.sum).plus(late.sum), holds+early.count+late.count
	return replace(root, parent, deadline, t.newNode(added))
}

// subtree is a root with its totals.
type subtree struct {
	sum   Int128
	count uint32
	root  nodeID
}

// split parts a tree into the holds that end by the given time, and the others.
func (t *deadlineTrees) split(id nodeID, at command.Time) (early, late subtree) {
	if id == 0 {
		return early, late
	}
	n := t.node(id)
	if early, late = t.split(n.toward(at), at); at < n.deadline {
		n.setLeft(late.root)
		n.setTotal(n.sum.minus(early.sum), n.count-early.count)
		return early, subtree{n.sum, n.count, id}
	}
	n.setRight(early.root)
	n.setTotal(n.sum.minus(late.sum), n.count-late.count)
	return subtree{n.sum, n.count, id}, late
}

// hasEnd reports whether any hold ends at that time.
func (t *deadlineTrees) hasEnd(id nodeID, deadline command.Time) bool {
	for id != 0 {
		n := t.node(id)
		if n.deadline == deadline {
			return true
		}
		id = n.toward(deadline)
	}
	return false
}

// remove takes one hold out, and returns the new root.
func (t *deadlineTrees) remove(root nodeID, deadline command.Time, amount int64) nodeID {
	var parent *node
	for id := root; id != 0; {
		n := t.node(id)
		switch n.setTotal(n.sum.minus(wide(amount)), n.count-1); {
		case deadline != n.deadline:
			parent, id = n, n.toward(deadline)
		case n.holds > 1:
			n.amount, n.holds = n.amount.minus(wide(amount)), n.holds-1
			t.seal(id)
			return root
		default:
			rest := t.join(n.left, n.right)
			t.putBack(id)
			return replace(root, parent, deadline, rest)
		}
	}
	panic(fmt.Sprintf("quota: an open hold of %d until %d is not in its tree", amount, deadline))
}

func (t *deadlineTrees) join(early, late nodeID) nodeID {
	if early == 0 || late == 0 {
		return max(early, late)
	}
	e, l := t.node(early), t.node(late)
	if e.priority > l.priority {
		e.setTotal(e.sum.plus(l.sum), e.count+l.count)
		e.setRight(t.join(e.right, late))
		return early
	}
	l.setTotal(l.sum.plus(e.sum), l.count+e.count)
	l.setLeft(t.join(early, l.left))
	return late
}

// cut takes out every hold that ends by the given time, and returns their sum.
func (t *deadlineTrees) cut(id nodeID, at command.Time) (root nodeID, lapsed Int128) {
	early, late := t.split(id, at)
	t.free(early.root)
	return late.root, early.sum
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
