package main

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// A queue hands out jobs in order, each with cores of its own.
type queue struct {
	waiting []*job
	free    []int
	// size is the number of cores. A job that asks for more gets them all.
	size  int
	ended map[*job]bool
}

func newQueue(jobs []*job, cores []int) *queue {
	return &queue{waiting: slices.Clone(jobs), free: slices.Clone(cores), size: len(cores), ended: map[*job]bool{}}
}

// next returns a job that can start, or nil. No job passes one that waits only for cores,
// or the small ones would keep a wide one waiting until the end.
func (q *queue) next() (j *job, own []int) {
	i := slices.IndexFunc(q.waiting, func(j *job) bool { return j.after == nil || q.ended[j.after] })
	if i < 0 {
		return nil, nil
	}
	j = q.waiting[i]
	count := min(j.cores, q.size)
	if count > len(q.free) {
		return nil, nil
	}
	own = slices.Clone(q.free[:count])
	q.waiting, q.free = slices.Delete(q.waiting, i, i+1), q.free[count:]
	return j, own
}

func (q *queue) end(j *job, own []int) {
	q.ended[j], q.free = true, append(q.free, own...)
}

// runAll calls run for every job, on a goroutine of its own. Once ctx has ended, it starts no more.
func runAll(ctx context.Context, jobs []*job, cores []int, run func(j *job, own []int) result) (results []result) {
	type ending struct {
		result
		own []int
	}
	q, endings := newQueue(jobs, cores), make(chan ending)
	for running := 0; ; running-- {
		for ctx.Err() == nil {
			j, own := q.next()
			if j == nil {
				break
			}
			running++
			go func() { endings <- ending{run(j, own), own} }()
		}
		if running == 0 {
			break
		}
		e := <-endings
		q.end(e.job, e.own)
		results = append(results, e.result)
	}
	for _, j := range q.waiting {
		results = append(results, result{job: j, err: errNotStarted})
	}
	return results
}

// predict plays the queue with the jobs' estimates.
func predict(jobs []*job, cores int) (now time.Duration) {
	type started struct {
		*job
		own  []int
		ends time.Duration
	}
	var running []started
	for q := newQueue(jobs, make([]int, cores)); len(q.waiting)+len(running) > 0; running = running[1:] {
		for j, own := q.next(); j != nil; j, own = q.next() {
			running = append(running, started{j, own, now + j.estimate})
		}
		slices.SortFunc(running, func(a, b started) int { return cmp.Compare(a.ends, b.ends) })
		now = running[0].ends
		q.end(running[0].job, running[0].own)
	}
	return now
}
