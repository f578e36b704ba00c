package frame

import "github.com/tallyhouse/tallyhouse/internal/base/wire"

// maxVoters is the size of the largest cluster.
const maxVoters = 7

// VoterList says where a cluster's clients find it, once its members have changed or are about to.
type VoterList struct {
	// Epoch counts the changes of the Cluster's members.
	Cluster, Epoch uint64
	// FromVoter is false if the sender is a follower.
	FromVoter bool
	// Present is empty until the first change. Planned are those who may be next.
	Present, Planned []string
	// HTTP has the present ones' ports for operators.
	HTTP []string
}

// Encode returns the payload of a Voters frame.
func (v *VoterList) Encode() []byte {
	var w wire.Writer
	w.Uint(v.Cluster)
	w.Uint(v.Epoch)
	w.Bool(v.FromVoter)
	for _, addresses := range [][]string{v.Present, v.Planned, v.HTTP} {
		w.Int(len(addresses))
		for _, address := range addresses {
			w.Bytes([]byte(address))
		}
	}
	return w
}

// ReadVoterList ignores whatever a later release adds.
func ReadVoterList(payload []byte) (*VoterList, error) {
	r := wire.NewReader(payload)
	v := &VoterList{Cluster: r.Uint(), Epoch: r.Uint(), FromVoter: r.Bool()}
	for _, addresses := range []*[]string{&v.Present, &v.Planned, &v.HTTP} {
		for range r.Below(maxVoters + 1) {
			*addresses = append(*addresses, string(r.Bytes()))
		}
	}
	if r.Err() != nil {
		return nil, ErrMalformed
	}
	return v, nil
}
