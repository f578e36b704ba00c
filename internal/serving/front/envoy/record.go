package envoy

import (
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The store has a rules.Record as a row of numbers, each the count of a sliding window, which keeps it for one period. An
// edge's user may be a mere spender, who can set no key but a limit's. A zero takes no key, and one TH.ALL reads them all.

const (
	numbersOfUse = 5
	algorithms   = 4
)

func numbersOf(u rules.Use) [numbersOfUse]int64 {
	return [...]int64{u.Period.Milliseconds()*algorithms + int64(u.Algorithm), int64(u.Limit), int64(u.Burst), u.SinceMs, u.RenewedMs}
}

func useOf(n [numbersOfUse]int64) rules.Use {
	shape := rules.Shape{Algorithm: rules.Algorithm(n[0] % algorithms), Period: time.Duration(n[0]/algorithms) * time.Millisecond, Limit: uint32(n[1]), Burst: uint32(n[2])}
	return rules.Use{Shape: shape, SinceMs: n[3], RenewedMs: n[4]}
}

func numberOp(name string, place int, n int64, flags command.Flags, lifeMs int64) command.Op {
	key := strconv.AppendInt([]byte(name), int64(place), 10)
	return command.Op{Kind: command.KindSlide, Flags: flags, Key: key, N: n, Limit: command.NumberLimit, PeriodMs: lifeMs}
}

// lookAtRecord names the longest period, and so sees numbers of any life.
func lookAtRecord(name string) command.Command {
	const numbers = numbersOfUse * len(rules.Record{})
	all := command.AppendGroup(nil, command.KindAll, numbers)
	for place := range numbers {
		all = numberOp(name, place, 0, 0, command.MaxPeriodMs).Append(all)
	}
	return all
}

// readRecord takes the reply to lookAtRecord.
func readRecord(reply command.Reply) (r rules.Record, err error) {
	_, parts, err := ask.ReadAll(reply, numbersOfUse*len(r))
	var numbers [numbersOfUse]int64
	for place, part := range parts {
		verdict, err := ask.ReadVerdict(part)
		if err != nil {
			return rules.Record{}, err
		}
		numbers[place%numbersOfUse] = command.NumberLimit - verdict.Left
		r[place/numbersOfUse] = useOf(numbers)
	}
	return r, err
}

// writeRecord returns nil if nothing is to change. It leaves the other uses alone, and empties
// each window before it fills it. So it may be repeated, and undoes no later edit if it comes late.
func writeRecord(name string, stored, due rules.Record, life time.Duration) command.Command {
	var ops []command.Op
	for i := range due {
		if due[i] == stored[i] {
			continue
		}
		for j, n := range numbersOf(due[i]) {
			ops = append(ops, numberOp(name, i*numbersOfUse+j, command.NumberLimit, command.FlagRefund, life.Milliseconds()))
			if n > 0 {
				ops = append(ops, numberOp(name, i*numbersOfUse+j, n, command.FlagForce, life.Milliseconds()))
			}
		}
	}
	if ops == nil {
		return nil
	}
	return allOf(ops...)
}
