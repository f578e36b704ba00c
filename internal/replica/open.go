package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/disk"
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/quota"
	"github.com/tallyhouse/tallyhouse/internal/wal"
)

// errDamaged covers what passes its checksums and still makes no sense.
var errDamaged = errors.New("the folder is damaged")

// Open loads the newest snapshot and replays the log. It blocks while it does.
// An empty or damaged folder gives a blank Node, which waits for the cluster.
func Open(s Settings, env Env) (*Node, error) {
	s.Protocol.LaneBytes = s.Bounds.LaneBytes
	// A folder that this process has held ever since it joined is not an old one.
	s.Protocol.StrictStart = s.Protocol.StrictStart && !s.Totals.joined
	n := newNode(s, env)
	err := n.recover()
	if err == nil {
		return n, nil
	}
	n.Close()
	damaged := slices.ContainsFunc([]error{errDamaged, disk.ErrDamaged, wal.ErrDamaged, checkpoint.ErrDamaged},
		func(kind error) bool { return errors.Is(err, kind) })
	switch {
	case !damaged && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case s.Protocol.Replicas == 1 && damaged:
		return nil, fmt.Errorf("%w; with no other replica to repair it from, restore a backup", err)
	case s.Protocol.Replicas == 1:
		return nil, errors.New("the folder is not formatted, and there is no other replica to join: run init first")
	case damaged:
		s.reached("found its disk damaged")
		s.Log.Error("the folder is damaged; it will be rebuilt once a majority of the other replicas is running", "cause", err)
	default:
		s.Log.Info("the folder is empty; waiting for a majority of the other replicas (to found a cluster, run init)")
	}
	blank := newNode(s, env)
	blank.cluster = n.cluster
	return blank, nil
}

func (n *Node) recover() error {
	l, err := readLabel(n.Folder)
	if err != nil {
		return err
	}
	if l.id != n.Protocol.ID || l.replicas != n.Protocol.Replicas {
		return fmt.Errorf("the folder belongs to replica %d of %d, not to replica %d of %d",
			l.id, l.replicas, n.Protocol.ID, n.Protocol.Replicas)
	}
	if l.retired {
		return fmt.Errorf("%w; to run this one instead, stop that one and empty this folder", paxos.ErrSuperseded)
	}
	n.cluster, n.Protocol.Disk = l.cluster, l.salt
	if n.store, err = checkpoint.Open(n.Folder); err != nil {
		return err
	}
	if n.log, err = wal.Open(n.Folder, wal.Options{FileBytes: n.Bounds.LogFileBytes, MaxBytes: n.Bounds.LogBytes, Salt: l.salt}); err != nil {
		return err
	}
	n.machine = quota.NewMachine(n.Bounds.Machine)
	n.admission = n.machine.NewAdmission(n.Protocol.Replicas)
	cover, err := n.loadSnapshot()
	if err != nil {
		return err
	}
	if n.Observer != nil {
		n.Observer.Resumed(cover.Base)
	}
	n.paxos = paxos.New(n.Protocol, cover, (*host)(n))
	return n.replayLog()
}

func (n *Node) loadSnapshot() (paxos.Cover, error) {
	snapshot := n.store.Newest()
	if snapshot == nil {
		return paxos.Cover{}, nil
	}
	cover, err := paxos.ParseCover(snapshot.Cover)
	if err != nil || len(snapshot.Digests) != n.Bounds.Machine.Chunks {
		return cover, fmt.Errorf("%w: the manifest of checkpoint %d", errDamaged, snapshot.ID)
	}
	if snapshot.RawBytes > n.Bounds.Machine.MaxSnapshotBytes {
		return cover, fmt.Errorf("the keys take %d bytes on disk, and --max-disk leaves room for %d: raise it",
			snapshot.RawBytes, n.Bounds.Machine.MaxSnapshotBytes)
	}
	n.adopt(cover.Identity)
	n.noteCheckpoint(snapshot)
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	return cover, n.env.Each(len(snapshot.Digests), func(index int) error {
		packed, err := snapshot.Packed(index)
		if err != nil {
			return err
		}
		chunk := buffers.Get().(*[]byte)
		defer buffers.Put(chunk)
		if *chunk, err = checkpoint.Unpack((*chunk)[:0], packed); err == nil {
			err = n.machine.Load(index, *chunk)
		}
		if err != nil {
			return fmt.Errorf("%w: chunk %d of checkpoint %d: %v", errDamaged, index, snapshot.ID, err)
		}
		return nil
	})
}

func (n *Node) replayLog() error {
	n.replaying = true
	n.index.note(n.paxos.Base(), n.logStart)
	end, err := n.log.Replay(n.logStart, func(at wal.Position, group []byte) error {
		n.logEnd, n.durableEnd = at, wal.After(at, len(group))
		err := n.paxos.Replay(at, bytes.Clone(group), func(capturing bool) {
			n.restatedAt = at
			// The capture that the last life began starts again at the same
			// barrier: the log may have no room to reach another.
			if capturing && at > n.logStart {
				n.beginCapture(at)
			}
		})
		if err != nil {
			return fmt.Errorf("%w: %v", errDamaged, err)
		}
		n.indexHistory()
		for n.capture != nil && n.machine.KeptBytes() > n.Bounds.KeptBytes/2 && n.err == nil {
			n.advanceCapture()
		}
		return n.err
	})
	if err != nil {
		return err
	}
	n.replaying = false
	n.logEnd, n.durableEnd = end, end
	n.now = n.env.Now()
	n.releaseLog()
	n.paxos.Start(n.now, end)
	return nil
}

// retire ends a Node that has been superseded.
func (n *Node) retire() {
	n.stop(paxos.ErrSuperseded)
	l := label{id: n.Protocol.ID, replicas: n.Protocol.Replicas, cluster: n.cluster, retired: true}
	n.background(SnapshotWorker, func() error { return l.write(n.Folder) }, nil)
}

// Close frees a Node that is Idle.
func (n *Node) Close() {
	if n.log != nil {
		n.log.Close()
	}
	if n.store != nil {
		n.store.Close()
	}
	if n.machine != nil {
		n.machine.Close()
	}
}
