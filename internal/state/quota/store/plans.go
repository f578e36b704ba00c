package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// planKey names the record of a plan, in memory of its own.
type planKey struct {
	table.Key
	id []byte
}

func (k *planKey) name(t *table.Table, name []byte) *table.Key {
	k.id = command.AppendPlanID(k.id[:0], name)
	t.Hash(&k.Key, record.SpaceOnce, k.id)
	return &k.Key
}

// EncodedPlan is empty if there is no such plan. It points into the table.
func (ids *IDs) EncodedPlan(name []byte) []byte {
	return record.DecodeRemembered(ids.store.Table.Get(ids.PlanKey.name(ids.store.Table, name))).Contents(command.TypePlan)
}

// LoadPlan reports whether there is such a plan. It then points into the table.
func (ids *IDs) LoadPlan(p *command.Plan, name []byte) (found bool) {
	return p.Decode(ids.EncodedPlan(name))
}

// Lead is what a group that has been rewound adds to the time, for the version of a plan. Only format 11 has one.
func (ids *IDs) Lead() uint64 {
	var key planKey
	return record.DecodeRemembered(ids.store.Table.Get(key.name(ids.store.Table, []byte(entry.LeadName)))).Fingerprint
}
