// Package demo shows the store keeping its promises, on one machine and in
// about a minute.
//
// It starts a cluster of real processes and plays a crowd of gateways against
// it. Meanwhile it kills the coordinator, destroys a second replica's disk, and
// brings both back (story.go). Then it has every reply judged by a checker that
// shares no code with the store (verdict.go). Nothing is staged: a wrong answer
// makes the demo fail.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// overhead is the most that starting, loading and judging may take together.
const overhead = 80 * time.Second

// Config sizes the demo.
type Config struct {
	// Binary and Port are as in local.Config.
	Binary string
	Port   int
	// The traffic is Rate commands a second, for Seconds, on about Keys keys.
	Rate, Seconds, Keys int
	Out                 io.Writer
	// Redraw says that Out is a terminal. Otherwise the display is a log.
	Redraw bool
}

type demo struct {
	Config
	cluster *local.Cluster
	screen  *screen
	record  string
}

// Run returns nil if every answer was right. Its files are kept only if not.
func Run(ctx context.Context, config Config) error {
	dir, err := os.MkdirTemp("", "tallyhouse-demo-")
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, time.Duration(config.Seconds)*time.Second+overhead)
	defer cancel()

	d := &demo{Config: config, record: filepath.Join(dir, "recording")}
	switch err := d.run(limited, dir); {
	case ctx.Err() != nil:
		return errors.Join(errors.New("interrupted before the verdict"), os.RemoveAll(dir))
	case err != nil:
		return fmt.Errorf("%w\nthe logs and the recording are in %s", err, dir)
	}
	return os.RemoveAll(dir)
}

func (d *demo) run(ctx context.Context, dir string) (err error) {
	fmt.Fprintln(d.Out, "Starting five replicas and an edge, each its own process ...")
	// A checkpoint every few seconds, whatever the rate.
	checkpointBytes := fmt.Sprint(max(300*d.Rate, 256<<10))
	d.cluster, err = local.Start(ctx, local.Config{
		Binary: d.Binary, Dir: dir, Port: d.Port, Replicas: 5, Edges: 1,
		ServeFlags: []string{"--max-disk", "192MiB", "--max-memory", "512MiB", "--checkpoint-every", checkpointBytes},
	})
	if err != nil {
		return err
	}
	defer d.cluster.Close()
	fmt.Fprintf(d.Out, "The status page is at http://%s/ while this runs.\n\n", d.cluster.Edges[0].HTTP)

	d.screen = newScreen(d.Out, d.Redraw)
	stopShowing := d.screen.follow(ctx, func(ctx context.Context) status.View {
		view, _ := status.Client{}.Look(ctx, d.cluster.HTTPAddrs())
		return view
	})
	result, err := d.play(ctx)
	stopShowing()
	if err != nil {
		return err
	}
	return d.judge(ctx, result.Report())
}

// play sends the traffic, and tells the story once that has begun.
func (d *demo) play(ctx context.Context) (result *workload.Result, err error) {
	recorder, err := check.CreateRecord(d.record, 0)
	if err != nil {
		return nil, err
	}
	both, ctx := errgroup.WithContext(ctx)
	sending, begin := context.WithCancel(ctx)
	both.Go(func() error {
		<-sending.Done()
		return d.tellStory(ctx)
	})
	both.Go(func() (err error) {
		defer begin()
		result, err = workload.Run(ctx, workload.Config{
			Spec:      traffic(d.Rate, d.Seconds, d.Keys),
			Addresses: []string{d.cluster.Edges[0].Addr},
			Recorder:  recorder,
			Progress: func(p workload.Progress) {
				if d.screen.progress(p); p.Stage == "sending" {
					begin()
				}
			},
		})
		return err
	})
	err = both.Wait()
	return result, errors.Join(err, recorder.Close())
}

// traffic is a day at an API company in miniature. The trial budgets are few
// and small, so that debits race for them and they run dry on the way.
func traffic(rate, seconds, keys int) workload.Spec {
	stream := func(weight float64, prefix string, keys int, zipf float64, op string, initial int64) workload.Stream {
		return workload.Stream{
			Weight: weight, Prefix: prefix, Keys: max(keys, 1), KeyBytes: 24, Zipf: zipf,
			Amount: [2]int64{1, 9}, Ops: map[string]float64{op: 1}, Initial: initial,
		}
	}
	limits := stream(15, "rate:", keys/5, 0.6, "take", 1)
	limits.Limit, limits.PeriodMs = 500, 86_400_000
	return workload.Spec{
		Name:        "demo",
		Connections: 50,
		Phases:      []workload.Phase{{Seconds: float64(seconds), Rate: float64(rate)}},
		Streams: []workload.Stream{
			stream(50, "usage:", keys*3/10, 0.99, "add", 0),
			stream(30, "budget:", keys/2, 0.6, "debit", 1_000_000),
			limits,
			stream(5, "trial:", 10, 0.99, "debit", int64(rate*seconds/60)),
		},
	}
}
