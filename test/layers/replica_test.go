package layers

import (
	"path"
	"slices"
	"testing"
)

const replica = "internal/replication/replica"

func TestThePartsOfTheReplicaKeepTheOrderOfItsDoc(t *testing.T) {
	g, order := read(t), packagesInDoc(t, replica)
	for _, e := range g {
		switch from := slices.Index(order, path.Base(e.from)); {
		case !within(e.from, replica):
		case from < 0:
			t.Fatalf("doc.go does not list %s", e.from)
		case within(e.to, replica) && slices.Index(order, path.Base(e.to)) > from:
			t.Errorf("%s imports %s", e.file, e.to)
		}
	}
}

func TestOnlyTheDriverHasTheReplicasSockets(t *testing.T) {
	for _, e := range read(t) {
		if within(e.from, replica) && e.from != replica+"/driver" && within(e.to, "internal/replication/peer", "internal/process/poll") {
			t.Errorf("%s imports %s", e.file, e.to)
		}
	}
}
