package groups

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

func oneCluster(replicas int) local.Config {
	config := threeGroups(replicas)
	config.Groups = 1
	return config
}

func follow(t *testing.T, c *local.Cluster, voters []*local.Process) []*local.Process {
	t.Helper()
	followers, err := c.AddFollowers(voters, len(voters))
	must(t, err)
	must(t, c.Start(localtest.Context(t)))
	return followers
}

func splitOf(group []*local.Process, flags ...string) []string {
	return append([]string{"split", "--http", local.Join(group, local.HTTP), "--watch", "500ms", "--unpinned"}, flags...)
}

// fill makes a counter with a hold for each of so many customers.
func fill(t *testing.T, edge gateway, customers int) {
	pipe := edge.Pipeline()
	for i := range customers {
		pipe.Set(t.Context(), fmt.Sprint("c", i), 100, 0)
		pipe.Do(t.Context(), "TH.RESERVE", fmt.Sprint("c", i), "h", 30, 600_000)
	}
	_, err := pipe.Exec(t.Context())
	must(t, err)
}

func keysOn(t *testing.T, p *local.Process) int64 {
	s, err := p.Status(t.Context())
	must(t, err)
	return s.Keys
}

func TestAClusterGrowsToThreeGroupsAndIsRestored(t *testing.T) {
	t.Parallel()
	const customers, keys = 3000, 3004
	c := localtest.Start(t, oneCluster(1))
	edge, goClient := connect(t, c.Edges[0]), dial(t, c.List(local.RESP))
	fill(t, edge, customers)
	edge.expect("TH.ONCE id 600000 INCRBY {a} 5", "5", "TH.ONCE old 600000 INCRBY {a} 1", "6")
	edge.expect("TH.DEBIT {a}before 1", "[0 0]")
	for _, tag := range tags {
		edge.expect("SET "+tag+"call 100", "OK", "TH.HOLD "+tag+"h 600000 DEBIT "+tag+"call 30", "[1")
	}
	seen, cursor := edge.Scan(t.Context(), 0, "", 100).Val()

	child := follow(t, c, c.Replicas)
	tool(t, true, "slots 8192-16383 now belong to", splitOf(c.Replicas)...)
	edge.expect("TH.ONCE id 600000 INCRBY {a} 5", "5", "TH.FORGET old", "1", "TH.ONCE old 600000 INCRBY {a} 1", "7", "MGET {a} {b}", "CROSSSLOT")
	connect(t, c.Replicas[0]).expect("GET {a}", "WRONGGROUP")
	edge.expect("TH.DEBIT {a}after 1", "[0 0]")
	wantEvents(t, &client.EventQuery{}, "refused {a}after, refused {a}before", false, goClient)
	for more := []string(nil); cursor != 0; seen = append(seen, more...) {
		more, cursor = edge.Scan(t.Context(), cursor, "", 100).Val()
	}
	if slices.Sort(seen); len(slices.Compact(seen)) != keys {
		t.Errorf("a scan across the split saw %d keys", len(seen))
	}

	grandchild := follow(t, c, child)
	tool(t, true, "slots 12288-16383 now belong to", splitOf(child)...)
	if first, second, third := keysOn(t, c.Replicas[0]), keysOn(t, child[0]), keysOn(t, grandchild[0]); first+second+third != keys || third < customers/5 {
		t.Errorf("the groups keep %d, %d and %d keys", first, second, third)
	}
	if got, err := goClient.Incr(t.Context(), "{a}", 1); got != 8 {
		t.Errorf("the Go client got %d, %v", got, err)
	}

	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	backup, config := filepath.Join(t.TempDir(), "backup"), threeGroups(1)
	tool(t, true, "", "backup", backup, "--http", c.Replicas[0].HTTP+"/"+child[0].HTTP+"/"+grandchild[0].HTTP)
	config.Backup = backup
	for _, store := range []*local.Cluster{c, localtest.Start(t, config)} {
		edge = connect(t, store.Edges[0])
		edge.expect("INCR {a}", "9", "DBSIZE", fmt.Sprint(keys))
		for _, tag := range tags {
			edge.expect("TH.HOLD "+tag+"h 600000 DEBIT "+tag+"call 30", "[1", "GET "+tag+"call", "70", "TH.CLOSE "+tag+"h DEBIT "+tag+"call 10", "[1", "GET "+tag+"call", "90")
		}
		for i := range 20 {
			edge.ask(fmt.Sprint("TH.SETTLE c", i, " h 10"))
			edge.expect(fmt.Sprint("GET c", i), "90")
		}
	}
}

// keepSending repeats a command until the result is called, which returns the last reply.
func keepSending(g gateway, line string) (stop func() string) {
	last := make(chan string)
	go func() {
		for ; g.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			select {
			case last <- g.ask(line):
				return
			default:
			}
		}
	}()
	return func() string { return <-last }
}

