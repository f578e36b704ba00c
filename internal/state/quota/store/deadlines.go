package store

import (
	"fmt"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// DeadlineTrees holds, for each counter with holds, a treap of the amounts by
// deadline. Every node knows its subtree's sum and count, so that a million holds can
// lapse together in as few steps as one. Nodes hold no pointers, and the trees
// are derived from the holds' records: they are never saved or compared.
type DeadlineTrees struct {
	key keyed.Key
	NodePool
}

type Node struct {
	Deadline    command.Time
	Amount      int128.Int // of the holds with this deadline
	sum         int128.Int // of the subtree
	Left, Right record.NodeID
	count       uint32 // of the subtree's holds
	Holds       uint32 // in a node that is dropped or free, the next such instead
	priority    uint32
	check       uint32 // see seal
}

// priorityOf is a keyed hash, so that no choice of deadlines can unbalance a tree.
func (t *DeadlineTrees) priorityOf(deadline command.Time) uint32 {
	var spelled [8]byte
	record.Le.PutUint64(spelled[:], uint64(deadline))
	return uint32(t.key.Sum(spelled[:]) >> 32)
}

// toward is the child on the way to another deadline.
func (n *Node) toward(deadline command.Time) record.NodeID {
	if deadline < n.Deadline {
		return n.Left
	}
	return n.Right
}

// replace puts a subtree where the way to a deadline leaves parent, which is nil above the root. It returns the new root.
func replace(root record.NodeID, parent *Node, deadline command.Time, subtree record.NodeID) record.NodeID {
	switch {
	case parent == nil:
		return subtree
	case deadline < parent.Deadline:
		parent.setLeft(subtree)
	default:
		parent.setRight(subtree)
	}
	return root
}

func (t *DeadlineTrees) Sum(id record.NodeID) int128.Int {
	if id == 0 {
		return int128.Int{}
	}
	return t.Node(id).sum
}

func (t *DeadlineTrees) Count(id record.NodeID) uint32 {
	if id == 0 {
		return 0
	}
	return t.Node(id).count
}

// Add puts one hold in a tree, which may be empty, and returns the new root.
func (t *DeadlineTrees) Add(root record.NodeID, deadline command.Time, amount int64) record.NodeID {
	return t.Insert(root, deadline, int128.Of(amount), 1)
}

// Insert is add for several holds that end together.
func (t *DeadlineTrees) Insert(root record.NodeID, deadline command.Time, amount int128.Int, holds uint32) record.NodeID {
	var parent *Node
	id, priority := root, t.priorityOf(deadline)
	for id != 0 {
		n := t.Node(id)
		if n.priority < priority {
			break
		}
		if n.setTotal(n.sum.Add(amount), n.count+holds); deadline == n.Deadline {
			n.Amount, n.Holds = n.Amount.Add(amount), n.Holds+holds
			t.seal(id)
			return root
		}
		parent, id = n, n.toward(deadline)
	}
	added := Node{Deadline: deadline, Amount: amount, Holds: holds, priority: priority}
	early, late := t.split(id, deadline)
	added.Left, added.Right = early.root, late.root
	added.sum, added.count = amount.Add(early.sum).Add(late.sum), holds+early.count+late.count
	return replace(root, parent, deadline, t.newNode(added))
}

// subtree is a root with its totals.
type subtree struct {
	sum   int128.Int
	count uint32
	root  record.NodeID
}

// split parts a tree into the holds that end by the given time, and the others.
func (t *DeadlineTrees) split(id record.NodeID, at command.Time) (early, late subtree) {
	if id == 0 {
		return early, late
	}
	n := t.Node(id)
	if early, late = t.split(n.toward(at), at); at < n.Deadline {
		n.setLeft(late.root)
		n.setTotal(n.sum.Sub(early.sum), n.count-early.count)
		return early, subtree{n.sum, n.count, id}
	}
	n.setRight(early.root)
	n.setTotal(n.sum.Sub(late.sum), n.count-late.count)
	return subtree{n.sum, n.count, id}, late
}

// HasEnd reports whether any hold ends at that time.
func (t *DeadlineTrees) HasEnd(id record.NodeID, deadline command.Time) bool {
	for id != 0 {
		n := t.Node(id)
		if n.Deadline == deadline {
			return true
		}
		id = n.toward(deadline)
	}
	return false
}

// Remove takes one hold out, and returns the new root.
func (t *DeadlineTrees) Remove(root record.NodeID, deadline command.Time, amount int64) record.NodeID {
	var parent *Node
	for id := root; id != 0; {
		n := t.Node(id)
		switch n.setTotal(n.sum.Sub(int128.Of(amount)), n.count-1); {
		case deadline != n.Deadline:
			parent, id = n, n.toward(deadline)
		case n.Holds > 1:
			n.Amount, n.Holds = n.Amount.Sub(int128.Of(amount)), n.Holds-1
			t.seal(id)
			return root
		default:
			rest := t.join(n.Left, n.Right)
			t.putBack(id)
			return replace(root, parent, deadline, rest)
		}
	}
	panic(fmt.Sprintf("quota: an open hold of %d until %d is not in its tree", amount, deadline))
}

func (t *DeadlineTrees) join(early, late record.NodeID) record.NodeID {
	if early == 0 || late == 0 {
		return max(early, late)
	}
	e, l := t.Node(early), t.Node(late)
	if e.priority > l.priority {
		e.setTotal(e.sum.Add(l.sum), e.count+l.count)
		e.setRight(t.join(e.Right, late))
		return early
	}
	l.setTotal(l.sum.Add(e.sum), l.count+e.count)
	l.setLeft(t.join(early, l.Left))
	return late
}

// cut takes out every hold that ends by the given time, and returns their sum.
func (t *DeadlineTrees) cut(id record.NodeID, at command.Time) (root record.NodeID, lapsed int128.Int) {
	early, late := t.split(id, at)
	t.Free(early.root)
	return late.root, early.sum
}

// gather moves the node with a deadline down in the pool, if there is one, and returns the new root.
func (t *DeadlineTrees) gather(id record.NodeID, deadline command.Time) record.NodeID {
	if id == 0 {
		return 0
	}
	switch n := t.Node(id); {
	case deadline < n.Deadline:
		n.Left = t.gather(n.Left, deadline)
	case deadline > n.Deadline:
		n.Right = t.gather(n.Right, deadline)
	default:
		return t.moveDown(id)
	}
	t.seal(id)
	return id
}

// SumUpTo is what cut would return.
func (t *DeadlineTrees) SumUpTo(id record.NodeID, at command.Time) (lapsed int128.Int) {
	for id != 0 {
		if n := t.Node(id); n.Deadline > at {
			id = n.Left
		} else {
			lapsed, id = lapsed.Add(n.Amount).Add(t.Sum(n.Left)), n.Right
		}
	}
	return lapsed
}

// CountAfter counts the holds that cut would leave.
func (t *DeadlineTrees) CountAfter(id record.NodeID, at command.Time) (holds uint32) {
	for id != 0 {
		if n := t.Node(id); n.Deadline > at {
			holds, id = holds+n.count-t.Count(n.Left), n.Left
		} else {
			id = n.Right
		}
	}
	return holds
}

// After yields, in order, the nodes that cut would leave.
func (t *DeadlineTrees) After(root record.NodeID, at command.Time) iter.Seq[*Node] {
	return func(yield func(*Node) bool) { t.visitAfter(root, at, yield) }
}

func (t *DeadlineTrees) visitAfter(id record.NodeID, at command.Time, yield func(*Node) bool) (goOn bool) {
	for ; id != 0; id = t.Node(id).Right {
		if n := t.Node(id); n.Deadline > at && !(t.visitAfter(n.Left, at, yield) && yield(n)) {
			return false
		}
	}
	return true
}

// latest is the last deadline in a tree, or zero.
func (t *DeadlineTrees) latest(id record.NodeID) (last command.Time) {
	for ; id != 0; id = t.Node(id).Right {
		last = t.Node(id).Deadline
	}
	return last
}

// earliest is the first deadline in a tree.
func (t *DeadlineTrees) earliest(id record.NodeID) command.Time {
	first := command.Never
	for ; id != 0; id = t.Node(id).Left {
		first = t.Node(id).Deadline
	}
	return first
}
