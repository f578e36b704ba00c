package propose

import (
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// A replica may not yet have applied the write that made a key or a hold, and would take it for a new one. So before
// it refuses a command for lack of room, it proposes a read of the command's names: a probe. That conflicts with every
// write to them, so once it is applied, all that were acknowledged are too. The command waits for that, and is judged again.

// needsProbe reports a refusal that may come of a lag. A lone replica has none. Only
// the simulator has bounds so small that a command could never come back through the lookups.
func (in *intake) needsProbe(d room.Decision, c *admit.Command) bool {
	return d.MayBeStale && in.host.Voters() > 1 && len(c.Body)+lookupOverheadBytes <= in.bounds.LookupBytes()
}

// hasRoomToWait is for a command that is not among the lookups, and so is not counted yet.
func (in *intake) hasRoomToWait(c *admit.Command) bool {
	return in.lookups.bytes+len(c.Body)+lookupOverheadBytes <= in.bounds.LookupBytes()
}

// keepsItsPlace reports whether a command may wait. It may do so a second time only if no other relies on its order.
func (in *intake) keepsItsPlace(c *lookup) bool {
	return !c.waited || !leads(c.Body) || in.lookups.ahead[c.Source] == 1 && !in.waiting.holdsBack(c.Source)
}

// probe is for a command that has just begun to wait. The probe takes its place in its user's credit.
func (in *intake) probe(f *flight, w *waitingCommand) {
	read := command.Command(w.Body).Probe()
	if read == nil || in.host.Voters() == 1 {
		return
	}
	if in.trace.On() {
		in.trace.Print(tracelog.Probed, slog.Any("read", read))
	}
	in.builder.Add(read)
	f.add(origin{holding: w.Holding}, 0, w.Cost)
	if f.probes == nil {
		f.probes = &probes{awaited: true}
	}
	w.probes = f.probes
}

// probes stands for those of one batch, and outlasts its flight.
type probes struct{ awaited bool }

func (p *probes) areAwaited() bool { return p != nil && p.awaited }
