package script

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

const (
	// Workers is how many jobs run at once. A user has one at most, so whatever one
	// user's scripts do, there is a worker for the others.
	Workers = 2
	// maxRuns gives up a call whose keys other commands keep changing.
	maxRuns = 100
	// After politeRuns that fail, a call that may write asks that other writes to its keys wait: see eval.Contests.
	// That takes a run to ask, one while those in flight land, and one to succeed. One is spare.
	politeRuns, insistRuns  = 2, 4
	leastInsist, mostInsist = 50 * time.Millisecond, 250 * time.Millisecond
	// commitTrips is the round trips of a commit that collides.
	commitTrips = 2
	// userShare is the part of the runner's memory that one user may take, as one in so many.
	userShare = 2
)

// Host is the replica around a Runner. Each done is called on its loop.
type Host interface {
	// Read calls work with the machine, when that has applied all that is chosen by now.
	// If the machine fails, work is cut short or left out.
	Read(work func(*quota.Machine), done func())
	// Work calls work on one of the Workers' own threads.
	Work(worker int, work, done func())
	// Stamp is the cluster's time.
	Stamp() command.Time
	// Contests are those of the machine.
	Contests() eval.Contests
	// Distance is the round trip to a majority.
	Distance() time.Duration
	// SharesGlance is eval.SharesGlance, for the cluster as it is now.
	SharesGlance(a, b eval.Reads) bool
}

// Runner gets calls run and committed. It is not safe for concurrent use.
//
// It is a client of the replica's queue like any other: its commits wait their turn
// there, and what refuses a commit refuses its call.
type Runner struct {
	host  Host
	queue *admit.Queue
	trace tracelog.Log
	// maxBytes limits the tasks, and separately their commits and replies.
	maxBytes int
	held     held

	waiting waiting
	// backlog has the tasks that have not run yet. tasks counts all.
	backlog *admit.SideQueue
	tasks   int
	// yielding has the tasks that could start, and let another replica's go first.
	yielding []*task
	users    map[userID]*user
	// line has the users who may have something ready, in the order of their turns.
	line []*user
	// workers are made when first needed.
	workers [Workers]*worker
	busy    [Workers]bool

	// committing has the tasks whose commits are on the way, by tag.
	committing map[uint64]*task
	glances    glances
	lastTag    uint64
	replies    submit.Pack
	pack       submit.Pack
	now        time.Duration

	totals Totals
}

// Totals count what runners have done.
type Totals struct {
	// Calls are the commands taken, Conflicts the commits that found their keys
	// changed, and Aborted the calls that passed a limit.
	Calls, Conflicts, Aborted uint64
}

// Add adds others to the totals.
func (t *Totals) Add(others Totals) {
	t.Calls, t.Conflicts, t.Aborted = t.Calls+others.Calls, t.Conflicts+others.Conflicts, t.Aborted+others.Aborted
}

// held is memory, in tasks and in their results.
type held struct{ tasks, results int }

// userID is the user of a connection, and the user or the tenant for whom that one acts.
type userID struct {
	name   string
	owner  command.Owner
	tenant string
}

type user struct {
	userID
	held
	callers         callers
	ready           []*task
	inLine, running bool
	// source sends its commits. It is a Source's Owner that says whose a reply is.
	source admit.Source
}

// NewRunner returns a runner that holds about twice maxBytes, besides its workers.
func NewRunner(host Host, queue *admit.Queue, maxBytes int, trace tracelog.Log) *Runner {
	r := &Runner{host: host, queue: queue, trace: trace, maxBytes: maxBytes, users: map[userID]*user{}, committing: map[uint64]*task{}}
	r.backlog = queue.NewSideQueue()
	r.glances.proposed = map[uint64]*glance{}
	r.waiting = waiting{queues: map[string]*keyQueue{}, ready: r.list}
	return r
}

// Add copies a valid command that has been taken from the queue, and sees that it gets its reply.
func (r *Runner) Add(request Request) {
	t := newTask(request)
	t.addedAt, t.yieldsUntil = request.At, r.now+(t.deadline-r.now)/YieldShare
	id := userOf(t.source, t.command)
	id.owner, id.tenant = cmp.Or(id.owner, request.For.Payer()), request.Tenant
	if t.user = r.users[id]; t.user == nil {
		t.user = &user{userID: id}
		t.user.source.Owner = r
	}
	t.caller = t.user.callers.find(request.Caller)
	if !r.hasRoom(t.user.tasks, r.held.tasks) && !r.mayOverdraw(t.user, t.caller) {
		r.queue.Reply(t.source, t.tag, command.RunnerBusy)
		return
	}
	r.totals.Calls++
	r.users[id] = t.user
	t.user.tasks, r.held.tasks = t.user.tasks+t.bytes, r.held.tasks+t.bytes
	t.user.callers.add(t.caller)
	r.tasks++
	t.waiter = r.backlog.Join(request.At, &admit.Command{Source: t.source, ArrivedAt: request.At - request.Age, Deadline: t.deadline}, countParts(t.command))
	r.waiting.add(t)
}

