package envoy

import (
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// record is a rules.Record as the store has it: a row of numbers, each the count of a window of a hundred years. An edge's
// user may be a mere spender, who can set no key but a window. A zero takes no key, and one TH.ALL reads or writes them all.
//
// Each shape is four numbers: its period and algorithm, its limit, its burst, and when it was edited. The present one is first.
type record [numbersOfShape * (1 + rules.MaxEdits)]int64

const (
	numbersOfShape = 4
	algorithms     = 4
)

func encodeRecord(from rules.Record) (r record) {
	for i, edit := range append([]rules.Edit{{Before: from.Shape, At: time.UnixMilli(0)}}, from.Edits...) {
		shape := edit.Before
		kind := shape.Period.Milliseconds()*algorithms + int64(shape.Algorithm)
		copy(r[i*numbersOfShape:], []int64{kind, int64(shape.Limit), int64(shape.Burst), edit.At.UnixMilli()})
	}
	return r
}

func (r record) decode() rules.Record {
	var edits []rules.Edit
	for n := r[:]; len(n) > 0; n = n[numbersOfShape:] {
		period := time.Duration(n[0]/algorithms) * time.Millisecond
		shape := rules.Shape{Algorithm: rules.Algorithm(n[0] % algorithms), Period: period, Limit: uint32(n[1]), Burst: uint32(n[2])}
		edits = append(edits, rules.Edit{Before: shape, At: time.UnixMilli(n[3])})
	}
	return rules.Record{Shape: edits[0].Before, Edits: edits[1:]}
}

func numberOp(name string, place int, n int64, flags command.Flags) command.Op {
	key := strconv.AppendInt([]byte(name), int64(place), 10)
	return command.Op{Kind: command.KindWindow, Flags: flags, Key: key, N: n, Limit: command.NumberLimit, PeriodMs: command.MaxPeriodMs}
}

func lookAtRecord(name string) command.Command {
	all := command.AppendGroup(nil, command.KindAll, len(record{}))
	for place := range len(record{}) {
		all = numberOp(name, place, 0, 0).Append(all)
	}
	return all
}

// readRecord takes the reply to lookAtRecord.
func readRecord(reply command.Reply) (r record, err error) {
	_, parts, err := ask.ReadAll(reply, len(r))
	for place, part := range parts {
		verdict, err := ask.ReadVerdict(part)
		if err != nil {
			return record{}, err
		}
		r[place] = command.NumberLimit - verdict.Left
	}
	return r, err
}

// write empties each window before it fills it, so it may be repeated, and the last of several writers wins.
func (r record) write(name string) command.Command {
	var ops []command.Op
	for place, n := range r {
		ops = append(ops, numberOp(name, place, command.NumberLimit, command.FlagRefund))
		if n > 0 {
			ops = append(ops, numberOp(name, place, n, command.FlagForce))
		}
	}
	all := command.AppendGroup(nil, command.KindAll, len(ops))
	for _, op := range ops {
		all = op.Append(all)
	}
	return all
}
