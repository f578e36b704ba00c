package script

import (
	"slices"
	"time"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// Request is a command for a runner, and who waits for it.
type Request struct {
	Command command.Command
	Source  *admit.Source
	Tag     uint64
	// At is the present time, and Deadline when to stop trying.
	At, Deadline time.Duration
	// Age is how long it has waited on this machine already.
	Age time.Duration
	// Date, unless zero, is as in admit.Command.
	Date command.Time
	// For is the user for whom an edge has sent a command that is no call. An edge may
	// not be allowed to say, so Tenant stands for the caller too. It is that of the first key.
	For    command.Owner
	Tenant string
	// Caller is whom the edge has named, if anybody. See callers.
	Caller command.Owner
}

// task is a request, from when a runner takes it until it is answered.
type task struct {
	command  command.Command
	source   *admit.Source
	tag      uint64
	deadline time.Duration
	date     command.Time
	user     *user
	caller   *caller
	bytes    int
	waiter   admit.Waiter

	reads eval.Reads
	runs  int
	scouting
	ticks int // see ticker
	// It came at addedAt, its latest run began at startedAt, and insists is for the next one's commit.
	addedAt, startedAt time.Duration
	insists            command.Insistence
	// stampedAt is the cluster's time at startedAt, or zero before the first run.
	stampedAt command.Time
	// Until yieldsUntil it may wait for a contest, and yielding says that it does.
	yieldsUntil time.Duration
	yielding    bool
	// overtaken means that it only reads, and goes on by glances.
	overtaken bool
	// couldSpareRoom is of its latest run. lackOfRoom is the refusal since which it spares what it can.
	couldSpareRoom bool
	lackOfRoom     command.Reply
	// refused means that one of its commits has found no room.
	refused bool
	place

	// What its latest run came to.
	reply  command.Reply
	commit command.Command
}

func newTask(r Request) *task {
	t := &task{command: slices.Clone(r.Command), source: r.Source, tag: r.Tag, deadline: r.Deadline, date: r.Date}
	if t.command.IsRead() {
		_, t.command, _ = t.command.Numbering() // so that it stores nothing
	}
	t.reads = eval.ReadsOf(t.command)
	t.bytes = t.size()
	t.ticks = ticksOf(t.command)
	return t
}

// begin notes the start of a run. If the cluster's time has leapt since the last, this
// machine was frozen, and may have dated the command by the old time.
func (t *task) begin(now time.Duration, stamp command.Time) {
	if leap := time.Duration(stamp-t.stampedAt) - (now - t.startedAt); t.stampedAt != 0 && leap > timeouts.LateStamp {
		t.command.Postdate(leap)
	}
	t.startedAt, t.stampedAt = now, stamp
}

// size is the task's memory, without its result. It grows with the holds and ids that a script turns out to name.
func (t *task) size() int {
	bytes := int(unsafe.Sizeof(*t)) + len(t.command) + cap(t.reads)*int(unsafe.Sizeof(command.Op{})+unsafe.Sizeof(keyQueue{}))
	if t.lateReads > 0 {
		for i := range t.reads {
			bytes += len(t.reads[i].Key) + len(t.reads[i].Hold)
		}
	}
	return bytes
}

// job is the tasks that run in one draft, in order.
type job struct {
	host  Host
	tasks []*task
	// parts and bytes are the sums of theirs.
	parts, bytes int
	// refusal is that of its glance.
	refusal command.Reply
	// loaded is how many of them the draft has the records of. The first is too large if that
	// is none, as its reads in tooMany show.
	loaded  int
	tooMany eval.Reads
	// drafted is false if the machine has failed, and the replica is about to refuse everything.
	drafted bool
	// scouted means that its latest run lacked a record, and repeated that this was its second. See scouting.go.
	scouted, repeated bool
}

// A job ends when it has this many tasks, or has done this much work (a few milliseconds),
// or has made this much output. Other users wait for it, and it for no one.
const (
	jobTasks = 512
	jobSteps = 1 << 17
	jobBytes = 128 << 10
)

// load needs the machine.
func (j *job) load(d *draft.Draft, m *quota.Machine, stamp command.Time) {
	d.Begin(m.Store(), stamp)
	for n := j.runnable(m, stamp); j.loaded < n && !d.Loader.HasCopiedEnough(); j.loaded++ {
		if j.tooMany = d.Loader.Load(m.Store(), j.tasks[j.loaded].reads, j.tasks[j.loaded].ticks); j.tooMany != nil {
			break
		}
	}
	j.drafted = true
}

// run leaves no reply in the tasks that must wait for another job.
func (j *job) run(w *worker) {
	if !j.drafted {
		return
	}
	if j.loaded == 0 {
		w.refuseTooMany(j.tasks[0], j.tooMany)
	}
	steps, bytes := 0, 0
	for _, t := range j.tasks[:j.loaded] {
		if j.scouted && t.wary {
			return
		}
		spoiled := w.runChecked(t)
		steps, bytes = steps+w.spent(), bytes+len(t.commit)+len(t.reply)
		if j.scouted = j.scouted || w.unread; j.scouted {
			t.reply, t.commit = nil, nil
		}
		if spoiled || steps > jobSteps || bytes > jobBytes {
			return
		}
	}
}

// repeat readies a job for its second run.
func (j *job) repeat() {
	j.loaded, j.drafted, j.scouted, j.repeated = 0, false, false, true
	for _, t := range j.tasks {
		t.reply, t.commit = nil, nil
	}
}

// Local runs commands against a machine that nobody else is using. It is for tests.
type Local struct{ w *worker }

// Run answers any valid command, as a cluster would.
func (l *Local) Run(m *quota.Machine, cmd command.Command, stamp command.Time) (reply command.Reply) {
	if !cmd.HasCall() {
		if reply = apply(m, cmd, stamp); reply.IsAgain() {
			reply = apply(m, cmd.Strict(), stamp)
		}
		if !reply.NeedsRunner() {
			return reply
		}
	}
	return l.run(m, newTask(Request{Command: cmd}), stamp)
}

// Commit runs a command as a runner would, and returns what that would propose, or nil. It does not change the machine.
func (l *Local) Commit(m *quota.Machine, cmd command.Command, stamp command.Time) command.Command {
	t := newTask(Request{Command: cmd})
	l.draft(m, t, stamp)
	return slices.Clone(t.commit)
}

func (l *Local) draft(m *quota.Machine, t *task, stamp command.Time) {
	if l.w == nil {
		l.w = newWorker()
	}
	for t.reply == nil {
		j := job{tasks: []*task{t}}
		j.load(l.w.draft, m, stamp)
		j.run(l.w)
	}
}

func (l *Local) run(m *quota.Machine, t *task, stamp command.Time) command.Reply {
	l.draft(m, t, stamp)
	if t.commit == nil {
		return t.reply
	}
	return t.answer(apply(m, t.commit, stamp))
}

func apply(m *quota.Machine, c command.Command, stamp command.Time) (reply command.Reply) {
	m.Apply([]command.Command{c}, stamp, func(_ int, r command.Reply) { reply = slices.Clone(r) })
	return reply
}

// answer is the client's reply, given that of the commit.
func (t *task) answer(committed command.Reply) command.Reply {
	if t.command.Kind() == command.KindNumbered || committed.Code() != 0 || committed.NeedsRunner() {
		return committed // which may be an earlier run's
	}
	return t.reply
}
