package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// gatherVoters is Gather for addresses that may be from before a change of members. The answers are then those of
// the present voters, by id, and of any followers that were asked. What is gone, and no longer a voter, is left out.
func (c Client) gatherVoters(ctx context.Context, addrs []string, seconds int) []Answer {
	asked, patience := c.gather(ctx, addrs, seconds, timeouts.StatusFirstAnswer)
	newest := newestOf(withoutForeigners(asked))
	if newest == nil || newest.Epoch == 0 {
		return asked
	}
	voters := make([]Answer, len(newest.Voters))
	var asking sync.WaitGroup
	for id, v := range newest.Voters {
		isTheirs := func(a Answer) bool {
			return a.HTTP == v.HTTP || a.Report != nil && a.Report.Address == v.Address
		}
		if i := slices.IndexFunc(asked, isTheirs); i >= 0 {
			voters[id] = asked[i]
			asked = slices.Delete(asked, i, i+1)
		} else {
			asking.Go(func() {
				answers, _ := c.gather(ctx, []string{v.HTTP}, seconds, patience)
				voters[id] = answers[0]
			})
		}
	}
	asking.Wait()
	for id, a := range voters {
		if a.Report != nil && a.Report.Epoch != newest.Epoch {
			voters[id] = Answer{HTTP: a.HTTP, Err: errors.New("it knows of other voters than the rest do")}
		}
	}
	return append(voters, slices.DeleteFunc(asked, func(a Answer) bool { return !isFollowers(a) || a.Report.Epoch != newest.Epoch })...)
}

// newestOf returns a report of the latest epoch, or nil.
func newestOf(answers []Answer) (newest *Report) {
	for _, a := range answers {
		if a.Report != nil && (newest == nil || a.Report.Epoch > newest.Epoch) {
			newest = a.Report
		}
	}
	return newest
}

// SetMembers has one voter make the processes at some peer ports the voters. It finds that one through any of the addresses.
// With force, it does so even if edges or Go clients cannot reach them.
func (c Client) SetMembers(ctx context.Context, addrs, peers []string, force bool) error {
	if slices.ContainsFunc(addrs, func(addr string) bool { return strings.Contains(addr, "/") }) {
		return errors.New("each group has members of its own, so give --http the addresses of one")
	}
	problems := []error{errors.New("no voter that serves was found, so the voters have not been changed")}
	for _, a := range withoutForeigners(c.gatherVoters(ctx, addrs, 0)) {
		switch {
		case a.Err != nil:
			problems = append(problems, c.Explain(fmt.Errorf("%s: %w", a.HTTP, a.Err)))
		case isFollowers(a):
			problems = append(problems, fmt.Errorf("%s is a follower: give --http a voter's address", a.HTTP))
		case !a.Report.Ready:
			problems = append(problems, fmt.Errorf("%s is not ready (%s)", a.HTTP, a.Report.NotReady.Explain()))
		default:
			return c.askForMembers(ctx, a.HTTP, url.Values{"peers": {strings.Join(peers, ",")}, "force": {fmt.Sprint(force)}})
		}
	}
	return errors.Join(problems...)
}

func (c Client) askForMembers(ctx context.Context, addr string, query url.Values) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.HTTPResponse)
	defer cancel()
	body, err := c.Do(ctx, http.MethodPost, addr, "/admin/members?"+query.Encode())
	switch answer, answered := errors.AsType[*answerError](err); {
	case err == nil:
		return body.Close()
	case !answered:
		return fmt.Errorf("%s did not say whether the change took effect, so run this again: %w", addr, err)
	case answer.code == http.StatusConflict:
		return errors.New(answer.reason)
	}
	return c.Explain(err)
}

// WriteMembers lists the voters and the followers by their peer ports.
func (v View) WriteMembers(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, cluster := range v.Clusters() {
		fmt.Fprintln(table, "PEER\tROLE\tSTATE")
		for _, m := range cluster.Replicas {
			fmt.Fprintf(table, "%s\treplica %d\t%s\n", cmp.Or(m.Peer, "-"), m.ID, m.State)
		}
		for _, f := range cluster.Followers {
			role := "follower"
			if f.SpareAfterSeconds > 0 {
				role = fmt.Sprint("spare after ", time.Duration(f.SpareAfterSeconds*float64(time.Second)))
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", f.Address, role, cmp.Or(f.NotReady, "ready"))
		}
	}
	return table.Flush()
}

// namePeers gives each voter the address by which a change of voters finds it. That is the one that it has for itself,
// which for a founder need not be its entry in another's --peers.
func namePeers(voters []Member, answers []Answer) {
	newest := newestOf(answers)
	if newest == nil {
		return
	}
	for id, v := range newest.Voters[:min(len(newest.Voters), len(voters))] {
		switch own := voters[id].Report; {
		case newest.Epoch == 0 && own != nil && own.Address != "":
			voters[id].Peer = own.Address
		case members.LacksHost(v.Address) && newest.ID != roster.Nobody: // so it is on the machine of the voter that lists it
			machine, _, _ := net.SplitHostPort(newest.Address)
			_, port, _ := net.SplitHostPort(v.Address)
			voters[id].Peer = net.JoinHostPort(machine, port)
		default:
			voters[id].Peer = v.Address
		}
	}
}