func TestASplitFirstSaysWhatItWouldRefuse(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	tool(t, false, "start as many with 'serve --follow'", splitOf(c.Replicas)...)
	child := follow(t, c, c.Replicas)
	for flags, want := range map[string]string{
		"--slots 0-16383": "at least one slot", "--slots 9-3": "slots are ranges", "--tenant nobody": "no tenant", "--together a*": "plain prefixes",
		"--together a,ab": "also covers", "--to " + c.Replicas[0].Peer: "not among this group's followers", "--child-lost": "keeps no keys", "--watch 0s": "above zero",
	} {
		tool(t, false, want, splitOf(c.Replicas, strings.Fields(flags)...)...)
	}

	edge, long := connect(t, c.Edges[0]), "--watch=4s"
	stop := keepSending(connect(t, c.Replicas[0]), "INCR direct")
	tool(t, false, "could get WRONGGROUP", splitOf(c.Replicas, long)...)
	stop()
	stop = keepSending(edge, "MSET acme:a 1 acme:b 2")
	tool(t, false, `keys "acme:a" "acme:b"`, splitOf(c.Replicas, long)...)
	tool(t, true, "would refuse none", splitOf(c.Replicas, long, "--check", "--together", "acme:")...)
	edge.expect("MSET a 1 b 2", "OK")

	tool(t, true, "The split is done", splitOf(c.Replicas, "--tenant", "acme:")...)
	if reply := stop(); reply != "OK" || keysOn(t, child[0]) != 2 {
		t.Errorf("the tenant gets %s, and its group has %d keys", reply, keysOn(t, child[0]))
	}
	tool(t, false, "cannot change what it keeps together", splitOf(c.Replicas, "--check", "--tenant", "other:")...)
	tool(t, false, "at least one slot", splitOf(child, "--check")...)
}

func TestASplitWithTLSAndUsers(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const secret = "a-secret-that-is-long-enough"
	dir, config := t.TempDir(), oneCluster(1)
	write := func(name, text string) string {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	secretFile, ops := write("secret", secret), "users:\n  - {name: ops, role: admin, secret_file: secret}\n"
	users := write("users.yaml", ops+"  - {name: edge, role: admin, secret_file: secret}\n  - {name: app, role: spend, secret_file: secret}\n"+
		"tenants:\n  - {name: acme, prefixes: ['acme:']}\n")
	tool(t, true, "", "certs", "--dir", dir, "--replica-hosts", "a,b", "--follower-hosts", "x", "--edge-hosts", "e")
	ca := filepath.Join(dir, "ca.crt")
	as := func(name, users string) []string {
		return []string{"--users", users, "--tls-ca", ca, "--tls-cert", filepath.Join(dir, name+".crt"), "--tls-key", filepath.Join(dir, name+".key")}
	}
	c := localtest.New(t, config)
	child, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	restart := func(p *local.Process, flags ...string) {
		p.Kill()
		p.Flags = flags
		p.Client = status.NewClient(&tls.Config{RootCAs: authority(t, ca)})
		p.Client.Authorization = "Bearer ops:" + secret
		must(t, errors.Join(p.Start(), p.WaitReady(localtest.Context(t))))
	}
	split := func(user string) []string {
		return splitOf(c.Replicas, "--tenant", "acme", "--user", user, "--secret-file", secretFile, "--tls-ca", ca)
	}
	restart(c.Replicas[0], append(as("replica0", users), config.ServeFlags...)...)
	restart(c.Edges[0], append(as("edge", users), "--user", "edge", "--secret-file", secretFile)...)
	edge := gateway{t, redis.NewClient(&redis.Options{Addr: c.Edges[0].Addr, Username: "ops", Password: secret, TLSConfig: &tls.Config{RootCAs: authority(t, ca)}})}
	defer edge.Close()
	edge.expect("SET acme:budget 100", "OK")

	restart(child[0], append(as("follower0", users), config.ServeFlags...)...)
	tool(t, false, "needs an admin", split("app")...)
	tool(t, true, "lacks the prefixes of the tenants acme,", splitOf(c.Replicas, "--check", "--user", "ops", "--secret-file", secretFile, "--tls-ca", ca)...)
	tool(t, false, "follower's certificate", split("ops")...)
	restart(child[0], append(as("replica1", write("few.yaml", ops)), config.ServeFlags...)...)
	tool(t, false, `of user "edge"`, split("ops")...)
	edge.expect("MSET a 1 b 2", "OK")
	restart(child[0], append(as("replica1", users), config.ServeFlags...)...)
	tool(t, true, "The split is done", split("ops")...)
	if edge.expect("TH.DEBIT acme:budget 30", "[1 70]"); keysOn(t, child[0]) != 1 {
		t.Errorf("the tenant's group has %d keys", keysOn(t, child[0]))
	}
}

func authority(t *testing.T, file string) *x509.CertPool {
	text, err := os.ReadFile(file)
	must(t, err)
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(text)
	return pool
}

func TestVotersChangeBeforeAndAfterASplit(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge := connect(t, c.Edges[0])
	move := func(from []*local.Process) []*local.Process {
		to := follow(t, c, from)
		tool(t, true, "", "members", "set", to[0].Peer, "--http", from[0].HTTP)
		return to
	}
	edge.expect("INCR {a}", "1", "INCR {b}", "1")
	child := move(c.Replicas)
	edge.expect("GET {a}", "1")
	c.Replicas[0].Kill()
	c.Replicas = nil
	parent := move(child)
	tool(t, true, "now belong to "+child[0].Peer, splitOf(parent)...)
	edge.expect("INCR {a}", "2", "INCR {b}", "2")
	move(parent)
	move(child)
	edge.expect("INCR {a}", "3", "INCR {b}", "3")
	all(slices.Concat(parent, child), (*local.Process).Kill)
	edge.expect("INCR {a}", "4", "INCR {b}", "4")
}

func TestATrialEndsAtTheFirstCommandThatItRefuses(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	follow(t, c, c.Replicas)
	edge := connect(t, c.Edges[0])
	var rare sync.WaitGroup
	rare.Go(func() {
		awaitStage(t, "tried", c.Replicas)
		edge.await("MSET a 1 b 2", "OK")
	})
	tool(t, false, "on trial for 4s\n", splitOf(c.Replicas, "--watch", "8s")...)
	rare.Wait()
}
