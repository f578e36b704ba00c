package main

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

const (
	replicas    = 5
	majority    = 3
	fastQuorum  = 4
	coordinator = 0

	syncTime = 400 * time.Microsecond
	// jitter is the most by which a message is late, as a share of the least
	// delay. It is bounded because on a busy link all wait behind the latest.
	jitter = 0.2
)

// world is the clock, the network and the disks.
type world struct {
	setting
	random *rand.Rand
	now    time.Duration
	agenda agenda
	posted int

	lastArrival [replicas][replicas]time.Duration
	lastSync    [replicas]time.Duration // when each disk's latest sync begins

	learned [replicas]map[uint64][]*command // by key
	result  result
}

func (w *world) at(when time.Duration, do func()) {
	w.posted++
	heap.Push(&w.agenda, event{when, w.posted, do})
}

func (w *world) run() {
	for len(w.agenda) > 0 {
		e := heap.Pop(&w.agenda).(event)
		w.now = e.when
		e.do()
	}
}

// send delivers in order on each link, as TCP does.
func (w *world) send(from, to int, arrive func()) {
	when := w.now
	if from != to {
		when += time.Duration(float64(w.delay) * (1 + jitter*w.random.Float64()))
	}
	last := &w.lastArrival[from][to]
	*last = max(*last, when)
	w.at(*last, arrive)
}

func (w *world) broadcast(from int, arrive func(to int)) {
	for to := range replicas {
		w.send(from, to, func() { arrive(to) })
	}
}

// sync calls done once what the replica has written so far is durable. Writes
// that come during one sync share the next.
func (w *world) sync(replica int, done func()) {
	begins := &w.lastSync[replica]
	if *begins < w.now {
		*begins = max(w.now, *begins+syncTime)
	}
	w.at(*begins+syncTime, done)
}

type event struct {
	when  time.Duration
	order int
	do    func()
}

type agenda []event

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }

func (a agenda) Less(i, j int) bool {
	return a[i].when < a[j].when || a[i].when == a[j].when && a[i].order < a[j].order
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
