package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A group ends with so many commands or parts. Its plan and its records then still fit in the nearest cache.
const groupCommands, groupParts = 32, 64

// job is a command that is about to run.
type job struct {
	command.Decoded
	batch, index int  // where it is among those given to ApplyBatches
	conditional  bool // it came with claim.Conditions
	closesNames  bool // is one of those
}

// Batch is valid commands that share a stamp. Reply may be nil; its r is valid only
// during the call, and it must not use the machine.
type Batch struct {
	Commands []command.Command
	Timing
	Reply func(i int, r command.Reply)
}

// Apply is ApplyBatches for one.
func (m *Machine) Apply(cmds []command.Command, stamp command.Time, reply func(i int, r command.Reply)) {
	m.ApplyBatches([]Batch{{Commands: cmds, Timing: Timing{Stamp: stamp}, Reply: reply}})
}

// ApplyBatches runs commands in order. It also reclaims what has ended, as fast as
// they add (see sweeper).
//
// A lookup among millions of keys misses the cache twice, which takes longer than all
// the rest. So commands go in groups whose misses overlap, however short the batches are.
func (m *Machine) ApplyBatches(batches []Batch) {
	m.usage, m.jobs = m.config.Usage.Sheet(), m.jobs[:0]
	m.plan.reset()
	fetched := 0
	for b := range batches {
		batch := &batches[b]
		for i, c := range batch.Commands {
			if fetched--; fetched <= 0 {
				fetched = m.fetchCommands(batches[b:], i)
			}
			if c.Kind().IsUpkeep() {
				m.runGroup(batches) // so that replies keep their order
				m.applyUpkeep(batch, i)
			} else if m.prepare(batch, b, i); len(m.jobs) == groupCommands || len(m.plan.parts) >= groupParts {
				m.runGroup(batches)
			}
		}
	}
	m.runGroup(batches)
}

// fetchCommands asks for the bytes of some commands, from the i-th of the first batch on. Another core read them last.
func (m *Machine) fetchCommands(batches []Batch, i int) (fetched int) {
	const most = 2 * groupCommands
	for b := 0; b < len(batches) && fetched < most; b, i = b+1, 0 {
		commands := batches[b].Commands[i:]
		for _, c := range commands[:min(len(commands), most-fetched)] {
			m.burst.AddBytes(c)
			fetched++
		}
	}
	m.sessions.expectLogs(&m.burst, fetched)
	m.burst.Fetch()
	return fetched
}

// runGroup runs the jobs that have been prepared.
func (m *Machine) runGroup(batches []Batch) {
	m.table.FetchExpected()
	m.expectHolds()
	for i := range m.jobs {
		j := &m.jobs[i]
		batch := &batches[j.batch]
		m.stamp, m.out = min(batch.Stamp+batch.Delay, command.LatestStamp), m.out[:0]
		m.late = lateness{by: batch.Delay, datedHere: !j.Numbered}
		m.answers, m.writes.ordered = batch.Reply != nil, j.Mode == command.ModeWrite
		if batch.Perishable && m.clock > m.proposedAt()+perishSpan {
			m.out = append(m.out, command.TenantHurried...)
		} else if j.conditional && !m.meetsConditions(batch.Commands[j.index], j) {
			m.out = append(m.out, command.TenantHurried...)
		} else {
			m.run(j)
		}
		if m.answers {
			batch.Reply(j.index, m.out)
		}
		if len(m.descents.open) > 0 {
			m.descents.step(&m.deadlines.nodePool)
		}
	}
	m.sessions.endStreak()
	m.jobs = m.jobs[:0]
	m.plan.reset()
	m.sweeper.keepPace()
}

// prepare makes a job of the i-th command of the b-th batch.
func (m *Machine) prepare(batch *Batch, b, i int) {
	jobs, c := slices.Grow(m.jobs, 1)[:len(m.jobs)+1], batch.Commands[i]
	j := &jobs[len(m.jobs)]
	var conditions claim.Conditions
	if j.batch, j.index, j.conditional = b, i, c.Kind() == command.KindConditional; j.conditional {
		conditions, c = claim.Unwrap(c)
	}
	// A read changes nothing, so only the replica that answers it runs it.
	if m.addToPlan(&j.Decoded, c); batch.Reply == nil && j.Mode == command.ModeRead && !j.Numbered {
		return
	}
	j.closesNames = conditions.ClosesNames
	m.hashNames(j.Parts)
	m.jobs = jobs
}

func (m *Machine) run(j *job) {
	switch {
	case m.place.judges && m.misplacement(j) != nil:
		m.runMisplaced(j)
	case j.Mode == command.ModeRead && !j.Numbered:
		m.runRead(j)
	case j.Mode == command.ModeAdd && m.meetsDeadline(m.keyOf(&j.Parts[0].Op)):
		// This comes before the check for duplicates. Two copies of one add may
		// carry stamps on either side of a deadline, and each must get the same
		// reply whichever runs first.
		m.out = command.AppendAgain(m.out)
	case j.Numbered:
		m.runNumbered(j)
	default:
		m.change(j)
	}
}

func (m *Machine) runRead(j *job) {
	stamp := m.stamp
	if m.stamp = m.timeOfJob(j.Parts); m.needsRunner(j.Parts) {
		m.out = command.AppendNeedsRunner(m.out)
	} else if !m.read(j.Parts) {
		m.out = command.AppendAgain(m.out[:0])
	}
	m.stamp = stamp
}

func (m *Machine) meetsDeadline(key *table.Key) bool {
	if isPlainCounter(m.table.Get(key)) {
		return false
	}
	var c cell
	return !m.look(&c, key)
}

// change runs an add or a write.
func (m *Machine) change(j *job) {
	switch {
	case j.Mode == command.ModeAdd && m.changePlainCounter(&j.Parts[0].Op, j.Mode):
	case j.Mode != command.ModeAdd && m.writePlainly(j.Parts):
	case j.Mode == command.ModeAdd:
		m.blindAdd(&j.Parts[0].Op)
	case m.hasHeldUpPart(j.Parts):
		m.out = append(m.out, command.HeldUp...)
	default:
		m.runWrite(j)
	}
}

func (m *Machine) runWrite(j *job) {
	stamp := m.stamp
	m.sparesTombstones = !j.closesNames && m.rules.leavesNamesOpen(j.Parts)
	m.writing = j.Parts
	switch m.stamp = m.timeOfJob(j.Parts); {
	case m.needsRunner(j.Parts):
		m.out = command.AppendNeedsRunner(m.out)
	case j.Kind() == command.KindCommit:
		m.commit(j.Parts)
	default:
		m.write(j.Parts)
	}
	m.stamp = stamp
	m.endHolds()
}
