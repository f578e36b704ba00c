//go:build !race

package agreement

import (
	"fmt"
	"slices"
	"time"
	_ "time/tzdata" // the same histories on every machine

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

const hourMs, dayMs = 3_600_000, 24 * 3_600_000

// newBroadWorld is for comparing engines, where what a command means matters more than its order. It also
// has calendars, times of days, crowds of names and rare commands. It stays within the formats up to newest.
func newBroadWorld(seed uint64, newest format.Number, t *tools) *world {
	w := newWorld(seed, t)
	w.original.Close()
	w.broad, w.newest, w.inForce.format = true, newest, among(w, format.Nine, newest, newest)
	w.config.Chunks, w.config.OffHeap = among(w, 1, 2, 16), w.IntN(8) == 0
	if w.IntN(4) == 0 {
		w.unitMs = among[int64](w, 60_000, hourMs, 7*hourMs, 3*dayMs)
		w.config.SessionHorizon = time.Duration(60*w.unitMs) * time.Millisecond
	}
	if w.IntN(3) == 0 { // one meaning at a time, so that it gets far
		w.weights = []int{1, 10, among(w, 2, 3, 4, 4, 7, 9)}
		w.weights = append(w.weights, slices.Repeat([]int{w.weights[2], among(w, 2, 3, 3, 4, 5, 6)}, 4)...)
	}
	if w.IntN(10) == 0 {
		w.crowd = among(w, 5, 20)
		for i := range 20 * w.crowd {
			w.ids, w.holds = append(w.ids, fmt.Append(nil, "x", i)), append(w.holds, fmt.Append(nil, "h", i))
		}
	}
	if w.IntN(8) == 0 {
		w.keys[0] = slices.Concat(command.DatabasePrefix(7), w.keys[0][:min(len(w.keys[0]), 400)])
	}
	if w.IntN(5) < 2 {
		for number := range 1 + w.IntN(2) {
			w.customers = append(w.customers, w.newCustomer(number))
		}
	}
	if newest >= format.Ten && w.IntN(3) == 0 {
		w.useAccounts(seed)
	}
	w.original = w.newMachine(w.config, w.inForce)
	return w
}

var zones = func() (all []command.Zone) {
	for _, name := range []string{"UTC", "Europe/Stockholm", "Europe/Helsinki", "America/Los_Angeles", "Pacific/Auckland"} {
		place, err := time.LoadLocation(name)
		if err != nil {
			panic(err)
		}
		all = append(all, command.ZoneOf(place))
	}
	return all
}()

func (w *world) varyPlan(p *command.Plan) {
	if w.unitMs >= 60_000 && w.IntN(4) > 0 {
		p.Calendar = command.Calendar{Unit: among(w, command.Monthly, command.Weekly, command.Daily, command.Daily), Zone: among(w, zones...)}
		switch p.Unit {
		case command.Monthly:
			p.From = among[int64](w, 0, 0, 15, 17, 31)
		case command.Weekly:
			p.From = among[int64](w, 0, 5, 7)
		}
	}
	if w.IntN(12) == 0 {
		p.Prefix = []byte("a:")
	}
	if w.IntN(3) == 0 {
		p.Alerts = []byte{1, 30, 60, 90}
	}
	if w.IntN(4) == 0 {
		p.Allowance = 200
	}
}

// rare is a command that bare makes seldom or never. It may be invalid.
func (w *world) rare() command.Command {
	name := among(w, w.plans...)
	switch w.IntN(12) {
	case 0:
		return among(w, command.GetPlan(name), command.GetPlanCopy(name), command.DeletePlan(name)).Append(nil)
	case 1:
		set, _ := w.plan().Op()
		return command.PutPlanCopy(name, command.NewPlanCopy(among(w, 0, 1, uint64(w.stamp())), among(w, nil, set.Facts, set.Facts, set.Facts))).Append(nil)
	case 2, 3:
		return w.plan()
	case 4:
		return w.group(command.KindMExists, func() command.Command { return w.opOf(command.KindExists) })
	case 5:
		return command.Op{Kind: command.KindInspect, Key: w.key()}.Append(nil)
	case 6:
		return command.Op{Kind: command.KindSet, Key: w.key(), N: among[int64](w, 5, 50, 5000), TTLMs: among(w, 0, w.lifeMs())}.Append(nil)
	case 7:
		return groupOf(command.KindMulti, w.joint(), w.opOf(command.KindDel, command.KindSet, command.KindExpire), w.joint())
	case 8:
		return w.drawOn(command.Spend{N: 1 + w.Int64N(12), Options: command.FlagRefund}, w.someKeys(3))
	case 9:
		return w.spendOn(w.someKeys(command.MaxSources)...)
	}
	return w.opOf(command.KindAdd + command.Kind(w.IntN(int(command.KindDeclare-command.KindAdd))))
}

// inFormat8 is an opening that leaves holds and books of that format.
func (w *world) inFormat8() []command.Command {
	commands := w.opening()
	for range w.IntN(20) {
		commands = append(commands, among(w, w.joint(), w.joint(), w.spendOn(w.someKeys(3)...), w.opOf(command.KindReserve)))
	}
	return commands
}

// massOfHolds opens more holds and ids than one block, page or step of lapses has room for. Many end together.
func (w *world) massOfHolds() []command.Command {
	keys, lives := w.someKeys(2), []int64{w.lifeMs(), w.lifeMs()}
	var commands []command.Command
	for _, key := range keys {
		commands = append(commands, command.Op{Kind: command.KindSet, Key: key, N: 1 << 20}.Append(nil))
	}
	for i, form := 0, w.IntN(3); i < 1500; i++ {
		name, lifeMs := fmt.Append(nil, "x", i), among(w, lives...)+among(w, 0, w.Int64N(1000))
		debit := command.Op{Kind: command.KindDebit, Key: among(w, keys...), N: 1}
		reserve := command.Op{Kind: command.KindReserve, Key: debit.Key, Hold: fmt.Append(nil, "h", i), N: 1, TTLMs: lifeMs}
		c := []command.Command{reserve.Append(nil), jointOf(command.KindHold, string(name), lifeMs, debit.Append(nil)), debit.Append(command.AppendOnce(nil, name, lifeMs))}[form]
		c.SetArrival(w.batch.Stamp)
		commands = append(commands, c)
	}
	return commands
}

// relyExactly relies on what the command's records have paid, or on a byte more.
// So a price that has fallen runs a command in one engine and not in the other, and so does one that has risen.
func (w *world) relyExactly(conditions *claim.Conditions, c command.Command) {
	if new(command.Decoded).DecodeForLog(c) != nil {
		return
	}
	records := slices.DeleteFunc(w.original.Finder().Find(nil, c, w.batch.Stamp), func(f room.Found) bool { return f.Unnumbered })
	for i, f := range records {
		if w.IntN(3*len(records)) == 0 {
			f.PaidBytes++
		}
		conditions.Rely(i, int64(f.PaidBytes))
	}
}
