package script

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// waiting keeps a runner's tasks from failing each other's commits.
//
// Each key has a queue, and a task joins those of all its keys at once. A job takes tasks
// from the fronts of queues, and has those keys to itself until all its commits are answered.
// Meanwhile more tasks gather behind, so the hotter a key is, the more each job does for it.
//
// A runner does not run ahead of its commits. So when several replicas want one key, each
// round is a new race, and one that keeps losing gets its turn: see yielding.go. Users who want one key take turns.
type waiting struct {
	queues map[string]*keyQueue
	// shared has the queues that more than one caller has joined.
	shared []*keyQueue
	// ready is told of a task that may now be able to start.
	ready func(*task)
}

type keyQueue struct {
	key string
	// tasks are in the order of their turns. Those that are active all belong to one job.
	tasks  []*task
	active int
	job    *job
	shared bool
}

// place is a task's part in this.
type place struct {
	queues []*keyQueue
	// active means that a job has it, or that its commit is on the way.
	active bool
	// listed means that it is on its user's list of those that may be ready.
	listed, finished bool
}

func (w *waiting) add(t *task) {
	for _, read := range t.reads {
		if read.Kind != command.KindExpectKey {
			break
		}
		q := w.queues[string(read.Key)]
		if q == nil {
			q = &keyQueue{key: string(read.Key)}
			w.queues[q.key] = q
		} else if !q.shared && q.tasks[0].caller != t.caller {
			q.shared, w.shared = true, append(w.shared, q)
		}
		q.tasks, t.queues = append(q.tasks, t), append(t.queues, q)
	}
	if t.mayJoin(nil) {
		w.ready(t)
	}
}

// mayJoin reports whether the task is next on all its keys, and no other job has any of them.
func (t *task) mayJoin(j *job) bool {
	blocked := func(q *keyQueue) bool { return q.active > 0 && q.job != j || q.tasks[q.active] != t }
	return !t.active && !t.finished && !slices.ContainsFunc(t.queues, blocked)
}

// take adds a task to a job if it may join, and then those that were waiting only for it.
func (j *job) take(first *task) {
	at := len(j.tasks)
	for j.offer(first); at < len(j.tasks); at++ {
		for _, q := range j.tasks[at].queues {
			if q.active < len(q.tasks) {
				j.offer(q.tasks[q.active])
			}
		}
	}
}

func (j *job) offer(t *task) {
	if len(j.tasks) < jobTasks && t.mayJoin(j) && j.admits(t) {
		j.parts, j.bytes = j.parts+t.parts(), j.bytes+t.bytes
		t.active, j.tasks = true, append(j.tasks, t)
		for _, q := range t.queues {
			q.active, q.job = q.active+1, j
		}
	}
}

// release lets go of an active task's keys. Unless it is finished, it keeps its turn.
func (w *waiting) release(t *task, finished bool) {
	t.active, t.finished = false, finished
	for _, q := range t.queues {
		if q.active--; finished {
			i := slices.Index(q.tasks, t)
			copy(q.tasks[1:], q.tasks[:i])
			q.tasks[0], q.tasks = nil, q.tasks[1:]
		}
		switch {
		case len(q.tasks) == 0:
			delete(w.queues, q.key)
		case q.active == 0:
			q.job = nil
			w.ready(q.tasks[0])
		}
	}
	if len(t.queues) == 0 && !finished {
		w.ready(t)
	}
}

// giveWay puts a user who has had a job behind the others. It does so in every queue
// at once, so any two tasks are still in the same order in all, and none can deadlock.
func (w *waiting) giveWay(u *user) {
	w.shared = slices.DeleteFunc(w.shared, func(q *keyQueue) bool { return len(q.tasks) == 0 })
	var own []*task
	for _, q := range w.shared {
		others := q.tasks[:0]
		for _, t := range q.tasks {
			if t.user == u {
				own = append(own, t)
			} else {
				others = append(others, t)
			}
		}
		u.callers.rotate(own)
		if q.tasks, own = append(others, own...), own[:0]; q.active == 0 {
			w.ready(q.tasks[0])
		}
	}
}
