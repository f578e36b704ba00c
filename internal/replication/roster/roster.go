// Package roster says who a cluster's voters are, and which links a process keeps for that.
//
// The voters are fixed for an epoch. Those of the first are given by each one's flags. A later epoch begins at a
// barrier that carries its [Roster], and is called a Stop, since the old voters choose nothing more that counts.
// docs/internals/members.md has the whole of a change.
package roster

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// Nobody stands where a voter's id is expected and there is none.
const Nobody = -1

// MaxEpoch is the last, since each takes a stretch of the incarnations' counts.
const MaxEpoch = 60_000

// maxAddressBytes is the longest host name, and a port.
const maxAddressBytes = 253 + len(":65535")

// Contact is where a process listens.
type Contact struct {
	// Address is its peer port, by which it is known. Clients and HTTP are its other two.
	Address string `json:"peer"`
	Clients string `json:"listen,omitempty"`
	HTTP    string `json:"http,omitempty"`
}

// Member is a voter, as it was when its epoch began.
type Member struct {
	Contact
	// Disk was drawn when its folder was formatted, and Process when that was last opened. Only that process may
	// vote without a Join, and only that disk is trusted before one. A voter that was away has no Process, and
	// only as much of its Disk as its last incarnation had.
	Disk, Process uint64
	// Was is its id in the epoch before, or Nobody.
	Was int
}

// Has reports whether a folder is the member's.
func (m Member) Has(disk uint64) bool {
	return m.Disk == disk || m.Process == 0 && m.Disk != 0 && rejoin.Named(0, m.Disk).OnDisk(disk)
}

// Roster is the voters of an epoch, by id. It is shared, and so never changed in place.
type Roster struct {
	Epoch uint64
	// Since is the base that ended in its Stop. It is zero until that is chosen.
	Since uint64
	// Leader coordinates the epoch's first ballot.
	Leader  int
	Members []Member
}

// Of returns a roster that has only addresses.
func Of(epoch uint64, addresses []string) Roster {
	r := Roster{Epoch: epoch}
	for _, address := range addresses {
		r.Members = append(r.Members, Member{Contact: Contact{Address: address}, Was: Nobody})
	}
	return r
}

// Find returns the id of the voter at an address, or Nobody.
func (r Roster) Find(address string) int {
	return slices.IndexFunc(r.Members, func(m Member) bool { return m.Address == address })
}

// Addresses lists the peer ports.
func (r Roster) Addresses() (addresses []string) {
	for _, m := range r.Members {
		addresses = append(addresses, m.Address)
	}
	return addresses
}

// OtherPorts lists those, as far as they are known.
func (r Roster) OtherPorts() (clients, http []string) {
	for _, m := range r.Members {
		if m.Clients != "" {
			clients, http = append(clients, m.Clients), append(http, m.HTTP)
		}
	}
	return clients, http
}

// Key tells a roster from others that were planned for its epoch, and stays the same once it is chosen. The first epoch's is zero.
func (r Roster) Key() uint64 {
	if r.Epoch == 0 {
		return 0
	}
	r.Since = 0
	h := fnv.New64a()
	h.Write(r.Encode())
	return h.Sum64() | 1
}

// CheckSize says why a cluster cannot have so many voters.
func CheckSize(voters int) error {
	if voters < 1 || voters > rejoin.MaxReplicas || voters%2 == 0 {
		return fmt.Errorf("a cluster has 1, 3, 5 or 7 replicas, not %d", voters)
	}
	return nil
}

// CheckAddresses says what is wrong with a list of peer ports.
func CheckAddresses(addresses []string) error {
	for i, address := range addresses {
		if !IsWord(address) || !strings.Contains(address, ":") {
			return fmt.Errorf("%q is not a host:port", address)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("%s is listed twice", address)
		}
	}
	return nil
}

// IsWord reports whether a text may be an address. That makes it safe in a log, a terminal and a metric's label.
func IsWord(text string) bool {
	return len(text) <= maxAddressBytes && !strings.ContainsFunc(text, func(c rune) bool { return c <= ' ' || c > '~' })
}

// ReadWord reads a text of which IsWord must hold.
func ReadWord(r *wire.Reader) string {
	word := string(r.Bytes())
	r.Require(IsWord(word))
	return word
}

// Write encodes the member.
func (m Member) Write(w *wire.Writer) {
	for _, address := range []string{m.Address, m.Clients, m.HTTP} {
		w.Bytes([]byte(address))
	}
	w.Fixed(m.Disk)
	w.Fixed(m.Process)
	w.Int(m.Was - Nobody)
}

// ReadMember reads what Write wrote.
func ReadMember(r *wire.Reader) Member {
	return Member{Contact{ReadWord(r), ReadWord(r), ReadWord(r)}, r.Fixed(), r.Fixed(), r.Below(rejoin.MaxReplicas-Nobody) + Nobody}
}

// Write encodes the roster.
func (r Roster) Write(w *wire.Writer) {
	w.Uint(r.Epoch)
	w.Uint(r.Since)
	w.Int(r.Leader)
	w.Int(len(r.Members))
	for _, m := range r.Members {
		m.Write(w)
	}
}

// Read reads what Write wrote. Only the first epoch's voters may be unknown.
func Read(r *wire.Reader) Roster {
	read := Roster{Epoch: uint64(r.Below(MaxEpoch + 1)), Since: r.Uint(), Leader: r.Below(rejoin.MaxReplicas)}
	for range r.Below(rejoin.MaxReplicas + 1) {
		read.Members = append(read.Members, ReadMember(r))
	}
	r.Require(read.Epoch == 0 || CheckSize(len(read.Members)) == nil && read.Leader < len(read.Members))
	return read
}

// Encode returns the form that Parse reads.
func (r Roster) Encode() []byte {
	var w wire.Writer
	r.Write(&w)
	return w
}

// Parse reads what Encode wrote.
func Parse(encoded []byte) (Roster, error) {
	r := wire.NewReader(encoded)
	return Read(r), r.End()
}

// IsOf reports whether its voters are at just those addresses, in any order.
func (r Roster) IsOf(addresses []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(addresses)), slices.Sorted(slices.Values(r.Addresses())))
}

// Arrange gives the next voters their ids. One that stays keeps its own if there still is that id, and so
// nobody takes over the claims of a lane that goes on. The leader is the proposer, or else one that will be as early to pass the Stop.
func Arrange(epoch uint64, members []Member, proposer int) Roster {
	r := Roster{Epoch: epoch, Members: make([]Member, len(members))}
	keepsID := func(m Member) bool { return m.Was != Nobody && m.Was < len(members) }
	for _, m := range members {
		if keepsID(m) {
			r.Members[m.Was] = m
		}
	}
	for _, m := range members {
		if !keepsID(m) {
			r.Members[r.Find("")] = m
		}
	}
	r.Leader = Nobody
	for id, m := range r.Members {
		if m.Process != 0 && (r.Leader == Nobody || m.Was == proposer || m.Was != Nobody && r.Members[r.Leader].Was == Nobody) {
			r.Leader = id
		}
	}
	return r
}
