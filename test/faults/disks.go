package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// tamper kills replicas and changes their folders. They are doubtful from then
// on, since nothing outside can tell when they have rejoined.
func (r *round) tamper(kind string, who set, change func(dir string) error) {
	r.fault(kind, who)
	r.end(who)
	for _, id := range who.ids() {
		r.must(change(r.processes[id].Dir))
		if r.Volumes { // or a power cut would undo half of it
			r.must(r.volumes[id].sync())
		}
	}
	r.now.doubtful |= who
}

func (r *round) wipe(who set) { r.tamper("wiped folder", who, os.RemoveAll) }

// keepCopy copies a replica's folder between two of its lives, and returns the
// act that puts the copy back.
func (r *round) keepCopy(id int) (rollBack func()) {
	saved := filepath.Join(r.Dir, fmt.Sprint("copy-", id))
	r.kill(setOf(id))
	r.must(os.CopyFS(saved, os.DirFS(r.processes[id].Dir)))
	r.start(setOf(id))
	return func() {
		r.tamper("rolled-back folder", setOf(id), func(dir string) error {
			defer os.RemoveAll(saved)
			r.must(os.RemoveAll(dir))
			return os.CopyFS(dir, os.DirFS(saved))
		})
	}
}

// flipBits flips one bit in some of the files. Much of a folder is spare room, so
// few flips would mostly miss; but one in every file would always hit the
// smallest, and leave the rest untried.
func (r *round) flipBits(who set) {
	chance := 2 + r.random.IntN(20)
	r.tamper("flipped bits", who, func(dir string) error {
		entries, err := os.ReadDir(dir)
		for _, entry := range entries {
			if r.oneIn(chance) {
				r.must(r.flipBit(filepath.Join(dir, entry.Name())))
			}
		}
		return err
	})
}

func (r *round) flipBit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	bit := r.random.IntN(8 * len(data))
	data[bit/8] ^= 1 << (bit % 8)
	r.note("bit %d of %s", bit, filepath.Base(path))
	return os.WriteFile(path, data, 0o600)
}

// hang makes every write to these replicas' disks wait.
func (r *round) hang(who set) {
	r.fault("hung disk", who)
	for _, id := range (who &^ r.hung).ids() {
		r.must(r.volumes[id].hold(true))
	}
	r.hung |= who
	r.now.barred |= who
}

func (r *round) release(who set) {
	for _, id := range who.ids() {
		r.must(r.volumes[id].hold(false))
	}
	r.hung &^= who
	r.now.barred &^= who
}

// slowDown lets a disk work for a few milliseconds at a time.
func (r *round) slowDown(id int) {
	stall := 20*time.Millisecond + r.upTo(300*time.Millisecond)
	r.fault("slow disk", fmt.Sprint(id, " by ", stall))
	r.now.doubtful |= setOf(id)
	r.alternate(stall, 3*time.Millisecond, func(on bool) { r.must(r.volumes[id].hold(on)) })
}

// fill takes all but so many bytes of a replica's file system.
func (r *round) fill(id int, spareBytes int64) {
	r.fault("full disk", id)
	r.now.doubtful |= setOf(id)
	r.mayExit |= setOf(id)
	r.must(r.volumes[id].fill(spareBytes))
	r.undo = append(r.undo, func() { r.must(r.volumes[id].unfill()) })
}

// failWrites is a full disk without root: a write that passes some offset in
// its file is cut short, and fails.
func (r *round) failWrites(id int) {
	r.fault("failing writes", id)
	r.now.doubtful |= setOf(id)
	r.mayExit |= setOf(id)
	r.must(limitFileSize(r.processes[id].PID(), r.random.Uint64N(64<<10)))
}
