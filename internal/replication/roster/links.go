package roster

import "github.com/tallyhouse/tallyhouse/internal/replication/rejoin"

// A process calls the others by the numbers of its links to them:
//
//	from 0              its fellow voters, by id
//	from FirstPlanned   those who will be if a planned change is chosen, by their ids then
//	from FirstSource    those whose history it reads as a follower
//	from FirstSeat      its own followers, who come and go
const (
	FirstPlanned = rejoin.MaxReplicas
	FirstSource  = FirstPlanned + rejoin.MaxReplicas
	// MaxSources has room for the voters of two epochs, and those that the flags name.
	MaxSources = 3 * rejoin.MaxReplicas
	FirstSeat  = FirstSource + MaxSources
)

// Link says whom a process calls, and as what. The zero Link calls nobody.
type Link struct {
	Address string
	// Circle is the Key of the roster that both ends are in. It has Size voters, of whom the caller is From, and the other To.
	// All are zero for a follower's link. A voter lists itself too.
	Circle         uint64
	Size, From, To int
}

// Follows reports whether the caller is a follower on this link.
func (l Link) Follows() bool { return l.Size == 0 }

// Links is all that a process keeps, by number. One that only changes its number stays connected.
type Links [FirstSeat]Link

// Circle sets the links of one of a roster's voters, from the given number on. It does nothing for Nobody.
func (l *Links) Circle(first int, r Roster, id int) {
	if id == Nobody {
		return
	}
	key := r.Key()
	for to, m := range r.Members {
		l[first+to] = Link{m.Address, key, len(r.Members), id, to}
	}
}
