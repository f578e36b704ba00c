package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// scout keeps in touch with the sources: the processes from which a Node may read history without being among
// their voters. A follower always has some. A voter has them only while it knows of an epoch that it has yet to reach.
type scout struct {
	*life
	watch *follow.Watch
	// cluster is the one that the watch is of. Only while the Node is blank is that not yet its own.
	cluster lineage.Name
	sources [roster.MaxSources]string
	// heardAt is when a source other than those of the flags last answered, or else when the Node took its seat.
	heardAt time.Duration
	// foreignAt is when each source was last found to be of another cluster.
	foreignAt [roster.MaxSources]time.Duration
	// tooOld are the voters whose format has no followers, and forked those that hold another history. The unproven may.
	tooOld, forked, unproven rejoin.Set
}

func (s *scout) watchCluster(name lineage.Name) {
	s.cluster, s.tooOld, s.watch = name, 0, follow.NewWatch(s.Protocol.Timeouts, s.rand().Uint64())
	s.watch.Enter(s.seat.voters.Epoch)
}

// isBehind reports that the cluster has had a change of members which is not in the base.
func (s *scout) isBehind() bool { return s.Handover.newest.Epoch > s.seat.voters.Epoch }

func (s *scout) isNeeded() bool { return !s.seat.votes() || s.isBehind() }

// majority is of the newest voters. None is enough while those are unknown.
func (s *scout) majority() int {
	return quorum.Majority(cmp.Or(len(s.Handover.newest.Members), 2*paxos.MaxReplicas))
}

// wanted has the old voters too, since only they may have the Stop as yet. It falls back on the flags.
func (s *scout) wanted() []string {
	if !s.isNeeded() {
		return nil
	}
	all := s.Handover.newest.Addresses()
	if s.isBehind() || all == nil || s.mayKnowOtherNames() && s.missesAVoter() || s.now-s.heardAt > s.Protocol.Timeouts.Stuck() {
		all = slices.Concat(all, s.seat.voters.Addresses(), s.Peers)
	}
	return slices.DeleteFunc(all, func(address string) bool { return address == s.Self.Address })
}

// mayKnowOtherNames reports that the flags may be this machine's names for the first voters. Or they are only out of date.
func (s *scout) mayKnowOtherNames() bool {
	return s.Handover.newest.Epoch == 0 && len(s.Handover.newest.Members) == len(s.Peers)
}

func (s *scout) missesAVoter() bool {
	return s.watch.Count(s.now, func(follow.Bulletin) bool { return true }) < len(s.Handover.newest.Members)
}

// preferOwnName calls one of the first voters by an address from the flags, once it has answered there.
func (n *Node) preferOwnName(id int, address string) {
	names := n.Handover.newest.Addresses()
	if id >= len(names) || slices.Contains(names, address) || slices.Contains(n.Peers, names[id]) {
		return
	}
	names[id] = address
	r := roster.Of(0, names)
	n.Handover.newest, n.Handover.first.voters, n.seat.voters, n.labelled, n.untied = r, r, r, 0, true
}

// chooseSources returns the links that it has changed. The others keep their numbers, and so their streams.
func (s *scout) chooseSources() (changed []int) {
	wanted := s.wanted()
	set := func(i int, address string) {
		s.sources[i], s.foreignAt[i], changed = address, 0, append(changed, roster.FirstSource+i)
		s.watch.Forget(roster.FirstSource + i)
	}
	for i, address := range s.sources {
		if address != "" && !slices.Contains(wanted, address) {
			set(i, "")
		}
	}
	for _, address := range wanted {
		if !slices.Contains(s.sources[:], address) {
			set(slices.Index(s.sources[:], ""), address)
		}
	}
	return changed
}

// amongForeigners reports that most sources are of other clusters.
func (s *scout) amongForeigners() bool {
	sources, foreign := 0, 0
	for i, at := range s.foreignAt {
		if s.sources[i] != "" {
			sources++
		}
		if at != 0 && s.now-at < s.Protocol.Timeouts.DeadWhenNoisy() {
			foreign++
		}
	}
	return foreign >= quorum.Majority(sources) && s.watch.Serving(s.now) == 0
}

// report tells the sources how this Node is, if that is due.
func (n *Node) report() {
	s := n.scout
	if n.now < s.watch.Due() || n.err != nil || !s.isNeeded() || n.playsDead() {
		return
	}
	if n.standing != blank && s.cluster != n.Name() {
		s.watchCluster(n.Name())
	}
	m := follow.Report{Identity: follow.Identity{Address: n.Self.Address}, Lag: n.lag(), NotReady: health.Behind, NewestFormat: n.Formats.Newest}
	if newest := n.Handover.newest; newest.Members != nil {
		m.WantsEpoch = newest.Epoch + 1
	}
	if f, follows := n.role.(*follower); follows {
		f.complete(&m)
	}
	if n.standing != blank {
		m.Disk, m.Base, m.WantsCheckpoint = n.Protocol.Disk, n.paxos.Base(), m.WantsCheckpoint || n.fetcher.awaitedCut() != 0
	}
	if m.WantsCheckpoint {
		n.saved.manager.Await(m.Base)
	}
	asked := s.watch.Ask(n.now, m)
	for i, address := range s.sources {
		if address != "" {
			n.sender.sendReport(roster.FirstSource+i, asked)
		}
	}
}

