package sim

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// A store that has said OOM is about full: some keys may have ended since, and
	// some commands were in flight.
	leastFullness, mostFullness = 0.97, 1.25
	// An attacker sends so many bytes at once, and then waits for the replies.
	volleyBytes = 2 << 10
	// siegeLimit ends an attack that the store is slow to answer, as it may be.
	siegeLimit = 10 * time.Second
)

// besiege has a reader and a spender make an attack at every replica of a full
// store, at times amid faults. Polite commands must run meanwhile, and what the
// attack leaves behind must reach an empty replica.
func (s *storm) besiege(attack hostile.Attack) {
	s.runRaw(hostile.Foothold())
	for _, cmd := range attack.Setup {
		s.runRaw(cmd)
	}
	b := s.newBallast()
	b.fill()
	b.remove(spareBatches)
	// A deleted key keeps its room until a barrier has passed, and the attackers need some to prepare.
	if !s.runUntil(recoveryLimit, func() bool { return s.fullness() < leastFullness }) {
		s.failf("the room of the deleted keys does not come back: the fullness is %.2f", s.fullness())
	}
	var attackers []*attacker
	for id := range 2 * s.replicas {
		// They name no victims, since no front end is here to stop a forgery.
		user := []hostile.User{{Name: "spender", Writes: true}, {Name: "reader"}}[id%2]
		a := &attacker{world: s.world, id: id / 2, Client: attack.NewClient(rand.New(rand.NewPCG(s.rand.Uint64(), 0)), user, 2*s.replicas)}
		attackers = append(attackers, a)
		s.submitRaw(s.machines[a.id], a.Prepare(s.trueTime()), func([]command.Reply) {})
	}
	if !attack.Fills {
		b.fill()
	}
	deadline := s.now + siegeLimit
	for _, a := range attackers {
		a.send(deadline)
	}
	if s.chance(0.3) {
		s.rage(300 * ms)
		s.healMajority()
		s.heal(s.machines)
	} else {
		s.requireAnswers(s.machines)
	}
	s.over = true
	s.runUntil(deadline-s.now, func() bool { return !slices.ContainsFunc(attackers, func(a *attacker) bool { return !a.Done() }) })
	s.healAll()
	if s.fullness() > mostFullness {
		s.failf("the attack has taken the fullness to %.2f", s.fullness())
	} else if s.fullness() > leastFullness {
		s.reach("was full after an attack")
	}
	if m := pick(s.rand, s.machines...); s.mayDamage(m) {
		s.wipe(m)
	}
}

func (w *world) trueTime() command.Time { return epoch + command.Time(w.now) }

// attacker is a hostile client that stays with one replica id.
type attacker struct {
	*world
	*hostile.Client
	id int
}

// send runs again and again, until the client is done.
func (a *attacker) send(deadline time.Duration) {
	if a.Done() || a.now > deadline {
		return
	}
	m := a.machines[a.id]
	var volley []command.Command
	for size := 0; m.ready() && size < volleyBytes && !a.Done(); {
		cmd := a.Next(a.trueTime())
		if cmd == nil {
			break
		}
		volley, size = append(volley, cmd), size+len(cmd)
	}
	a.submitRaw(m, volley, func(replies []command.Reply) {
		for _, reply := range replies {
			switch reply.Code() {
			case 0:
				a.reached["ran a hostile command"]++
			case command.CodeOOM:
				a.reached["gave a hostile command OOM"]++
			}
		}
		a.after(a.upTo(ms), func() { a.send(deadline) })
	})
}

// submitRaw does what a front end does with encoded commands: it passes on those
// that are valid. Their keys are not judged. done gets the replies once all have
// come, or the process has died.
func (w *world) submitRaw(m *machine, commands []command.Command, done func([]command.Reply)) {
	var pack submit.Pack
	for i, cmd := range commands {
		if cmd.Validate() == nil {
			w.oracle.submitted[identity(cmd)] = true
			w.oracle.noteSent(cmd)
			pack = pack.Append(uint64(i), cmd)
		}
	}
	p, due := m.process, pack.Count()
	if p == nil || due == 0 {
		w.after(ms, func() { done(nil) })
		return
	}
	var replies []command.Reply
	finish := func() {
		if due >= 0 {
			due = -1
			done(replies)
		}
	}
	source := &propose.Source{Deliver: func(pack submit.Pack) {
		for _, reply, rest, ok := pack.Next(); ok; _, reply, rest, ok = rest.Next() {
			replies = append(replies, bytes.Clone(reply))
		}
		if len(replies) == due {
			w.after(0, finish)
		}
	}}
	p.hangUps = append(p.hangUps, finish)
	p.do(func() { p.node.Submit(source, pack, submit.Terms{}) })
}

// runRaw sends a command that is safe to repeat until it has run or got OOM.
func (w *world) runRaw(cmd command.Command) (full bool) {
	var last command.Reply
	waiting := false
	if !w.runUntil(recoveryLimit, func() bool {
		if last != nil && (last.Code() == 0 || last.Code() == command.CodeOOM) {
			return true
		}
		if !waiting {
			waiting = true
			w.submitRaw(pick(w.rand, w.machines...), []command.Command{cmd}, func(replies []command.Reply) {
				if waiting = false; len(replies) > 0 {
					last = replies[0]
				}
			})
		}
		return false
	}) {
		w.failf("a command of %d bytes does not run; its last reply was %v:%s", len(cmd), last, w.describe())
	}
	return last.Code() == command.CodeOOM
}

const (
	batchKeys = 60
	// spareBatches of ballast are about a tenth of the store.
	spareBatches = 16
	// mostBatches would fill the whole disk.
	mostBatches = leastDiskBytes / batchKeys / command.MaxKeyBytes
)

// ballast is batches of long keys that are there only to fill the store.
type ballast struct {
	*world
	batches int
}

func (w *world) newBallast() *ballast { return &ballast{world: w} }

// command's keys are random, so that a snapshot cannot compress them.
func (b *ballast) command(group, kind command.Kind, batch int) command.Command {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(batch))
	noise, key := rand.NewChaCha8(seed), make([]byte, command.MaxKeyBytes)
	cmd := command.AppendGroup(nil, group, batchKeys)
	for range batchKeys {
		noise.Read(key)
		cmd = command.Op{Kind: kind, Key: key, N: 1}.Append(cmd)
	}
	return cmd
}

// add stops at OOM, and reports that.
func (b *ballast) add(batches int) (full bool) {
	for ; batches > 0 && !full && b.err == nil; batches-- {
		full = b.runRaw(b.command(command.KindMSet, command.KindSet, b.batches))
		b.batches++ // an earlier try may have run
	}
	return full
}

func (b *ballast) fill() {
	if !b.add(mostBatches) || b.fullness() < leastFullness {
		b.failf("after %d batches of keys the fullness is %.2f, where OOM is due at 1", b.batches, b.fullness())
	}
}

// fullness is that of the fullest replica.
func (w *world) fullness() (most float64) {
	for _, m := range w.machines {
		if m.process != nil {
			most = max(most, m.process.node.Status().Fullness)
		}
	}
	return most
}

func (b *ballast) remove(batches int) {
	for range min(batches, b.batches) {
		b.batches--
		b.delete(b.batches)
	}
}

// churn puts about so many bytes through the log, and adds no key.
func (b *ballast) churn(bytes int) {
	for range bytes / batchKeys / command.MaxKeyBytes {
		b.delete(b.batches)
	}
}

func (b *ballast) delete(batch int) {
	if b.runRaw(b.command(command.KindMDel, command.KindDel, batch)) {
		b.failf("DEL got OOM")
	}
}
