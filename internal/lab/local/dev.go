package local

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// restartDelay leaves time to see the cluster do without a replica.
const restartDelay = 10 * time.Second

// Dev runs a cluster for a person to try, until ctx ends.
func Dev(ctx context.Context, config Config, out io.Writer) error {
	fmt.Fprintf(out, "Starting %s replicas and an edge in %s ...\n", config.size(), config.Dir)
	c, err := Start(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	c.describe(out)

	var minders sync.WaitGroup
	for _, p := range c.Processes() {
		minders.Go(func() { mind(ctx, p, out) })
	}
	minders.Wait()

	fmt.Fprintf(out, "\nStopping. To resume: tallyhouse dev --data %s --replicas %d", config.Dir, config.Replicas)
	if config.Groups > 1 {
		fmt.Fprint(out, " --groups ", config.Groups)
	}
	fmt.Fprintln(out)
	return c.Stop()
}

func (c *Cluster) describe(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\n\tRESP\tSTATUS PAGE\tPID\tLOG")
	for _, p := range append(c.Edges[:1:1], c.Replicas...) {
		fmt.Fprintf(table, "%s\t%s\thttp://%s/\t%d\t%s\n", p.Name, p.Addr, p.HTTP, p.PID(), p.LogPath)
	}
	table.Flush()

	edge := c.Edges[0]
	if edge.GRPC != "" {
		fmt.Fprintf(out, "\nEnvoy's rate limit service is at %s.\n", edge.GRPC)
	}
	_, port, _ := net.SplitHostPort(edge.Addr)
	where := "the edge or any replica"
	if c.config.Groups > 1 {
		where = "the edge"
	}
	fmt.Fprint(out, strings.NewReplacer("WHERE", where, "PORT", port, "HTTP", edge.HTTP).Replace(`
Ready. Send commands through WHERE:

  redis-cli -p PORT TH.ACCOUNT SET beta allowance 100
  redis-cli -p PORT TH.CHARGE beta/ann cost 30
  tallyhouse status --http HTTP

Ctrl-C stops all.
`))
}

// mind starts a process again whenever it ends, as a service manager would.
func mind(ctx context.Context, p *Process, out io.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.slot.Exited():
		}
		fmt.Fprintf(out, "%s ended (see %s), and starts again in %s\n", p.Name, p.LogPath, restartDelay)
		select {
		case <-ctx.Done():
			return
		case <-time.After(restartDelay):
		}
		if err := p.Start(); err != nil {
			fmt.Fprintln(out, err)
		} else {
			fmt.Fprintf(out, "%s is back, as pid %d\n", p.Name, p.PID())
		}
	}
}
