package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// layout says which master of a Redis Cluster has which slots, in their order. A single server has none.
type layout []slotRange

type slotRange struct {
	first, last int
	master      redis.ClusterNode
}

var errResharding = errors.New("slots are moving between its masters, so keys would be missed: finish that, and import again")

// layoutOf fails unless a scan of the layout's masters will see every key.
func layoutOf(ctx context.Context, given redis.Options) (layout, error) {
	server := connect(given)
	defer server.Close()
	l, err := askSlots(ctx, server)
	if err != nil && isSingle(ctx, server, err) {
		return nil, nil
	} else if err != nil {
		return nil, blame("Redis", server, err)
	}
	for _, master := range l.masters(given) {
		if err := l.confirmWith(ctx, master); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// isSingle takes only the server's word for it. That a user may not ask for slots does not show that there are none.
func isSingle(ctx context.Context, server *redis.Client, ofSlots error) bool {
	if hasCode(ofSlots, "ERR This instance has cluster support disabled") {
		return true
	}
	hello, _ := server.Do(ctx, "HELLO", 2).Slice() // which needs no rights
	if at := slices.Index(hello, "mode"); at >= 0 && at+1 < len(hello) {
		return hello[at+1] == "standalone"
	}
	return strings.Contains(server.Info(ctx, "cluster").Val(), "cluster_enabled:0")
}

func askSlots(ctx context.Context, server *redis.Client) (l layout, err error) {
	//lint:ignore SA1019 Redis 6 has no CLUSTER SHARDS.
	slots, err := server.ClusterSlots(ctx).Result()
	if err != nil {
		return nil, withRightsNeeded(err)
	}
	for _, s := range slots {
		if len(s.Nodes) == 0 {
			return nil, fmt.Errorf("it names no master for slot %d", s.Start)
		}
		if host, port, _ := net.SplitHostPort(s.Nodes[0].Addr); host == "" { // which stands for the one that was asked
			host, _, _ = net.SplitHostPort(server.Options().Addr)
			s.Nodes[0].Addr = net.JoinHostPort(host, port)
		}
		l = append(l, slotRange{s.Start, s.End, s.Nodes[0]})
	}
	if len(l) == 0 {
		return nil, errors.New("it is a node of a cluster, and knows of no slots")
	}
	slices.SortFunc(l, func(a, b slotRange) int { return cmp.Compare(a.first, b.first) })
	return l, nil
}

func withRightsNeeded(err error) error {
	if hasCode(err, "NOPERM") {
		return fmt.Errorf("%w; to find all of a cluster's keys, the user needs +cluster|slots and +cluster|nodes", err)
	}
	return err
}

// confirmWith asks a master, since only that knows whether it has begun to give a slot away.
func (l layout) confirmWith(ctx context.Context, options redis.Options) error {
	master := connect(options)
	defer master.Close()
	nodes, err := master.ClusterNodes(ctx).Result()
	if err != nil {
		return blame("Redis", master, withRightsNeeded(err))
	}
	const leaving, arriving = "->-", "-<-"
	own, err := askSlots(ctx, master)
	if err == nil && (!own.equal(l) || strings.Contains(nodes, leaving) || strings.Contains(nodes, arriving)) {
		err = errResharding
	}
	return blame("Redis", master, err)
}

func (l layout) equal(other layout) bool {
	return slices.EqualFunc(l, other, func(a, b slotRange) bool {
		return a.first == b.first && a.last == b.last && a.master.ID == b.master.ID
	})
}

// masters returns the servers to scan, each once.
func (l layout) masters(given redis.Options) (all []redis.Options) {
	if l == nil {
		return []redis.Options{given}
	}
	for _, r := range l {
		if !slices.ContainsFunc(all, func(known redis.Options) bool { return known.Addr == r.master.Addr }) {
			master := given
			master.Addr, master.TLSConfig = r.master.Addr, alsoFor(r.master.Addr, given.TLSConfig)
			all = append(all, master)
		}
	}
	return all
}

// alsoFor accepts a certificate for a node's own host too. Some clusters have one for each node, and others one for the name that was given.
func alsoFor(addr string, given *tls.Config) *tls.Config {
	if given == nil || given.InsecureSkipVerify {
		return given
	}
	host, _, _ := net.SplitHostPort(addr)
	config := given.Clone()
	config.InsecureSkipVerify = true // since the built-in check takes only one name
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		check := x509.VerifyOptions{DNSName: cmp.Or(given.ServerName, host), Roots: given.RootCAs, Intermediates: x509.NewCertPool()}
		if leaf.VerifyHostname(host) == nil {
			check.DNSName = host
		}
		for _, signer := range state.PeerCertificates[1:] {
			check.Intermediates.AddCert(signer)
		}
		_, err := leaf.Verify(check)
		return err
	}
	return config
}
