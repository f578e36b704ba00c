package slot

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestGroupsMayShowAUserDifferentPartsOfOneListOfPrefixes(t *testing.T) {
	claim := func(group int, all, shown string) Claim {
		o, _ := NewOwnership(Store{Name: "eu", Prefixes: strings.Fields(all)}, Part(group, 2))
		return Claim{Heard: true, Ownership: o.Screened(strings.Fields(shown))}
	}
	for want, claims := range map[string][]Claim{
		"a: b: \xffa:\xff \xffb:\xff \xff\xff": {claim(0, "a: b: c:", "a:"), claim(1, "a: b: c:", "b:")},
		"a: b:":                                {claim(0, "a: b:", "a:"), claim(1, "a: b:", "a: b:")},
	} {
		if m, err := NewMap(claims); err != nil || strings.Join(m.Prefixes, " ") != want {
			t.Errorf("the map lacks just %q: %v", want, err)
		}
	}
	for _, claims := range [][]Claim{
		{claim(0, "a:", "a:"), claim(1, "a: b: c:", "b:")},
		{claim(0, "a: c:", "a:"), claim(1, "a:b c:", "a:b")},
	} {
		if _, err := NewMap(claims); err == nil {
			t.Errorf("%q and %q pass for one list", claims[0].Ownership.Prefixes, claims[1].Ownership.Prefixes)
		}
	}
}

func TestAUserWithManyPrefixesIsShownNoOthers(t *testing.T) {
	o, _ := NewOwnership(Store{Name: "eu", Prefixes: []string{"own7:", "secret:"}}, Part(0, 1))
	var own []string
	for i := range 1000 {
		own = append(own, fmt.Sprintf("own%d:", i))
	}
	shown := o.Screened(own)
	got, err := ParseOwnership(shown.Encode())
	if err != nil || slices.Contains(got.Prefixes, "secret:") || !got.KeepsTogether([]byte("own7:")) || !got.Knows("own999:") {
		t.Errorf("the user is shown %.100q: %v", shown.Encode(), err)
	}
}
