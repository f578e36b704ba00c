package resp

import (
	"crypto/sha1"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
)

// Announcement is what an edge tells clients in Cluster mode (cluster.go) and Sentinel mode (sentinel.go):
// that one master at one address has all the keys. Every edge takes every command, so that is true whatever groups
// lie behind it. It also never changes. A client that hears of a new master drops its connections, and
// sends again what was unanswered on them.
type Announcement struct {
	address endpoint // zero if none was given
	masters []string
}

// endpoint is an address as a client is to dial it.
type endpoint struct {
	host string
	port uint16
}

// plainName has nothing that would break the lines of CLUSTER NODES.
var plainName = regexp.MustCompile(`^[\w.-]{1,253}$`)

// NewAnnouncement takes the address by which clients reach the edge, and the names that SENTINEL MASTERS lists.
// With an empty address, both modes are refused.
func NewAnnouncement(address string, masters []string) (*Announcement, error) {
	a := &Announcement{masters: masters}
	if address == "" {
		return a, nil
	}
	host, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if ip := net.ParseIP(host); err != nil || port == 0 || ip.IsUnspecified() || ip == nil && !plainName.MatchString(host) {
		return nil, fmt.Errorf("--announce is the host and port that clients dial, such as quotas.example.com:7379, and not %q", address)
	}
	a.address = endpoint{host, uint16(port)}
	return a, nil
}

// Both texts say "cluster", from which rueidis learns to go on as with one server.
var (
	errNotAnEdge = errors.New("ERR a replica serves neither Cluster mode nor Sentinel mode: connect to an edge")
	errNoAddress = errors.New("ERR for Cluster mode or Sentinel mode, start the edge with --announce HOST:PORT, the address that clients dial")
)

// master returns the address at which clients find the master. An edge never guesses it, because it cannot see a load balancer.
// Edges behind one would each guess their own, and go-redis would take every new answer for a failover, and resend what has run.
func (a *Announcement) master() (endpoint, error) {
	switch {
	case a == nil:
		return endpoint{}, errNotAnEdge
	case !a.hasAddress():
		return endpoint{}, errNoAddress
	}
	return a.address, nil
}

func (a *Announcement) hasAddress() bool { return a != nil && a.address != endpoint{} }

func (e endpoint) portText() string { return strconv.Itoa(int(e.port)) }

// id is a node's name in Redis's form. The edges behind one address share it.
func (e endpoint) id() string { return fmt.Sprintf("%x", sha1.Sum([]byte(e.host+":"+e.portText()))) }
