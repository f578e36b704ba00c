package joining

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file keeps a replica apart from other clusters, and from a process that has replaced it.
// beacon/name.go gives the rules.

// ErrForeign ends a replica that was started on another cluster's folder.
var ErrForeign = errors.New("the folder belongs to another cluster than the other replicas do; " +
	"use this replica's own folder, or an empty one (to restore a backup, stop every replica and restore the same file on all, with the same release and flags)")

// IdentityCheck decides, by their names, formats and histories, which peers a voter listens to.
type IdentityCheck struct {
	shared  *shared.State
	local   *localcopy.Copy
	beacons *beacon.Exchange
	sender  *frames.Sender
	sources *discovery.Sources
	// followRooms is called when a peer has other bounds than it was known to.
	followRooms func()

	// toldOfOldPeer means that a peer in a format which is too old has been logged.
	toldOfOldPeer bool
	// toldOfCopy has a bit for each peer whose other history has been logged.
	toldOfCopy uint8
}

// NewIdentityCheck returns one that has heard no peer.
func NewIdentityCheck(state *shared.State, local *localcopy.Copy, beacons *beacon.Exchange, out *frames.Sender,
	sources *discovery.Sources, followRooms func()) *IdentityCheck {
	return &IdentityCheck{shared: state, local: local, beacons: beacons, sender: out, sources: sources, followRooms: followRooms}
}

// ForgetPeers is for another epoch, in which the ids are others'.
func (c *IdentityCheck) ForgetPeers() { c.toldOfCopy = 0 }

// HearBeacon takes no more than the name from a beacon that bears another.
func (c *IdentityCheck) HearBeacon(from int, name lineage.Name, b *beacon.Beacon) {
	c.beacons.Names.Hear(c.shared.Now, from, name, b.Voting)
	if c.shared.Standing == shared.Blank {
		return
	}
	if ours := c.shared.Name(); !ours.Complete() && name.Complete() && !ours.Foreign(name) {
		c.considerName(name, b.You)
	} else if ours.Complete() && !name.Complete() && !ours.Foreign(name) {
		// A founder's folder has voted on no command, so it is as little worth waiting for as an empty one.
		c.local.Paxos.NoteLost(from, true)
	}
	if name != c.shared.Name() {
		return
	}
	if stopped := c.stopBesideEarlierRelease(from, b); stopped {
		return
	}
	if !name.Complete() {
		c.local.Paxos.FoundInAtMost(b.NewestFormat)
	}
	witness := b.You.Witness
	witness.Ignored = witness.Ignored && c.beacons.Echoes(b) // or else that is about another process's folder
	if c.local.Paxos.HearWitness(from, witness); c.local.Paxos.Contradicts(witness) {
		c.beacons.Reject(from, b)
		c.tellOfCopy(from)
	}
	if !c.local.Paxos.Believes(b.You.Witness) {
		return
	}
	// A very old disk may trust itself still. Then only its answer to a detour says that it is lost.
	if !b.You.Trusted || !c.local.Paxos.LooksVeryOld(from) {
		c.local.Paxos.NoteLost(from, !b.You.Trusted)
	}
	if roomChanged := c.beacons.Hear(c.shared.Now, from, b); roomChanged {
		c.followRooms()
	}
}

func (c *IdentityCheck) tellOfCopy(peer int) {
	if c.toldOfCopy&(1<<peer) == 0 {
		c.toldOfCopy |= 1 << peer
		c.shared.Log.Error("ignoring a peer that holds a different history, as a copy of a folder does that has run elsewhere; stop it before any other replica restarts", "peer", peer)
	}
}

// considerName is for a founder that hears of a cluster which was founded from the same state.
func (c *IdentityCheck) considerName(name lineage.Name, known beacon.Acquaintance) {
	vouched := known.VouchesFor(c.shared.Protocol.Disk)
	if voting, _ := c.beacons.Names.VotingCluster(c.shared.Now); !vouched && voting != name {
		return
	}
	if !vouched && known.Trusted {
		// Package rejoin will find that the disk has forgotten what it promised.
		c.shared.Log.Warn("this folder was formatted by init or restore, but the cluster is running already; it joins as an empty one would", "cluster", name)
	}
	if known.Reserved == 0 && !c.local.Log.Vouched {
		// Another disk may have voted under this id, with replicas that are silent now. This
		// one would then be as good as an old copy of that, so it counts as after a reboot.
		if !c.shared.CameLate {
			c.shared.Trace.Print(tracelog.Late)
		}
		// Or the peer is all that is left of an older cluster, and the other founders are about to start.
		if c.shared.CameLate = true; c.shared.Protocol.StrictStart && !c.beacons.Names.MostBear(c.shared.Now, name) {
			return
		}
		c.local.Paxos.Doubt()
	}
	c.shared.Trace.Print("took its cluster's name from a peer")
	c.beacons.Adopt(name)
}

// SendBeacon adds what this replica knows of the receiver.
func (c *IdentityCheck) SendBeacon(to int, b beacon.Beacon) {
	b.You.Witness, b.You.Reserved, b.You.Trusted = c.local.Paxos.Knows(to)
	c.sender.SendBeacon(to, b)
}

// StopAmongForeigners tells the operator of a folder that is out of place. A process that
// has joined is in the right one, whoever else turns up. One that knows of later voters cannot go by the addresses of earlier ones.
func (c *IdentityCheck) StopAmongForeigners() {
	if c.shared.Handover.Joined || !c.beacons.Names.AmongForeigners(c.shared.Now) {
		return
	}
	if c.shared.Standing == shared.Blank || !c.local.Paxos.State().Member && !c.sources.IsBehind() {
		c.shared.Trace.Print("found itself in another cluster")
		c.shared.Stop(ErrForeign)
	}
}

// ForgetChild follows the loading of a state. If that is a parent's, the label or an earlier Node may know
// of a child's voters. But only the log says whether this disk has founded it.
func (c *IdentityCheck) ForgetChild() error {
	if !c.shared.Name().Foreign(c.shared.Label.Label().Name) && !c.shared.Name().Foreign(c.shared.Handover.Child) {
		return nil
	}
	c.shared.Handover.Newest, c.shared.Handover.Child = roster.Roster{}, lineage.Name{}
	if c.shared.Label.Label().Voters == "" {
		return nil
	}
	return c.shared.Label.SaveVoters(roster.Roster{}, c.shared.Self.Address)
}

func (c *IdentityCheck) HearVacancy(from int, name lineage.Name) {
	if c.shared.Standing == shared.Blank || c.shared.Name().Foreign(name) {
		return
	}
	c.local.Paxos.NoteLost(from, true)
	c.beacons.HearVacancy(c.shared.Now, from)
}
