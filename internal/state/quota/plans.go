package quota

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A plan is a record among the ids that never ends. A SPEND reads it each time, so a change applies to every key at once.

// markedHeadBytes precede the contents of a plan's record, or of books: a Type and a length.
const markedHeadBytes = 1 + 2

const _ = uint(maxOnceReplyBytes - markedHeadBytes - command.MaxPlanBytes)

// planKey names the record of a plan, in memory of its own.
type planKey struct {
	table.Key
	id []byte
}

func (k *planKey) name(t *table.Table, name []byte) *table.Key {
	k.id = command.AppendPlanID(k.id[:0], name)
	t.Hash(&k.Key, spaceOnce, k.id)
	return &k.Key
}

// contents returns nil unless the record has that in place of a reply.
func (first remembered) contents(of command.Type) []byte {
	if len(first.reply) == 0 || command.Type(first.reply[0]) != of {
		return nil
	}
	r := command.NewReader(first.reply[1:])
	return r.Bytes()
}

// loadPlan reports whether there is such a plan. It then points into the table.
func (ks *keyspace) loadPlan(p *command.Plan, name []byte) (found bool) {
	return p.Decode(decodeRemembered(ks.table.Get(ks.planKey.name(ks.table, name))).contents(command.TypePlan))
}

// planOp runs TH.PLAN.
func (e *evaluator) planOp(op *command.Op) {
	var p command.Plan
	found, key := e.loadPlan(&p, op.Key), &e.planKey.Key
	switch {
	case op.CopiesPlan():
		e.copyPlan(op, key)
	case op.Flags.Any(command.FlagPlan):
		e.storePlan(key, e.nextPlanVersion(key), op.Facts)
		e.out = command.AppendOK(e.out)
	case !op.Flags.Any(command.FlagGet):
		e.deletePlan(key, found)
		e.out = command.AppendInt(e.out, oneIf(found))
	case found:
		describePlan(startMap(&e.out), op.Key, &p)
	default:
		e.out = command.AppendNil(e.out)
	}
}

func describePlan(reply mapReply, name []byte, p *command.Plan) {
	reply.text("name", string(name))
	reply.number("allowance", wide(p.Allowance))
	switch reply.text("every", p.Unit.String()); p.Unit {
	case command.Fixed:
		reply.number("period_ms", wide(p.LengthMs))
	case command.Monthly, command.Weekly:
		reply.number("from", wide(max(p.From, 1)))
		fallthrough
	default:
		reply.text("zone", cmp.Or(string(p.Zone.Name), "UTC"))
	}
	reply.number("overdraft", wide(p.Overdraft))
	reply.text("prefix", string(p.Prefix))
	reply.name("alerts")
	*reply.out = command.AppendArray(*reply.out, len(p.Alerts))
	for _, percent := range p.Alerts {
		*reply.out = command.AppendInt(*reply.out, int64(percent))
	}
}

func planFootprint(set *command.Op) Footprint {
	return named(onceMemoryBytes, onceEntryBytes, len(set.Key)+command.MarkBytes+markedHeadBytes+len(set.Facts))
}

// findPlan is for a Finding. A full store still lets its plans be changed, and a full group takes those that group 0 has admitted.
func (ks *finder) findPlan(set *command.Op) found {
	need := needNew
	if set.CopiesPlan() || ks.loadPlan(new(command.Plan), set.Key) {
		need = needSmallGrowth
	}
	return found{need: ks.orCrowded(need, &ks.planKey.Key, set.Key, rememberedBytes+markedHeadBytes+len(set.Facts))}
}
