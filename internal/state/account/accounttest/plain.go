package accounttest

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Plain returns a valid reply as nil, an int64, a string, an []any or a map[string]any. An error is what its prefix is made into.
func Plain(r command.Reply, ofError func(code string) any) any {
	v, _, ok := r.Next()
	switch {
	case !ok:
		panic("accounttest: a malformed reply: " + r.String())
	case v.Type == command.TypeNil:
		return nil
	case v.Type == command.TypeInt:
		return v.Int
	case v.Type == command.TypeError:
		return ofError(v.Code.String())
	case !v.Type.HasElements():
		return string(v.Bytes)
	}
	list := []any{}
	for element := range r.Elements() {
		list = append(list, Plain(element, ofError))
	}
	if v.Type != command.TypeMap {
		return list
	}
	fields := map[string]any{}
	for pair := range slices.Chunk(list, 2) {
		fields[pair[0].(string)] = pair[1]
	}
	return fields
}
