// Package lineage names a cluster, so that its replicas know their own.
//
// An address says where a replica is, and not whose it is. Machines that were given up boot
// again, a backup is restored on one machine of five, and lists of peers have typing errors.
// So every folder, every connection and every frame carries a [Name], and replicas whose names
// differ have nothing to do with each other.
package lineage

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Name has two parts, which become known one after the other. The zero Name is that of an empty folder.
type Name struct {
	// Founding stands for what the founders' folders began with. Founders that
	// were given different states cannot have one history.
	Founding uint64
	// Cluster is drawn by the first Join, and is zero until that is known. It
	// tells apart two clusters that were founded from the same state.
	Cluster uint64
}

// Founded returns the name of the folders that found a cluster of some size. origin describes
// the state that they were given, and is empty for a cluster that begins with no keys.
// Addresses are no part of it, since replicas may know each other by different ones.
func Founded(replicas int, origin []byte) Name {
	sum := sha256.Sum256(append([]byte{byte(replicas)}, origin...))
	return Name{Founding: binary.LittleEndian.Uint64(sum[:]) | 1}
}

// Complete reports whether both parts are known.
func (n Name) Complete() bool { return n.Cluster != 0 }

// Foreign reports whether two names are known to be of different clusters.
func (n Name) Foreign(other Name) bool {
	differ := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return differ(n.Founding, other.Founding) || differ(n.Cluster, other.Cluster)
}

// Denotes reports whether a name, which may lack its Founding, is that of some cluster.
func (n Name) Denotes(cluster Name) bool {
	return n.Complete() && n.Cluster == cluster.Cluster && !n.Foreign(cluster)
}

func (n Name) String() string {
	if !n.Complete() {
		return fmt.Sprintf("not yet founded (from %016x)", n.Founding)
	}
	return fmt.Sprintf("%016x", n.Cluster)
}

// Write encodes it.
func (n Name) Write(w *wire.Writer) {
	w.Fixed(n.Founding)
	w.Fixed(n.Cluster)
}

// Read reads what Write wrote.
func Read(r *wire.Reader) Name { return Name{r.Fixed(), r.Fixed()} }

// OfChild returns the name of a group that is split from this cluster. born tells it from the others that are.
func (n Name) OfChild(born uint64) Name {
	return Name{n.Founding, slot.ChildName(n.Cluster, born)}
}
