// Package certs is the operator's tool that makes and renews a cluster's certificates.
package certs

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// Request says which certificates a cluster needs.
type Request struct {
	// Dir holds the authority, which is made if there is none, and gets the certificates.
	Dir string
	// ReplicaHosts and FollowerHosts have an item for each process, and EdgeHosts are shared by all
	// the edges. An item may join several names with a plus sign.
	ReplicaHosts, FollowerHosts, EdgeHosts []string
	Lifetime                               time.Duration
}

// Issue writes the certificates, and prints the flags that each process should get.
func (r Request) Issue(w io.Writer) error {
	authority, err := auth.OpenAuthority(r.Dir)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "FOR\tHOSTS\tFLAGS")
	for _, subject := range r.subjects() {
		files, err := authority.Issue(subject)
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\t--tls-cert %s --tls-key %s --tls-ca %s\n",
			subject.Name, strings.Join(subject.Hosts, ","), files.Cert, files.Key, files.CA)
	}
	return nil
}

func (r Request) subjects() (all []auth.Subject) {
	// Probes and operators on the machine itself dial these.
	local := []string{"localhost", "127.0.0.1"}
	hosts := func(given ...string) []string {
		names := strings.Split(strings.Join(given, "+"), "+")
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, local))))
	}
	for id, names := range r.ReplicaHosts {
		all = append(all, auth.Subject{Name: fmt.Sprint("replica", id), Hosts: hosts(names), Replica: true, Lifetime: r.Lifetime})
	}
	for i, names := range r.FollowerHosts {
		all = append(all, auth.Subject{Name: fmt.Sprint("follower", i), Hosts: hosts(names), Follower: true, Lifetime: r.Lifetime})
	}
	if len(r.EdgeHosts) > 0 {
		all = append(all, auth.Subject{Name: "edge", Hosts: hosts(r.EdgeHosts...), Lifetime: r.Lifetime})
	}
	return all
}
