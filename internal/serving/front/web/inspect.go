package web

import (
	"encoding/json"
	"net/http"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (a api) inspect(r *http.Request, user *auth.User) (any, error) {
	query := r.URL.Query()
	op := command.Op{Kind: command.KindInspect, Key: []byte(query.Get("key"))}
	for name, field := range map[string]*int64{"limit": &op.Limit, "period_ms": &op.PeriodMs, "burst": &op.Burst} {
		if !query.Has(name) {
			continue
		}
		var err error
		if *field, err = integer(name, query.Get(name)); err != nil {
			return nil, err
		} else if *field < 1 {
			return nil, badRequest("%q must be at least 1", name) // the encoding reads zero as absent
		}
	}
	reply, err := a.run(r, user, op.Append(nil))
	if err != nil {
		return nil, err
	}
	return renderInspection(op.Key, reply), nil
}

// renderInspection keeps the reply's names. It also renders each of the holds.
func renderInspection(key []byte, reply command.Reply) object {
	fields := object{}
	for name, value := range reply.Fields() {
		switch v, _, _ := value.Next(); {
		case name == "kind":
			fields[name] = string(v.Bytes)
		case name == "more_holds":
			fields[name] = v.Int == 1
		case name == "holds":
			holds := []object{}
			for hold := range value.Elements() {
				holds = append(holds, renderInspection(key, hold))
			}
			fields[name] = holds
		case name == "periods":
			if rows := books.Rows(key, value); rows != nil {
				fields[name] = showRows(rows)
			}
		case v.Type == command.TypeBulk:
			fields[name] = json.Number(v.Bytes) // it passes 64 bits
		default:
			fields[name] = v.Int
		}
	}
	return fields
}
