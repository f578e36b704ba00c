package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// Each act does one thing to the cluster, and keeps r.now true.

func (r *round) fault(kind string, detail any) {
	r.tally.Faults[kind]++
	r.note("%s %v", kind, detail)
}

// together acts on several processes at the same moment.
func (r *round) together(who set, act func(id int, p *local.Process)) {
	var acts sync.WaitGroup
	for _, id := range who.ids() {
		acts.Go(func() { act(id, r.processes[id]) })
	}
	acts.Wait()
}

func (r *round) kill(who set) {
	r.fault("kill", who)
	r.end(who)
}

// end is a kill that is part of another fault.
func (r *round) end(who set) {
	r.expectRunning()
	r.release(who & r.hung) // the kernel lets no process die inside a hung write
	r.together(who, func(_ int, p *local.Process) { p.Kill() })
	r.now.down |= who
	r.now.paused &^= who
}

// crash is a power cut. It loses the markers, and where there are volumes also what was not synced.
func (r *round) crash(who set) {
	defer r.loseMarkers(who)
	if !r.Volumes {
		r.kill(who)
		return
	}
	r.fault("power cut", who)
	r.end(who)
	r.together(who&allReplicas, func(id int, _ *local.Process) { r.must(r.volumes[id].dropUnsynced()) })
}

// loseMarkers is for processes that have ended.
func (r *round) loseMarkers(who set) {
	for _, id := range (who & allReplicas).ids() {
		r.must(r.processes[id].Reboot())
	}
}

func (r *round) stop(who set) {
	r.fault("polite stop", who)
	r.together(who, func(_ int, p *local.Process) {
		if err := p.Stop(); err != nil {
			r.broken("a process that is told to stop does so cleanly: %v", err)
		}
	})
	r.now.down |= who
}

func (r *round) start(who set) {
	if who &= r.now.down; who != 0 {
		r.note("start %v", who)
		r.together(who, func(_ int, p *local.Process) { r.must(p.Start()) })
		r.now.down &^= who
		r.warm &^= who
	}
}

func (r *round) pause(who set) {
	r.fault("pause", who)
	r.together(who, func(_ int, p *local.Process) { p.Freeze() })
	r.now.paused |= who
}

func (r *round) resume(who set) {
	r.together(who, func(_ int, p *local.Process) { p.Thaw() })
	r.now.paused &^= who
}

// cut replaces the cuts in force.
func (r *round) cut(kind string, cut links) {
	resets := r.oneIn(4)
	r.fault(kind, fmt.Sprint(cut, " resets=", resets))
	r.network.setCut(cut, resets)
	r.now.cut, r.now.unsteady = cut, links{}
	if resets { // a reset takes the other direction with it
		for from, lost := range cut {
			for _, to := range lost.ids() {
				r.now.unsteady[to] |= setOf(from)
			}
		}
	}
}

func (r *round) heal() {
	r.network.setCut(links{}, false)
	r.now.cut, r.now.unsteady = links{}, links{}
}

// alternate calls flip with true and false in turn, until the scenario ends.
func (r *round) alternate(on, off time.Duration, flip func(on bool)) {
	done := make(chan bool)
	r.undo = append(r.undo, func() { done <- true })
	go func() {
		for {
			flip(true)
			time.Sleep(on)
			flip(false)
			select {
			case <-done:
				return
			case <-time.After(off):
			}
		}
	}()
}

func (r *round) jumpClock(id int) {
	jumps := []time.Duration{300 * time.Millisecond, 5 * time.Second, 2 * time.Hour, 400 * 24 * time.Hour}
	offset := jumps[r.random.IntN(len(jumps))]
	if r.oneIn(2) {
		offset = -offset
	}
	r.fault("clock jump", fmt.Sprint(id, " to ", offset))
	r.setClock(id, offset)
	r.undo = append(r.undo, func() { r.setClock(id, 0) })
}

func (r *round) clockFile(id int) string { return filepath.Join(r.Dir, fmt.Sprint("clock-", id)) }

func (r *round) setClock(id int, offset time.Duration) {
	r.must(os.WriteFile(r.clockFile(id)+".new", []byte(offset.String()), 0o600))
	r.must(os.Rename(r.clockFile(id)+".new", r.clockFile(id)))
}

// mend ends every fault. From here on all five must answer.
func (r *round) mend() {
	r.note("mend")
	for _, undo := range r.undo {
		undo()
	}
	r.release(r.hung)
	r.resume(r.now.paused)
	r.end(r.mayExit)
	r.heal()
	r.network.starve(0)
	r.start(r.now.down)
	r.now, r.mayExit, r.undo = situation{}, 0, nil
}
