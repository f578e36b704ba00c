package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// judge reports the speed, which is whatever it was, and then three findings,
// any of which can fail the demo.
func (d *demo) judge(ctx context.Context, r *workload.Report) error {
	all := r.Overall
	fmt.Fprintf(d.Out, "\n%s requests, of which %s failed and %.2f%% missed 20 ms.\n",
		status.Commas(all.Requests), status.Commas(all.Failed), 100*all.MissShare)
	fmt.Fprintf(d.Out, "Waits: median %.1f ms, p99 %.1f ms, longest %.0f ms, all on this machine.\n\n",
		all.P50Ms, all.P99Ms, r.LongestWaitMs)

	books := d.finding(r.Err(), "books", "%s counters moved by exactly what was acknowledged%s", status.Commas(int64(r.Audit.Keys)), leeway(r))

	digest, err := d.commonDigest(ctx)
	replicas := d.finding(err, "replicas", "all five, the wiped one too, have digest %s", digest)

	d.cluster.Kill() // the checker can use the cores
	if err := errors.Join(books, replicas, d.judgeRecording(ctx)); err != nil {
		return err
	}
	fmt.Fprintln(d.Out, "\nNo budget was overspent, and no charge lost or counted twice.\nNext, try: tallyhouse dev")
	return nil
}

func (d *demo) judgeRecording(ctx context.Context) error {
	verdict, err := check.Files(ctx, []string{d.record}, check.FileOptions{Options: check.Options{Tolerance: 50 * time.Millisecond}})
	if err == nil {
		err = verdict.Err()
	}
	// On a small machine the edge sheds many of the loader's tries.
	ran := verdict.Commands - verdict.Rejected
	return d.finding(err, "recording", "linearizable: one order of %s commands fits all replies", status.Commas(ran))
}

func (d *demo) finding(err error, subject, format string, args ...any) error {
	if err != nil {
		fmt.Fprintf(d.Out, "  %s  %s\n", d.screen.paint(red, "FAIL"), subject)
		return fmt.Errorf("%s: %w", subject, err)
	}
	fmt.Fprintf(d.Out, "  %s  %-9s %s\n", d.screen.paint(green, "PASS"), subject, fmt.Sprintf(format, args...))
	return nil
}

func leeway(r *workload.Report) string {
	if r.Unknown == 0 {
		return ""
	}
	return fmt.Sprintf(", give or take %d requests that got no outcome", r.Unknown)
}

// commonDigest asks for checkpoints until all five have written the same one. A
// replica that is still writing the last lets the next go by.
func (d *demo) commonDigest(ctx context.Context) (string, error) {
	for {
		all, err := d.checkpoint(ctx)
		switch {
		case err != nil:
			return "", err
		case slices.ContainsFunc(all, func(s replica.Status) bool { return s.CheckpointID != all[0].CheckpointID }):
		case slices.ContainsFunc(all, func(s replica.Status) bool { return s.CheckpointDigest != all[0].CheckpointDigest }):
			return "", fmt.Errorf("the digests of checkpoint %d differ", all[0].CheckpointID)
		default:
			return all[0].CheckpointDigest, nil
		}
	}
}

// checkpoint asks for one, and returns each replica's status once it is not writing.
func (d *demo) checkpoint(ctx context.Context) (all []replica.Status, err error) {
	if err := d.cluster.Replicas[0].Checkpoint(ctx); err != nil {
		return nil, err
	}
	for _, p := range d.cluster.Replicas {
		s, err := p.Status(ctx)
		for ; err == nil && s.CheckpointActive; s, err = p.Status(ctx) {
			time.Sleep(20 * time.Millisecond)
		}
		if err != nil {
			return nil, err
		}
		all = append(all, s)
	}
	return all, nil
}