func countParts(cmd command.Command) (parts int) {
	for range cmd.Parts() {
		parts++
	}
	return max(parts, 1)
}

// WouldRefuse reports whether Add has no room for a command.
func (r *Runner) WouldRefuse(source *admit.Source, cmd command.Command) bool {
	u := r.users[userOf(source, cmd)]
	return u != nil && !r.hasRoom(u.tasks, r.held.tasks)
}

func userOf(source *admit.Source, cmd command.Command) userID {
	for part := range cmd.Parts() {
		if call, ok := part.Call(); ok {
			return userID{name: source.User(), owner: call.Owner}
		}
	}
	return userID{name: source.User()}
}

// hasRoom lets a user take a share of what the others leave.
func (r *Runner) hasRoom(own, all int) bool { return own*userShare < r.maxBytes-(all-own) }

// mayOverdraw lets a caller who has few of a user's tasks pass that user's share, by up to a third.
func (r *Runner) mayOverdraw(u *user, c *caller) bool {
	leeway := u.tasks / 4
	return u.callers.isModest(c) && r.hasRoom(u.tasks-leeway, r.held.tasks-leeway)
}

func (r *Runner) list(t *task) {
	if !t.listed {
		t.listed, t.user.ready = true, append(t.user.ready, t)
		r.joinLine(t.user)
	}
}

func (r *Runner) joinLine(u *user) {
	if !u.inLine && !u.running && len(u.ready) > 0 {
		u.inLine, r.line = true, append(r.line, u)
	}
}

// Deliver takes the replies to the runner's commits, for the next Turn.
func (r *Runner) Deliver(replies submit.Pack) { r.replies = append(r.replies, replies...) }

// Turn passes replies on, and starts what can start. If there is a refusal, waiting
// calls get that instead. It reports whether it may have put replies in the queue.
func (r *Runner) Turn(now time.Duration, refusal command.Reply) (replied bool) {
	r.now = now
	r.backlog.Tend(now)
	if r.tendYielding(refusal); len(r.replies) == 0 && len(r.line) == 0 && !r.glances.mayGoOn() {
		return false
	}
	for tag, reply, rest, ok := r.replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		r.committed(tag, reply)
	}
	r.replies = r.replies[:0]
	r.tendGlances()
	for i := 0; i < len(r.line); {
		u, worker := r.line[i], slices.Index(r.busy[:], false)
		if refusal == nil && (worker < 0 || !r.hasRoom(u.results, r.held.results)) {
			i++
			continue
		}
		j := r.nextJob(u, refusal)
		r.line, u.inLine = slices.Delete(r.line, i, i+1), false
		switch {
		case len(j.tasks) == 0:
		case j.glances():
			u.running, r.glances.waiting = true, append(r.glances.waiting, &glance{job: j, user: u})
			r.tendGlances()
		default:
			r.start(u, j, worker)
		}
	}
	return true
}

// nextJob empties a user's list, unless it fills a job first.
func (r *Runner) nextJob(u *user, refusal command.Reply) *job {
	j := &job{host: r.host}
	u.callers.rotate(u.ready)
	for len(u.ready) > 0 && len(j.tasks) < jobTasks && j.admits(u.ready[0]) {
		t := u.ready[0]
		u.ready[0], u.ready, t.listed = nil, u.ready[1:], false
		t.deadline = r.queue.Extend(r.now, t.source, t.deadline)
		reason := refusal
		if r.now > t.deadline || t.runs >= maxRuns || t.source.Closed() {
			reason = command.RunnerBusy
		} else if reason == nil && r.backlog.Overstays(r.now, &t.waiter) && r.isHeavy(t) {
			reason = command.RunnerOverloaded
		}
		switch {
		case reason == nil && r.yields(t):
			r.setAside(t)
		case reason == nil:
			j.take(t)
		case t.mayJoin(nil):
			new(job).offer(t)
			r.finish(t, reason)
		}
	}
	return j
}

// isHeavy reports that a task's user has nearly an equal part of all tasks, or more, and its caller as much of that user's.
func (r *Runner) isHeavy(t *task) bool {
	callers := &t.user.callers
	return hasEqualPart(callers.tasks, r.tasks, len(r.users)) && hasEqualPart(t.caller.tasks, callers.tasks, len(callers.byID))
}

func hasEqualPart(own, all, among int) bool { return 4*own*among >= 3*all }

func (r *Runner) start(u *user, j *job, worker int) {
	w, stamp := r.occupy(worker), r.host.Stamp()
	u.running = true
	for _, t := range j.tasks {
		t.begin(r.now, stamp)
	}
	r.host.Read(func(m *quota.Machine) { j.load(w.draft, m, stamp) }, func() {
		r.host.Work(worker, func() { j.run(w) }, func() { r.repeatOrEnd(u, j, worker) })
	})
}

func (r *Runner) repeatOrEnd(u *user, j *job, worker int) {
	if !j.scouted || j.repeated {
		r.end(u, j, worker)
		return
	}
	j.repeat()
	r.start(u, j, worker)
}

