package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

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
	txn.Timing
	Reply func(i int, r command.Reply)
}

// Apply is ApplyBatches for one.
func (m *Machine) Apply(cmds []command.Command, stamp command.Time, reply func(i int, r command.Reply)) {
	m.ApplyBatches([]Batch{{Commands: cmds, Timing: txn.Timing{Stamp: stamp}, Reply: reply}})
}

// ApplyBatches runs commands in order. It also reclaims what has ended, as fast as
// they add (see sweeper).
//
// A lookup among millions of keys misses the cache twice, which takes longer than all
// the rest. So commands go in groups whose misses overlap, however short the batches are.
func (m *Machine) ApplyBatches(batches []Batch) {
	m.txn.Usage, m.jobs = m.store.Config.Usage.Sheet(), m.jobs[:0]
	m.store.Lookahead.Reset()
	m.checker.ForgetPlans()
	m.store.Accounts.Tiers.Recheck()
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
			} else if m.prepare(batch, b, i); len(m.jobs) == store.GroupCommands || len(m.store.Lookahead.Parts) >= store.GroupParts {
				m.runGroup(batches)
			}
		}
	}
	m.runGroup(batches)
	m.sweeper.KeepPaceOfSessions()
}

// fetchCommands asks for the bytes of some commands, from the i-th of the first batch on. Another core read them last.
func (m *Machine) fetchCommands(batches []Batch, i int) (fetched int) {
	const most = 2 * store.GroupCommands
	for b := 0; b < len(batches) && fetched < most; b, i = b+1, 0 {
		commands := batches[b].Commands[i:]
		for _, c := range commands[:min(len(commands), most-fetched)] {
			m.burst.AddBytes(c)
			fetched++
		}
	}
	m.sessions.ExpectLogs(&m.burst, fetched)
	m.burst.Fetch()
	return fetched
}

// runGroup runs the jobs that have been prepared.
func (m *Machine) runGroup(batches []Batch) {
	m.store.Lookahead.FetchExpected()
	m.store.Lookahead.ExpectHolds()
	m.accounts.Fetch()
	for i := range m.jobs {
		j := &m.jobs[i]
		batch := &batches[j.batch]
		m.txn.Stamp, m.txn.Out = min(batch.Stamp+batch.Delay, command.LatestStamp), m.txn.Out[:0]
		m.txn.Late = txn.Lateness{By: batch.Delay, DatedHere: !j.Numbered}
		m.txn.Answers, m.store.Writes.Ordered = batch.Reply != nil, j.Mode == command.ModeWrite
		if batch.Perishable && m.store.Clock > m.txn.ProposedAt()+txn.PerishSpan {
			m.txn.Out = append(m.txn.Out, command.TenantHurried...)
		} else if j.conditional && !m.meetsConditions(batch.Commands[j.index], j) {
			m.txn.Out = append(m.txn.Out, command.TenantHurried...)
		} else {
			m.run(j)
		}
		if m.txn.Answers {
			batch.Reply(j.index, m.txn.Out)
		}
	}
	m.jobs = m.jobs[:0]
	m.store.Lookahead.Reset()
	m.accounts.Reset()
	m.sweeper.KeepPace()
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
	if m.store.Lookahead.Decode(&j.Decoded, c); batch.Reply == nil && j.Mode == command.ModeRead && !j.Numbered {
		return
	}
	j.closesNames = conditions.ClosesNames
	if j.Kind() == command.KindAccount {
		m.accounts.Expect(&j.Parts[0].Op)
	} else {
		m.store.Lookahead.NoteNames(j.Parts)
	}
	m.jobs = jobs
}

func (m *Machine) run(j *job) {
	switch {
	case m.store.Place.Judges && m.misplacement(j) != nil:
		m.runMisplaced(j)
	case j.Mode == command.ModeRead && !j.Numbered:
		m.runRead(j)
	case j.Mode == command.ModeAdd && m.meetsDeadline(m.store.Lookahead.KeyOf(&j.Parts[0].Op)):
		// This comes before the check for duplicates. Two copies of one add may
		// carry stamps on either side of a deadline, and each must get the same
		// reply whichever runs first.
		m.txn.Out = command.AppendAgain(m.txn.Out)
	case j.Numbered:
		m.runNumbered(j)
	default:
		m.change(j)
	}
}

func (m *Machine) runRead(j *job) {
	stamp := m.txn.Stamp
	if m.txn.Stamp = m.txn.TimeOfJob(j.Parts); m.evaluator.NeedsRunner(j.Parts) {
		m.txn.Out = command.AppendNeedsRunner(m.txn.Out)
	} else if !m.evaluator.Read(j.Parts) {
		m.txn.Out = command.AppendAgain(m.txn.Out[:0])
	}
	m.txn.Stamp = stamp
}

func (m *Machine) meetsDeadline(key *table.Key) bool {
	if record.IsPlainCounter(m.store.Get(key)) {
		return false
	}
	var c record.Cell
	return !m.txn.Look(&c, key)
}

// change runs an add or a write.
func (m *Machine) change(j *job) {
	switch {
	case j.Mode == command.ModeAdd:
		m.evaluator.BlindAdd(&j.Parts[0].Op)
	case j.Kind() == command.KindAccount:
		m.runAccount(j)
	case m.txn.HasHeldUpPart(j.Parts):
		m.txn.Out = append(m.txn.Out, command.HeldUp...)
	default:
		m.runWrite(j)
	}
}

func (m *Machine) runWrite(j *job) {
	stamp, kind := m.txn.Stamp, j.Kind()
	m.txn.Writing, m.txn.IsAlone = j.Parts, kind != command.KindMulti && kind != command.KindCommit
	m.txn.SparesTombstones = !m.txn.IsAlone && !j.closesNames && m.store.Rules.LeavesNamesOpen(j.Parts)
	switch m.txn.Stamp = m.txn.TimeOfJob(j.Parts); {
	case m.evaluator.NeedsRunner(j.Parts):
		m.txn.Out = command.AppendNeedsRunner(m.txn.Out)
	case kind == command.KindCommit:
		m.committer.Commit(j.Parts)
	default:
		m.evaluator.Write(j.Parts)
	}
	if m.txn.Stamp = stamp; !m.txn.IsAlone {
		m.txn.EndHolds()
	}
}

// applyUpkeep runs a batch's i-th command, which is a valid one of a kind that IsUpkeep.
func (m *Machine) applyUpkeep(batch *Batch, i int) {
	if c := batch.Commands[i]; c.Kind() == command.KindClaims {
		m.store.ApplyClaims(c)
	} else if bytes, _ := c.FeedBytes(); m.store.HasFeed() {
		m.resizeFeed(bytes)
	}
	if batch.Reply != nil {
		batch.Reply(i, command.AppendOK(m.txn.Out[:0]))
	}
}

// meetsConditions reports whether a command of KindConditional may run. That depends only on the agreed
// clock and on the records that it writes, so commands that commute without their conditions still do.
func (m *Machine) meetsConditions(wrapped command.Command, j *job) bool {
	conditions, _ := claim.Unwrap(wrapped)
	if conditions.Before != 0 && m.store.Clock >= conditions.Before {
		return false
	}
	return !conditions.Relies() || m.finder.HasPaid(&conditions, j.Parts, m.txn.TimeOfJob(j.Parts))
}
