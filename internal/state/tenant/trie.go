package tenant

import "unsafe"

// trie finds which of some prefixes a name starts with. None of them starts another.
//
// It is a Patricia trie: it looks only at the bytes in which the prefixes differ, which
// leads to the one that the name could start with, and then compares that as a whole.
// A hundred prefixes such as "customer-42:" take two steps.
type trie struct {
	root   link
	forks  []fork
	leaves []leaf
}

// link is a fork's index plus one, the complement of a leaf's index, or zero for nothing.
type link int32

// fork chooses by the byte at one position.
type fork struct {
	position int
	next     [256]link
}

type leaf struct {
	prefix string
	tenant int
}

// newTrie takes at least one leaf, and takes them in order.
func newTrie(leaves []leaf) trie {
	t := trie{leaves: leaves}
	t.root = t.build(0, len(leaves))
	return t
}

// build returns the link to the leaves from from up to until.
func (t *trie) build(from, until int) link {
	if until-from == 1 {
		return ^link(from)
	}
	var f fork
	for t.leaves[from].prefix[f.position] == t.leaves[until-1].prefix[f.position] {
		f.position++
	}
	for from < until {
		b, end := t.leaves[from].prefix[f.position], from
		for end < until && t.leaves[end].prefix[f.position] == b {
			end++
		}
		f.next[b], from = t.build(from, end), end
	}
	t.forks = append(t.forks, f)
	return link(len(t.forks))
}

func (t *trie) bytes() int {
	bytes := cap(t.forks)*int(unsafe.Sizeof(fork{})) + cap(t.leaves)*int(unsafe.Sizeof(leaf{}))
	for _, l := range t.leaves {
		bytes += len(l.prefix)
	}
	return bytes
}

func (t *trie) find(name []byte) int {
	at := t.root
	for at > 0 {
		f := &t.forks[at-1]
		if f.position >= len(name) {
			return None
		}
		at = f.next[name[f.position]]
	}
	if at == 0 {
		return None
	}
	if l := &t.leaves[^at]; len(name) >= len(l.prefix) && string(name[:len(l.prefix)]) == l.prefix {
		return l.tenant
	}
	return None
}