func (r *Runner) occupy(worker int) *worker {
	if r.busy[worker] = true; r.workers[worker] == nil {
		r.workers[worker] = newWorker()
	}
	return r.workers[worker]
}

// end follows a job's run.
func (r *Runner) end(u *user, j *job, worker int) {
	r.propose(u, j)
	r.waiting.giveWay(u)
	u.running, r.busy[worker] = false, false
	r.joinLine(u)
}

// propose sends a job's commits in one pack, so that they take effect in the order in which they ran.
func (r *Runner) propose(u *user, j *job) {
	r.pack = r.pack[:0]
	var deadline time.Duration
	for _, t := range j.tasks {
		if t.lateReads > 0 && !r.chargeGrowth(t) {
			r.finish(t, command.RunnerBusy)
			continue
		}
		if t.reply == nil {
			r.waiting.release(t, false)
			continue
		}
		t.runs++
		r.backlog.Serve(t.startedAt, &t.waiter)
		u.callers.served(t.caller)
		if t.commit == nil {
			r.backlog.Timed(r.now - t.startedAt)
			r.finish(t, t.reply)
			continue
		}
		if r.trace.On() {
			r.trace.Print(tracelog.Drafted, slog.Any("call", t.command), slog.Any("commit", t.commit))
		}
		r.lastTag++
		r.committing[r.lastTag], r.pack, deadline = t, r.pack.Append(r.lastTag, t.commit), max(deadline, t.deadline)
		r.holdResult(t, +1)
	}
	if len(r.pack) > 0 {
		r.queue.Submit(r.now, &u.source, r.pack, submit.Terms{User: u.name, Timeout: max(deadline-r.now, timeouts.LeastCommitWait)})
	}
}

// chargeGrowth reports whether there is room for what a task has grown by. A user's tasks
// may pass their share by half, since a deep pipeline fills that before any has grown.
func (r *Runner) chargeGrowth(t *task) bool {
	u, grown := t.user, t.size()-t.bytes
	t.bytes, u.tasks, r.held.tasks = t.bytes+grown, u.tasks+grown, r.held.tasks+grown
	leeway := u.tasks / 3
	return grown == 0 || r.hasRoom(u.tasks-leeway, r.held.tasks-leeway)
}

func (r *Runner) holdResult(t *task, sign int) {
	bytes := sign * (len(t.reply) + len(t.commit))
	t.user.results, r.held.results = t.user.results+bytes, r.held.results+bytes
}

func (r *Runner) committed(tag uint64, reply command.Reply) {
	if g := r.glances.proposed[tag]; g != nil {
		delete(r.glances.proposed, tag)
		r.glanced(g, reply)
		return
	}
	t := r.committing[tag]
	delete(r.committing, tag)
	r.holdResult(t, -1)
	r.backlog.Timed(r.now - t.startedAt)
	if reply.NeedsRunner() {
		r.totals.Conflicts++
		if t.reply, t.commit, t.overtaken = nil, nil, t.command.IsRead(); t.runs >= r.politeRuns() && !t.overtaken {
			t.insists = r.insistence(r.now - t.startedAt)
		}
		r.waiting.release(t, false)
		return
	}
	// The replica has read the keys before it refused, so another run no longer goes by old values.
	if reply.Code() == command.CodeOOM && t.lackOfRoom == nil && (t.couldSpareRoom || !t.refused) {
		if t.couldSpareRoom {
			t.lackOfRoom = slices.Clone(reply)
		}
		t.reply, t.commit, t.refused = nil, nil, true
		r.waiting.release(t, false)
		return
	}
	r.finish(t, t.answer(reply))
}

// politeRuns are fewer at a distant replica, where a caller's patience lasts for few runs.
func (r *Runner) politeRuns() int {
	if r.host.Distance() > mostInsist {
		return 1
	}
	return politeRuns
}

// insistence follows from how long a run has taken. A slow script gains nothing beyond mostInsist, but a distant one does.
func (r *Runner) insistence(took time.Duration) command.Insistence {
	most := max(mostInsist, insistRuns*commitTrips*r.host.Distance())
	return command.InsistFor(min(max(insistRuns*took, leastInsist), most).Milliseconds())
}

func (r *Runner) finish(t *task, reply command.Reply) {
	if reply.Code() == command.CodeAborted {
		r.totals.Aborted++
	}
	r.queue.Reply(t.source, t.tag, reply)
	t.source.WasSetAside(max(t.startedAt-t.addedAt, 0))
	r.backlog.Drop(r.now, &t.waiter)
	r.tasks--
	r.waiting.release(t, true)
	u := t.user
	u.callers.remove(t.caller)
	if u.tasks, r.held.tasks = u.tasks-t.bytes, r.held.tasks-t.bytes; u.tasks == 0 {
		delete(r.users, u.userID)
	}
}

// TakeTotals returns what the runner has done since the last call.
func (r *Runner) TakeTotals() (t Totals) {
	t, r.totals = r.totals, t
	return t
}

// Idle reports that every call has been answered.
func (r *Runner) Idle() bool { return r.held.tasks == 0 }
