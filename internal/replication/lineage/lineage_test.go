package lineage

import "testing"

func TestOnlyFoundersOfOneStateAndSizeAreKin(t *testing.T) {
	names := []Name{Founded(3, nil), Founded(5, nil), Founded(5, []byte("a backup")), Founded(5, []byte("another"))}
	for i, a := range names {
		for j, b := range names {
			named := Name{b.Founding, 7}
			if a.Foreign(b) != (i != j) || a.Foreign(named) != (i != j) || a.Foreign(Name{}) || !named.Foreign(Name{a.Founding, 9}) {
				t.Errorf("%v and %v are confused", a, b)
			}
		}
	}
}
