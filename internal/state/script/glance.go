package script

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// A call that may only read, and whose commit has failed, does not ask the writers of its keys to wait.
// It does its steps in the other order: first a commit that cannot fail, and then the run, on its keys
// as that commit found them. See eval.Glance.
//
//	waiting for a draft ─▶ proposed ─▶ seen ─▶ run and answered
//
// It takes no worker until it is seen, and has a draft of its own meanwhile.

// glanceDrafts is how many jobs may be that far at once. A user has one at most.
const glanceDrafts = 2

// glance is a job of such calls.
type glance struct {
	*job
	user   *user
	draft  *draft.Draft
	commit command.Command
}

type glances struct {
	// waiting and seen are oldest first, and proposed is by tag.
	waiting, seen []*glance
	proposed      map[uint64]*glance
	spareDrafts   []*draft.Draft
	draftsInUse   int
}

func (g *glances) mayGoOn() bool { return len(g.waiting)+len(g.seen) > 0 }

// admits reports whether a task suits a job. The first decides whether that is a glance, for which one commit must name all.
func (j *job) admits(t *task) bool {
	switch {
	case len(j.tasks) == 0:
		return true
	case !j.glances():
		return !t.overtaken
	}
	return t.command.IsRead() && j.parts+t.parts() <= command.MaxOps && j.bytes+t.bytes <= command.MaxCommandBytes/2 && j.host.SharesGlance(j.tasks[0].reads, t.reads)
}

func (j *job) glances() bool { return j.tasks[0].overtaken }

// runnable is how many tasks may run in a draft that begins at the stamp. A draft has holds as they stand for its
// first task. No commit checks what a glance's later tasks saw, so they wait for the next if one of theirs has ended by then.
func (j *job) runnable(m *quota.Machine, stamp command.Time) int {
	steps := 0
	for i, t := range j.tasks {
		if steps += t.ticks; i > 0 && j.glances() && m.Committer().HoldEndsWithin(t.reads, stamp, steps) {
			return i
		}
		steps++
	}
	return len(j.tasks)
}

// parts bounds both the records that a task adds to a glance, and its steps of time.
func (t *task) parts() int { return max(len(t.reads), t.ticks+1) }

// tendGlances takes each as far as there are drafts and workers.
func (r *Runner) tendGlances() {
	all := &r.glances
	for len(all.waiting) > 0 && all.draftsInUse < glanceDrafts {
		g := all.waiting[0]
		all.waiting = slices.Delete(all.waiting, 0, 1)
		r.proposeGlance(g)
	}
	for len(all.seen) > 0 && slices.Contains(r.busy[:], false) {
		g := all.seen[0]
		all.seen = slices.Delete(all.seen, 0, 1)
		r.runGlance(g, slices.Index(r.busy[:], false))
	}
}

func (g *glances) takeDraft() (d *draft.Draft) {
	if g.draftsInUse++; len(g.spareDrafts) == 0 {
		return draft.New()
	}
	last := len(g.spareDrafts) - 1
	d, g.spareDrafts = g.spareDrafts[last], g.spareDrafts[:last]
	return d
}

func (r *Runner) proposeGlance(g *glance) {
	var reads eval.Reads
	var deadline time.Duration
	steps := 0
	for _, t := range g.tasks {
		reads, steps, deadline = append(reads, t.reads...), steps+t.ticks+1, max(deadline, t.deadline)
	}
	r.lastTag++
	tag := r.lastTag
	g.draft, g.commit, r.glances.proposed[tag] = r.glances.takeDraft(), eval.Glance(tag, r.host.Stamp(), reads, steps), g
	if r.trace.On() {
		for _, t := range g.tasks {
			r.trace.Print(tracelog.Drafted, slog.Any("call", t.command), slog.Any("commit", g.commit))
		}
	}
	// The machine does its work in order, so it awaits the commit before it can be given it.
	r.host.Read(func(m *quota.Machine) {
		m.Committer().AwaitGlance(g.commit, func(stamp command.Time) { g.load(g.draft, m, stamp) })
	}, func() {})
	terms := submit.Terms{User: g.user.name, Timeout: max(deadline-r.now, timeouts.LeastCommitWait)}
	r.queue.Submit(r.now, &g.user.source, submit.Pack(nil).Append(tag, g.commit), terms)
}

// glanced takes the reply to a glance. After an error the commit may still be applied, so the machine must let go of the draft first.
func (r *Runner) glanced(g *glance, reply command.Reply) {
	if reply.Code() != 0 {
		g.refusal = slices.Clone(reply)
	}
	r.host.Read(func(m *quota.Machine) { m.Committer().ForgetGlance(g.commit) }, func() { r.glances.seen = append(r.glances.seen, g) })
}

func (r *Runner) runGlance(g *glance, worker int) {
	r.trace.Print("ran calls on a glance")
	w := r.occupy(worker)
	r.host.Work(worker, func() {
		if g.refusal == nil {
			defer w.use(w.draft)
			w.use(g.draft)
			g.run(w)
		}
	}, func() {
		for _, t := range g.tasks {
			if t.commit = nil; g.refusal != nil {
				t.reply = g.refusal
			}
		}
		r.glances.spareDrafts, r.glances.draftsInUse = append(r.glances.spareDrafts, g.draft), r.glances.draftsInUse-1
		r.end(g.user, g.job, worker)
	})
}
