package split

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// lasting marks an obstacle that waiting will not remove.
type lasting struct{ error }

var errRival = lasting{errors.New("another run of split has changed the group meanwhile")}

// group is one side of a split, as its voter at the address speaker last told of it.
type group struct {
	client status.Client
	addrs  []string

	speaker   string
	state     replica.SplitState
	ownership *slot.Ownership
	// own is the version that this run has judged or made, and asked that of its last step. Any other is a rival's.
	own, asked uint64
	// inDoubt means that a step was asked for, and not seen to be taken or refused.
	inDoubt bool
}

func (g *group) call(ctx context.Context, patience time.Duration, method, addr, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	body, err := g.client.Do(ctx, method, addr, "/admin/split"+path)
	if err != nil {
		return g.client.Explain(err)
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(answer)
}

// look asks all at once, and goes by the first voter that serves and is no older than what is known.
func (g *group) look(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	problems, found := []error{errors.New("no voter that serves was found at these addresses, which must be replicas' --http")}, false
	for _, addr := range g.knownAddrs() {
		asking.Go(func() {
			var state replica.SplitState
			err := g.call(ctx, timeouts.Status, http.MethodGet, addr, "", &state)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && !found {
				err = g.believe(addr, state)
			}
			if problems = append(problems, err); err == nil {
				found = true
				cancel()
			}
		})
	}
	if asking.Wait(); found {
		return nil
	}
	return errors.Join(problems...)
}

func (g *group) knownAddrs() []string {
	addrs := slices.Clone(g.addrs)
	for _, v := range g.state.Voters {
		if v.HTTP != "" && !slices.Contains(addrs, v.HTTP) {
			addrs = append(addrs, v.HTTP)
		}
	}
	return addrs
}

func (g *group) believe(addr string, state replica.SplitState) error {
	ownership, err := slot.ParseOwnership(string(state.Ownership))
	if err == nil && ownership.VersionOrZero() < g.version() {
		err = fmt.Errorf("%s is behind", addr)
	}
	if err == nil {
		g.speaker, g.state, g.ownership = addr, state, ownership
	}
	return err
}

func (g *group) version() uint64 { return g.ownership.VersionOrZero() }

// adopt lets the next step follow what was last seen, whoever has made that.
func (g *group) adopt() { g.own = g.version() }

// hasRival reports that another run has taken a step.
func (g *group) hasRival() bool { return g.version() != g.own && g.version() != g.asked }

// await looks again and again, until there is no obstacle.
func (g *group) await(ctx context.Context, patience time.Duration, obstacle func() error) error {
	for until := time.Now().Add(patience); ; {
		err := g.look(ctx)
		if err == nil {
			err = obstacle()
		}
		if _, lasts := errors.AsType[lasting](err); err == nil || lasts || time.Now().After(until) || sleep(ctx, timeouts.SplitLook) != nil {
			return err
		}
	}
}

// step may ask several times, which is safe since each names the version that it follows.
func (g *group) step(ctx context.Context, step replica.SplitStep) error {
	if g.version() != g.own {
		return errRival
	}
	step.From = g.own
	step.Version = max(step.From+1, g.state.Now)
	g.asked = step.Version
	g.inDoubt = true
	encoded, _ := json.Marshal(step)
	return g.await(ctx, timeouts.SplitStep, func() error {
		if g.version() == step.From {
			var answer replica.SplitAnswer
			if err := g.call(ctx, timeouts.SplitStep/2, http.MethodPost, g.speaker, "/step?step="+url.QueryEscape(string(encoded)), &answer); err != nil {
				return err
			}
			if answer.Refusal != "" {
				g.inDoubt = false
				return lasting{errors.New(answer.Refusal)}
			}
			if err := g.believe(g.speaker, answer.State); err != nil {
				return err
			}
		}
		if g.inDoubt = false; g.version() != step.Version {
			return errRival
		}
		g.adopt()
		return nil
	})
}

// findings is what the voters have seen together.
type findings struct {
	*slot.Survey
}

// survey needs every voter that is at work. It begins again if one fails, unless that is to go unnoticed for too long.
func (g *group) survey(ctx context.Context, d, linger time.Duration) (seen *findings, err error) {
	err = g.await(ctx, d+timeouts.SplitStep, func() error {
		if g.hasRival() {
			return errRival
		}
		seen, err = g.surveyOnce(ctx, d, linger)
		return err
	})
	if err != nil {
		return nil, err
	}
	return seen, g.await(ctx, timeouts.SplitStep, func() error {
		if g.hasRival() { // then the commands were judged by its prefixes and slots
			return errRival
		}
		return nil
	})
}

// surveyOnce ends as soon as any voter has had to refuse a command on trial.
func (g *group) surveyOnce(ctx context.Context, d, linger time.Duration) (*findings, error) {
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	type result struct {
		replica.SurveyAnswer
		err error
	}
	addrs := g.knownAddrs()
	results := make(chan result, len(addrs))
	for _, addr := range addrs {
		go func() {
			var r result
			query := url.Values{"for": {d.String()}, "linger": {linger.String()}}
			r.err = g.call(waiting, d+linger+timeouts.SplitStep, http.MethodPost, addr, "/survey?"+query.Encode(), &r.SurveyAnswer)
			results <- r
		}()
	}
	var problems error
	total, heard := &findings{Survey: slot.NewSurvey()}, map[int]bool{}
	for range addrs {
		r := <-results
		if problems = errors.Join(problems, r.err); r.err == nil && r.Cluster == g.state.Cluster && !heard[r.ID] {
			heard[r.ID] = true
			total.Add(&r.Survey)
		}
		if total.Crossed.Count > 0 && g.ownership.Stage() == slot.StageTried {
			return total, nil
		}
		if g.whoWasNotHeard(heard) == nil { // one that is not at work may be frozen, and never answer
			defer time.AfterFunc(timeouts.Status, stopWaiting).Stop()
		}
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	switch missing := g.whoWasNotHeard(heard); {
	case missing == nil:
		return total, nil
	case problems == nil:
		return nil, lasting{missing}
	default:
		return nil, errors.Join(missing, problems)
	}
}

func (g *group) whoWasNotHeard(heard map[int]bool) error {
	for id, v := range g.state.Voters {
		if v.AtWork && !heard[id] {
			return fmt.Errorf("the commands of the voter %s were not seen: give --http the addresses of all", v.Address)
		}
	}
	return nil
}

// save returns once the group has freed what it need not keep, and most of its voters have the same checkpoint of the rest.
func (g *group) save(ctx context.Context, patience time.Duration) error {
	return g.call(ctx, patience, http.MethodPost, g.speaker, "/save", new(struct{}))
}

func (g *group) whoIsAway() error {
	for _, v := range g.state.Voters {
		if !v.AtWork {
			return fmt.Errorf("%s is not voting", v.Address)
		}
	}
	return nil
}

func (g *group) list(field func(roster.Contact) string) string {
	var addresses []string
	for _, v := range g.state.Voters {
		addresses = append(addresses, cmp.Or(field(v.Contact), "HOST:PORT")) // a restored group knows only its peer addresses
	}
	return strings.Join(addresses, ",")
}