// hearSource takes in a frame that has come on a source's link.
func (n *Node) hearSource(from int, frame *Frame) {
	s := n.scout
	if !frame.name.Complete() || n.Name().Foreign(frame.name) || s.sources[from-roster.FirstSource] == "" {
		return
	}
	if b, ok := frame.body.(*follow.Bulletin); ok && n.standing == blank && b.Voters.Epoch != 0 {
		if joined := n.considerCluster(frame.name, b.Voters, true); !joined {
			return
		}
	}
	if frame.name != s.cluster {
		if s.watch.Serving(n.now) > 0 {
			return
		}
		s.watchCluster(frame.name)
	}
	if b, ok := frame.body.(*follow.Bulletin); ok {
		n.hearOfVoters(b.Voters)
	}
	if usable := s.checkFormat(frame); !usable {
		return
	}
	switch m := frame.body.(type) {
	case *follow.Bulletin:
		n.hearBulletin(from, m)
	case *catchup.Piece:
		if n.standing != blank {
			n.fetcher.hearPiece(from, m)
		}
	case *invitation:
		n.hearInvitation(from, m)
	}
}

func (n *Node) hearBulletin(from int, b *follow.Bulletin) {
	s := n.scout
	believed := n.standing == blank || n.paxos.SharesHistory(b.History)
	unproven := believed && n.mayHoldOnlyCopy() && !n.paxos.CanCompare(b.History)
	if b.Member && b.Epoch == n.Handover.newest.Epoch {
		s.forked.Put(b.ID, !believed)
		s.unproven.Put(b.ID, unproven)
	}
	if s.forked.Len() >= s.majority() {
		n.paxos.StopAsForked(n.seat.role())
	} else if (s.forked | s.unproven).Len() >= s.majority() {
		n.paxos.StopAsTooOld()
	}
	if !believed || unproven {
		n.Lost(from)
		return
	}
	if n.standing != blank {
		n.paxos.HearTip(b.Tip)
		n.keepFences(b.Fences...)
	}
	if address := s.sources[from-roster.FirstSource]; b.Member && b.Epoch == 0 && s.mayKnowOtherNames() && slices.Contains(n.Peers, address) {
		n.preferOwnName(b.ID, address)
	}
	if s.watch.Hear(n.now, from, b); b.Member && n.Handover.newest.Find(s.sources[from-roster.FirstSource]) != roster.Nobody {
		s.heardAt = n.now
	}
}

// mayHoldOnlyCopy reports a follower whose state is not one that these voters have just given it.
func (n *Node) mayHoldOnlyCopy() bool {
	return n.standing != blank && !n.saved.hollow() && !n.Handover.filling && !n.seatUnder(n.Handover.newest).votes()
}

// checkFormat ends a blank Node whose cluster cannot be followed yet. One voter may only be late to hear of
// the new format, and founders can have their cluster's name before they know its format.
func (s *scout) checkFormat(frame *Frame) (usable bool) {
	tooOld := frame.format < follow.LeastFormat
	if b, ok := frame.body.(*follow.Bulletin); ok {
		s.tooOld.Put(b.ID, tooOld && b.Member)
	}
	if s.standing == blank && s.tooOld.Len() >= s.majority() {
		s.stop(fmt.Errorf("%w, and the cluster is in format %d: run 'tallyhouse activate' first", ErrNoFollowersYet, frame.format))
	}
	if tooOld {
		return false
	}
	return s.learnFormat(frame.format)
}

// lag is the age of the copy. Until it has once been level, that goes by its last barrier, if it has passed any.
func (n *Node) lag() time.Duration {
	if at, known := n.scout.watch.CurrentAt(); known {
		return n.now - at
	}
	if n.standing == blank || n.executor.Summary().Clock == 0 {
		return n.now - n.Handover.currentAt
	}
	return max(time.Duration(n.env.Wall()-n.executor.Summary().Clock)+n.scout.clockOffset(), n.now-n.Handover.currentAt)
}

// clockOffset is how far the cluster's time is ahead of this machine's clock, or zero if that is not known.
func (s *scout) clockOffset() time.Duration {
	if now, known := s.watch.Time(s.env.Now()); known {
		return time.Duration(now - s.env.Wall())
	}
	return 0
}
