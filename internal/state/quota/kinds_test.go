package quota

import (
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// These tests name the places that a new kind of op is likely to miss.

// clientOps returns a valid op of each kind that a client may send.
func clientOps(t *testing.T) (ops []command.Op) {
	for kind := command.KindAdd; kind.IsOp(); kind++ {
		if kind >= command.KindDeclare && kind <= command.KindPut || kind == command.KindExpectVersion {
			continue // only a part of a call or a commit
		}
		if kind == command.KindAccount {
			continue // it works on no key
		}
		op := command.Op{Kind: kind, Key: []byte("k"), Hold: []byte("h"), N: 1, Limit: 1, PeriodMs: 1, TTLMs: 1}
		if err := op.Append(nil).Validate(); err != nil {
			t.Fatalf("%v needs other arguments here: %v", kind, err)
		}
		ops = append(ops, op)
	}
	return ops
}

func TestEveryOpAnswers(t *testing.T) {
	for _, op := range clientOps(t) {
		if reply := apply(NewMachine(worldConfig), op.Append(nil), epoch); len(reply) == 0 || !reply.Valid() {
			t.Errorf("%v gave %x, which is not one reply: see Machine.execute", op.Kind, []byte(reply))
		}
	}
}

func TestEveryOpSaysWhatItWorksOn(t *testing.T) {
	takeAnyValue := []command.Kind{
		command.KindSet, command.KindSetNX, command.KindDel, command.KindExists, command.KindType,
		command.KindTTL, command.KindPTTL, command.KindForget, command.KindInspect, command.KindWatch, command.KindPlan,
	}
	for _, op := range clientOps(t) {
		if (record.Needs[op.Kind] == record.KindNothing) != slices.Contains(takeAnyValue, op.Kind) {
			t.Errorf("%v must be either in needs, or in this test's list", op.Kind)
		}
	}
}

func TestTheWorldDrawsEveryOp(t *testing.T) {
	drawn := map[command.Kind]bool{command.KindInspect: true} // not drawn, and tested in inspect_test.go
	for seed := range worldSeeds(5000) {
		for op := range newWorld(seed).command().Ops() {
			drawn[op.Kind] = true
		}
	}
	for _, op := range clientOps(t) {
		if !drawn[op.Kind] {
			t.Errorf("no random test tries %v: see world.unnumbered", op.Kind)
		}
	}
}
