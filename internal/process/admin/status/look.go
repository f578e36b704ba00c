package status

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// lookSeconds is the span over which a table's rates are taken.
const lookSeconds = JudgedSeconds

// ErrUnavailable comes with a view in which no majority votes.
var ErrUnavailable = errors.New("the cluster is unavailable")

// Look asks one replica or edge for its view, or makes a view from the reports
// of several replicas. If it gets none because the caller's own settings are wrong,
// it returns no view, since it has learnt nothing about the cluster.
func (c Client) Look(ctx context.Context, addrs []string) (view View, err error) {
	if len(addrs) != 1 || strings.Contains(addrs[0], "/") {
		var answers []Answer
		if view, answers, err = c.GatherView(ctx, addrs, func(int) int { return lookSeconds }); err != nil {
			return View{}, err
		}
		if !slices.ContainsFunc(answers, func(a Answer) bool { return a.Report != nil }) {
			for _, a := range answers {
				if err := c.Explain(a.Err); isMistake(err) {
					return View{}, err
				}
			}
		}
	} else if view, err = c.View(ctx, addrs[0], lookSeconds); err != nil {
		return View{}, c.Explain(err)
	}
	if view.Health == Unavailable {
		return view, ErrUnavailable
	}
	return view, nil
}

// mistake is an error that comes from the caller's own settings, so waiting will not mend it.
type mistake struct{ error }

func isMistake(err error) bool { return errors.As(err, new(mistake)) }

// Explain adds the flags to check, if err comes from the caller's own settings.
func (c Client) Explain(err error) error {
	if advice := c.advice(err); advice != "" {
		return mistake{fmt.Errorf("%w\n%s", err, advice)}
	}
	return err
}

// advice names the flags to check, if err comes from the caller's own settings.
func (c Client) advice(err error) string {
	if host, ok := errors.AsType[x509.HostnameError](err); ok && host.Host == auth.PeerName {
		return "With --tls-ca, --http must name replicas, and not an edge."
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return "Check that --tls-ca is this cluster's authority."
	}
	answer, answered := errors.AsType[*answerError](err)
	switch {
	case answered && answer.code == http.StatusUnauthorized:
		return "Check --user and --secret-file."
	case answered && answer.code == http.StatusBadRequest && c.secure == nil:
		return "If the cluster uses TLS, give --tls-ca."
	case !answered && strings.Contains(fmt.Sprint(err), "malformed HTTP"): // net/http has no type for it
		return "That port does not speak HTTP. Give the one that the replica has as --http, usually 8379."
	}
	return ""
}

// AwaitHealthy looks until every replica votes, full or not, and has caught up. Late answers do not hold it up,
// since another restart is safe with those. If ctx ends first, it returns an error with the last view that it completed.
// A mistake in the caller's settings ends it at once.
func (c Client) AwaitHealthy(ctx context.Context, addrs []string) (View, error) {
	view, err := c.Look(ctx, addrs)
	wanted := goals{}
	for !wanted.areMet(view) {
		if isMistake(err) {
			return view, err
		}
		select {
		case <-ctx.Done():
			return view, errors.Join(fmt.Errorf("not every replica votes and has caught up: %w", ctx.Err()), err)
		case <-time.After(timeouts.StatusRetry):
		}
		if next, nextErr := c.Look(ctx, addrs); ctx.Err() == nil {
			view, err = next, nextErr
		}
	}
	return view, nil
}

// goal is how far the cluster had got when all its replicas were first seen to vote. A peer knows only
// that a replica votes, which one that is far behind does too. Under load they are never quite level.
type goal struct{ base uint64 }

// goals are by group.
type goals map[int]goal

func (all goals) areMet(view View) bool {
	met := true
	for i, cluster := range view.Clusters() {
		g := all[i]
		met = g.isMet(cluster) && met
		all[i] = g
	}
	return met && (len(view.Groups) == 0 || view.Health != Unavailable)
}

func (g *goal) isMet(view View) bool {
	// Peers may still vouch for a replica that has only just stopped.
	missing := func(m Member) bool { return !m.Voting() || m.Error != "" }
	if len(view.Replicas) == 0 || slices.ContainsFunc(view.Replicas, missing) {
		g.base = 0
		return false
	}
	var highest uint64
	for _, m := range view.Replicas {
		if m.Report != nil {
			highest = m.Report.Base + m.Lag
		}
	}
	if g.base == 0 {
		g.base = highest
	}
	return !slices.ContainsFunc(view.Replicas, func(m Member) bool { return highest < g.base+m.Lag })
}
