package command

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func TestCommonFormsAgreeWithTheValidator(t *testing.T) {
	edges := []byte{0, 1, 2, 3, 0x7e, 0x7f, 0x80, 0x81, 0xff}
	tails := [][]byte{nil}
	for _, a := range edges {
		tails = append(tails, []byte{a})
		for _, b := range edges {
			tails = append(tails, []byte{a, b}, []byte{a, b, 1})
		}
	}
	accepted := map[Kind]int{}
	for first := range 256 {
		for _, length := range edges {
			for _, tail := range tails {
				c := slices.Concat([]byte{byte(first), length}, bytes.Repeat([]byte{1}, int(length)), tail)
				kind, key, n := Common(c)
				if kind == 0 {
					continue
				}
				accepted[kind]++
				var v validator
				err := v.validate(c)
				if err != nil || v.mode != shapes[kind].mode || !reflect.DeepEqual(v.last.Op, Op{Kind: kind, Key: key, N: n}) {
					t.Fatalf("%x was taken for %v of %d, but is %+v (%v)", c, kind, n, v.last, err)
				}
			}
		}
	}
	if len(accepted) != 3 {
		t.Errorf("accepted %v, want adds, debits and reads", accepted)
	}
}
