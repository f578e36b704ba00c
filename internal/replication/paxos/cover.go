package paxos

import (
	"maps"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Identity is what the first Join of a cluster decides for good.
type Identity struct {
	// Cluster tells this cluster from every other. It is zero until then.
	Cluster uint64
	// Secrets are what every replica hashes with. A restored cluster has some or all of them from its backup.
	Secrets keyed.Secrets
	// Ownership says which part of a larger store the cluster is, and means nothing here. It comes from
	// the state that the cluster was founded with, or from an amendment. It is empty until then, and before format 8.
	Ownership string
}

// Cover says which commands a snapshot holds: a frontier, and a few single
// commands beyond it. At one base it says the same on every replica. The zero
// Cover is the empty history.
type Cover struct {
	Base     uint64
	Identity Identity
	// Format is the one in force. It is zero until a first Join has set it.
	Format format.Number
	// Roster is zero in the first epoch.
	Roster   roster.Roster
	origin   ballot
	joined   rejoin.Incarnations
	joinedAt places
	parts    []part
	terms    terms
	// sinceBarrier counts the extensions after the last barrier, and closedBefore is the highest of theirs.
	sinceBarrier uint64
	closedBefore int64
	// chosenIn is any one of the ballots that chose the last extension, or zero if none is known.
	chosenIn ballot
}

// Cover describes the base. The state machine matches it only while
// AtBase: at other times it has also applied fast commands.
func (n *Node) Cover() Cover {
	b := n.base
	c := Cover{Base: b.length, Identity: b.identity, Format: b.format, origin: b.origin, joined: b.joined, joinedAt: b.joinedAt, sinceBarrier: b.length - b.eraStart, chosenIn: b.chosenIn}
	c.terms = b.terms
	c.Roster = b.roster
	c.closedBefore = b.closedBefore
	for _, l := range n.lanes.all {
		p := part{lane: l.id, through: l.settled}
		for _, s := range l.slots {
			if !s.settled.empty() {
				p.picks = append(p.picks, pick{s.batch.Position, s.settled})
			}
		}
		for _, position := range slices.Sorted(maps.Keys(l.covered)) {
			p.picks = append(p.picks, pick{position, l.covered[position]})
		}
		if len(p.picks) > 0 {
			n.cfg.Trace.Print("covered single commands beyond the frontier")
		}
		if p.last() > 0 {
			c.parts = append(c.parts, p)
		}
	}
	return c
}

// AtBase reports that nothing beyond the base has been applied. That is so at
// every barrier and after every replay, and otherwise only by chance.
func (n *Node) AtBase() bool {
	for s := range n.lanes.slots {
		if s.applied != s.settled {
			return false
		}
	}
	return true
}

func (c Cover) base() *base {
	return &base{length: c.Base, origin: c.origin, chosenIn: c.chosenIn, eraStart: c.Base - c.sinceBarrier, identity: c.Identity, format: c.Format, joined: c.joined, joinedAt: c.joinedAt, terms: c.terms, closedBefore: c.closedBefore, roster: c.Roster}
}

// Refounded returns the cover from which a new cluster starts with the same
// state: it has no lanes yet, and will choose a new name.
func (c Cover) Refounded() Cover {
	return Cover{Base: c.Base, Identity: Identity{Secrets: c.Identity.Secrets, Ownership: c.Identity.Ownership}, Format: c.Format}
}

// Rekeyed is for the cover of a backup of format 5 or less, whose seed clients may have learned.
// Every machine that restores it must put its entries in the same chunks, so that key comes from
// all that the backup holds: its cover, and a hash of the rest. The first Join will draw the other.
func (c Cover) Rekeyed(rest []byte) Cover {
	common := c
	common.chosenIn = ballot{} // this alone may differ between two replicas' backups of one checkpoint
	c.Identity.Secrets.Entries = keyed.Key{}.Derive(string(append(common.Encode(), rest...)))
	return c
}

func (c Cover) mayCloseStamps() bool { return c.Format >= format.Eight && c.sinceBarrier > 0 }

// partsBesideJoined names each lane by how it differs from its replica's joined one. It is its own inverse.
func (c Cover) partsBesideJoined() []part {
	parts := slices.Clone(c.parts)
	for i, p := range parts {
		parts[i].lane.Incarnation ^= c.joined[p.lane.Replica]
	}
	return parts
}

// Encode returns the form that ParseCover reads.
func (c Cover) Encode() []byte {
	var w wire.Writer
	w.Uint(c.Base)
	w.Fixed(c.Identity.Cluster)
	w.Fixed(c.Identity.Secrets.FormerSeed)
	c.origin.write(&w)
	joined, parts := c.joined, c.parts
	if c.Roster.Epoch != 0 { // its incarnations are long, so they go to the end
		joined, parts = rejoin.Incarnations{}, c.partsBesideJoined()
	}
	joined.Write(&w)
	writeParts(&w, parts)
	w.Uint(c.sinceBarrier)
	c.chosenIn.write(&w)
	c.Format.Write(&w)
	if c.mayCloseStamps() {
		w.Fixed(uint64(c.closedBefore))
	}
	// These seldom change and so come last, because a catalog keeps what its covers end with only once.
	c.joinedAt.write(&w)
	c.Identity.Secrets.Entries.Write(&w)
	c.Identity.Secrets.Commands.Write(&w)
	switch {
	case c.Identity.Ownership != "" || c.Roster.Epoch != 0:
		c.terms.writeNewestFirst(&w)
		w.Bytes([]byte(c.Identity.Ownership))
	case len(c.terms) == 0:
	case c.Format >= format.Eight:
		c.terms.writeNewestFirst(&w)
	default:
		c.terms.write(&w)
	}
	if c.Roster.Epoch != 0 {
		c.joined.Write(&w)
		c.Roster.Write(&w)
	}
	return w
}

// ParseCover reads what Encode wrote. Older backups lack some of the last fields.
// A later format may only add fields, so Format is right even if there is an error for those.
func ParseCover(b []byte) (Cover, error) {
	r := wire.NewReader(b)
	c := Cover{Base: r.Uint(), Identity: Identity{Cluster: r.Fixed(), Secrets: keyed.Secrets{FormerSeed: r.Fixed()}}, origin: readBallot(r)}
	c.joined, c.parts = rejoin.ReadIncarnations(r), readParts(r)
	if len(r.Rest()) > 0 {
		c.sinceBarrier = r.Uint()
		r.Require(c.sinceBarrier <= c.Base)
	}
	if len(r.Rest()) > 0 {
		c.chosenIn = readBallot(r)
	}
	if len(r.Rest()) > 0 {
		c.Format = format.Read(r)
	}
	if c.mayCloseStamps() {
		c.closedBefore = int64(r.Fixed())
	}
	if len(r.Rest()) > 0 {
		c.joinedAt = readPlaces(r)
		c.Identity.Secrets.Entries, c.Identity.Secrets.Commands = keyed.Read(r), keyed.Read(r)
	}
	switch {
	case len(r.Rest()) == 0:
	case c.Format >= format.Eight:
		c.terms = readTermsNewestFirst(r)
	default:
		c.terms = readTerms(r)
	}
	if c.Format >= format.Eight && len(r.Rest()) > 0 {
		c.Identity.Ownership = string(r.Bytes())
		if len(r.Rest()) > 0 {
			c.joined, c.Roster = rejoin.ReadIncarnations(r), roster.Read(r)
			c.parts = c.partsBesideJoined()
		}
		r.Require(c.Identity.Ownership != "" || c.Roster.Epoch != 0)
	}
	return c, r.End()
}
