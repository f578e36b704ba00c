package command

import (
	"bytes"
	"encoding/binary"
)

// PlanCopy is one group's state of a plan: a version, and then the encoded Plan, unless that has been deleted or was never set.
// Routers read and write these to keep the groups of a store alike. They need format 9.
type PlanCopy []byte

const (
	planVersionBytes = 8
	// flagCopy makes a KindPlan read or write a PlanCopy.
	flagCopy = FlagGT
)

// NewPlanCopy takes no plan for a deletion.
func NewPlanCopy(version uint64, plan []byte) PlanCopy {
	return append(binary.BigEndian.AppendUint64(nil, version), plan...)
}

// Version is zero if the plan has not been changed in format 9.
func (c PlanCopy) Version() uint64 { return binary.BigEndian.Uint64(c) }

// Plan is empty if there is none.
func (c PlanCopy) Plan() []byte { return c[planVersionBytes:] }

// Compare goes by the versions, and tells two changes apart that have got the same one in different groups.
func (c PlanCopy) Compare(other PlanCopy) int { return bytes.Compare(c, other) }

func (c PlanCopy) validate() error {
	switch {
	case len(c) < planVersionBytes:
		return errMalformed
	case len(c.Plan()) == 0, isTier(c.Plan()):
		return nil
	}
	return ValidatePlan(c.Plan())
}

// GetPlanCopy is answered by one, as a bulk.
func GetPlanCopy(name []byte) Op { return Op{Kind: KindPlan, Key: name, Flags: FlagGet | flagCopy} }

// PutPlanCopy replaces a lower one, and is answered OK in any case. So it may come late, or twice.
func PutPlanCopy(name []byte, c PlanCopy) Op {
	return Op{Kind: KindPlan, Key: name, Flags: FlagPlan | flagCopy, Facts: c}
}

// PlanCopy returns nil unless the reply has one.
func (r Reply) PlanCopy() PlanCopy {
	if v, _, _ := r.Next(); v.Type == TypeBulk && PlanCopy(v.Bytes).validate() == nil {
		return v.Bytes
	}
	return nil
}

// CopiesPlan reports GetPlanCopy or PutPlanCopy.
func (op *Op) CopiesPlan() bool { return op.Kind == KindPlan && op.Flags.Any(flagCopy) }

// ChangesPlan reports TH.PLAN SET or TH.PLAN DEL.
func (op *Op) ChangesPlan() bool { return op.Kind == KindPlan && !op.Flags.Any(FlagGet|flagCopy) }

// CopiesPlan is Op's.
func (c Command) CopiesPlan() bool {
	if body := c.Body(); body.Kind() != KindPlan {
		return false
	}
	op, _ := c.Op()
	return op.CopiesPlan()
}
