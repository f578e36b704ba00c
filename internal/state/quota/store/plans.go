package store

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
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

// LoadPlan reports whether there is such a plan. It then points into the table.
func (s *Store) LoadPlan(p *command.Plan, name []byte) (found bool) {
	return p.Decode(record.DecodeRemembered(s.Table.Get(s.PlanKey.name(s.Table, name))).Contents(command.TypePlan))
}

// LoadTerms reads a source's plan, with the calendar that it is to follow.
func (s *Store) LoadTerms(p *command.Plan, op *command.Op) error {
	name, calendar := op.PlanNames()
	if err := s.loadPlanFor(p, name, op.Key); err != nil || calendar == nil {
		return err
	}
	var other command.Plan
	if err := s.loadPlanFor(&other, calendar, op.Key); err != nil {
		return err
	}
	if other.Unit != p.Unit || other.LengthMs != p.LengthMs {
		return fmt.Errorf("the calendar '%s' has other periods", calendar)
	}
	p.Calendar = other.Calendar
	return nil
}

func (s *Store) loadPlanFor(p *command.Plan, name, key []byte) error {
	if !s.LoadPlan(p, name) {
		return fmt.Errorf("no plan is named '%s'; see TH.PLAN", name)
	}
	if _, inDatabase := command.SplitKey(key); !bytes.HasPrefix(inDatabase, p.Prefix) {
		return fmt.Errorf("plan '%s' is for keys with another prefix", name)
	}
	return nil
}
