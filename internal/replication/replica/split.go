package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file is the parent's side of a split, and child.go the child's. docs/internals/split.md has the whole.

// SplitStep is a request for one step.
type SplitStep struct {
	Verb slot.Verb `json:"verb"`
	// It takes the ownership From one version to another, and so is taken at most once.
	From    uint64 `json:"from"`
	Version uint64 `json:"version"`

	Prefixes  []string `json:"prefixes,omitempty"`
	Slots     slot.Set `json:"slots,omitempty"`
	Followers []string `json:"followers,omitempty"`
	// KeepMembers is slot.Step's.
	KeepMembers bool `json:"keep_members,omitempty"`
	// ChildLost is an operator's word that the child which is to be replaced will never run again.
	ChildLost bool `json:"child_lost,omitempty"`
}

// ErrNoStep marks the obstacles to an Amendment that waiting will not remove.
var ErrNoStep = errors.New("that step of the split has not been taken")

var (
	errStepProposed = errors.New("a step of the split has been proposed, and may yet be taken")
	ErrOtherVersion = errors.New("this replica has other slots than the step is to follow")
)

// Amendment is a SplitStep on its way.
type Amendment struct {
	SplitStep
	preparation members.Preparation
	// proposer is the Node that has proposed the barrier, if one has, at that position of its lane.
	proposer *Node
	position uint64
}

// Advance takes it further. It returns nil once the step is in force here, and until then why it is not.
func (a *Amendment) Advance(n *Node) error {
	if n.shared.Standing == shared.Blank || n.shared.Err != nil {
		return shared.ErrLoading
	}
	switch version := n.Ownership().VersionOrZero(); {
	case version == a.Version && a.Version != a.From:
		return nil
	case version != a.From:
		return ErrOtherVersion
	case !n.shared.Membership.Votes():
		return propose.ErrFollower
	case a.proposer == n && n.paxos.Settled() < a.position:
		return errStepProposed
	case !n.local.Barriers.Orderly() || !n.local.Room.ForBatch():
		return errors.New("this replica is not in touch with a working majority")
	case a.ChildLost && n.Ownership().MayHaveOldChild(n.paxos.Format()):
		return fmt.Errorf("%w; %w", slot.ErrOldChild, ErrNoStep)
	case n.local.InOldFormat() && n.Ownership().Stage() != slot.StageCeded && a.Verb != slot.VerbUndo && a.Verb != slot.VerbConclude:
		return fmt.Errorf("no split begins below format %d: finish the upgrade with 'tallyhouse activate'; %w", n.shared.Formats.Served, ErrNoStep)
	}
	return a.propose(n)
}

func (a *Amendment) propose(n *Node) error {
	step := slot.Step{Verb: a.Verb, Version: a.Version, Cluster: n.Name().Cluster, Prefixes: a.Prefixes, Child: slot.Child{Ranges: a.Slots}}
	step.KeepMembers = a.KeepMembers
	step.KeepNumber = n.paxos.Format() >= format.Eleven
	if a.Verb.NamesMembers() {
		members, obstacle := a.gather(n)
		if obstacle != nil {
			return obstacle
		}
		step.Child.Members = string(members.Encode())
		for _, m := range members.Members {
			step.Child.Addresses = append(step.Child.Addresses, m.Clients)
		}
	}
	next, err := n.Ownership().After(step)
	if err != nil {
		return fmt.Errorf("%w; %w", err, ErrNoStep)
	}
	a.proposer, a.position = n, n.paxos.ProposeAmendment(next.Encode(), int64(n.beacons.Time.Stamp(n.executor.Summary().Clock)))
	n.shared.Trace.Print("proposed to " + string(a.Verb))
	return errStepProposed
}

// gather returns the child's voters, once they are ready.
func (a *Amendment) gather(n *Node) (founding roster.Roster, err error) {
	err = cmp.Or(roster.CheckAddresses(a.Followers), roster.CheckSize(len(a.Followers)))
	if slices.ContainsFunc(a.Followers, func(address string) bool { return n.shared.Membership.Voters.Find(address) != roster.Nobody }) {
		err = errors.New("a voter cannot be in the new group too")
	}
	if err != nil {
		return founding, fmt.Errorf("%w; %w", err, ErrNoStep)
	}
	if a.Verb == slot.VerbReplace && !a.ChildLost && !n.members.ChildHasMissed() {
		return founding, errors.New("the new group may have begun to serve")
	}
	a.preparation.Addresses, a.preparation.Apart = a.Followers, true
	if founding, err = a.preparation.Advance(n.members); errors.Is(err, members.ErrUnchanged) {
		err = fmt.Errorf("%w, and %w", err, ErrNoStep)
	}
	return founding, err
}

// SplitState is what a voter tells the split command.
type SplitState struct {
	Cluster uint64 `json:"cluster"`
	// Now is the cluster's time.
	Now       uint64           `json:"now"`
	Ownership []byte           `json:"ownership"`
	Voters    []SplitVoter     `json:"voters"`
	Followers []FollowerStatus `json:"followers"`
	// Tenants has the prefixes of each that is configured.
	Tenants map[string][]string `json:"tenants"`
	// ChildMissed means that the child may be replaced without loss.
	ChildMissed bool `json:"child_missed"`
}

// SplitVoter is one of the Voters.
type SplitVoter struct {
	roster.Contact
	AtWork bool `json:"at_work"`
}

// SplitAnswer has the state after a step, or the reason why that will not be taken.
type SplitAnswer struct {
	State   SplitState `json:"state"`
	Refusal string     `json:"refusal,omitempty"`
}

func (n *Node) SplitState() SplitState {
	state := SplitState{
		Cluster: n.Name().Cluster, Now: uint64(n.Stamp()), Ownership: []byte(n.local.Slots.Encoded), Followers: n.Status().Followers,
		Tenants: map[string][]string{}, ChildMissed: n.members.ChildHasMissed(),
	}
	for id, m := range n.shared.Membership.Voters.Members {
		state.Voters = append(state.Voters, SplitVoter{m.Contact, n.members.IsAtWork(id)})
	}
	for _, t := range n.shared.CurrentTenants().All() {
		state.Tenants[t.Name] = t.Prefixes
	}
	return state
}

func (n *Node) WhyNotServing() error {
	if n.NotReady().Works() {
		return nil
	}
	return fmt.Errorf("it is not ready (%s)", n.NotReady().Explain())
}

// Tidying waits until a replica has freed the keys of other groups, and most voters have then merged the same checkpoint.
type Tidying struct{ after uint64 }

// Advance reports whether that is so.
func (t *Tidying) Advance(n *Node) (done bool) {
	if !n.NotReady().Works() || !n.shared.Membership.Votes() || n.local.Slots.Unapplied > 0 || n.executor.Summary().Shedding {
		return false
	}
	if t.after == 0 {
		t.after = n.local.Barriers.WantCheckpoint()
		n.local.Digests.Await(t.after)
	}
	n.local.Digests.AskAgain()
	return n.local.Digests.ConfirmedAt > t.after
}

// SurveyAnswer is what one voter has seen.
type SurveyAnswer struct {
	Cluster uint64      `json:"cluster"`
	ID      int         `json:"id"`
	Survey  slot.Survey `json:"survey"`
	// SawHolds means that it has looked for the holds that span slots. The split command of version 0.3 requires that.
	SawHolds bool `json:"saw_holds"`
}
