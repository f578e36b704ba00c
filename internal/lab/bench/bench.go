// Package bench is "tallyhouse bench": it scales a workload, has package workload
// send it, and writes the report.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime/debug"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/workloads"
)

// Bench is one run. Its fields are the command's flags, whose help explains them.
type Bench struct {
	// Config is completed from the other fields.
	Config workload.Config
	Output Output

	// The workload, and the changes to it. Zero leaves a figure as the workload has it.
	Workload                string
	Rate, Seconds, KeyScale float64
	Connections             int
	Tagged                  bool
	// Conflicts, which may be zero, counts only with SetsConflicts.
	Conflicts     float64
	SetsConflicts bool

	Steps          []string
	StartAt        float64
	SecretFile, CA string
	Record         string
	Uncertainty    time.Duration
	Quiet          bool
}

// Run writes the report to out, and its progress to log.
func (b *Bench) Run(ctx context.Context, out, log io.Writer) error {
	if err := b.configure(log); err != nil {
		return err
	}
	debug.SetGCPercent(400) // a collection holds up the generator, and that is charged to the store
	result, err := workload.Run(ctx, b.Config)
	if b.Config.Recorder != nil {
		err = errors.Join(err, b.Config.Recorder.Close())
	}
	// A failed audit step does not make the traffic's figures worthless.
	if err == nil || result != nil && len(result.Senders) > 0 {
		err = errors.Join(err, b.Output.write(out, result))
	}
	return err
}

var stepsByName = map[string]workload.Steps{
	"load": workload.StepLoad, "count": workload.StepCount, "send": workload.StepSend, "audit": workload.StepAudit,
}

func (b *Bench) configure(log io.Writer) (err error) {
	c := &b.Config
	if c.Spec, err = workloads.Load(b.Workload); err != nil {
		return err
	}
	c.Spec.ScaleKeys(b.KeyScale)
	if b.Tagged {
		c.Spec.TagKeys()
	}
	c.Spec.Connections = cmp.Or(b.Connections, c.Spec.Connections)
	if b.Rate > 0 {
		c.Spec.SetRate(b.Rate)
	}
	if b.Seconds > 0 {
		c.Spec.SetSeconds(b.Seconds)
	}
	if b.StartAt > 0 {
		c.Start = time.UnixMilli(int64(b.StartAt * 1000))
	}
	for _, name := range b.Steps {
		if c.Steps |= stepsByName[name]; stepsByName[name] == 0 {
			return fmt.Errorf("there is no step %q: choose from load, count, send and audit", name)
		}
	}
	if !b.Quiet {
		c.Progress = func(p workload.Progress) { printProgress(log, p) }
	}
	if b.SetsConflicts {
		err = c.Spec.SetConflicts(b.Conflicts)
	}
	if err == nil {
		err = b.loadCredentials()
	}
	if err == nil && b.Record != "" {
		c.Recorder, err = check.CreateRecord(b.Record, b.Uncertainty)
	}
	return err
}

func (b *Bench) loadCredentials() error {
	certs, err := auth.LoadCerts(auth.CertFiles{CA: b.CA})
	if b.Config.TLS = certs.Gateway(); err == nil && b.SecretFile != "" {
		b.Config.Password, err = auth.ReadSecret(b.SecretFile)
	}
	return err
}

func printProgress(w io.Writer, p workload.Progress) {
	switch s := p.Last; {
	case p.Stage == "sending" && p.Done > 0:
		fmt.Fprintf(w, "%4.0f of %.0f s  %8.0f/s  p50 %6.2f ms  p99 %7.2f ms  missed %.3f%%\n", p.Done, p.Total, s.Rate, s.P50Ms, s.P99Ms, 100*s.MissShare)
	case p.Stage == "sending":
		fmt.Fprintf(w, "starting in %.0f s\n", -p.Done)
	case p.Total > 0:
		fmt.Fprintf(w, "%s: %.0f of %.0f keys\n", p.Stage, p.Done, p.Total)
	default:
		fmt.Fprintln(w, p.Stage)
	}
}

// Output says what to do with a result.
type Output struct {
	// Out and Plot are files to write, and Marks one to read. Each is optional.
	Out, Plot, Marks string
	JSON             bool
	// MaxSlowdown, if set, is given to Report.SlowdownErr.
	MaxSlowdown float64
}

func (o *Output) write(w io.Writer, result *workload.Result) error {
	var failures []error
	if o.Marks != "" {
		text, readErr := os.ReadFile(o.Marks)
		marks, err := workload.ParseMarks(string(text))
		result.Marks, failures = append(result.Marks, marks...), append(failures, readErr, err)
	}
	if o.Out != "" {
		failures = append(failures, result.Save(o.Out))
	}
	if o.Plot != "" {
		failures = append(failures, os.WriteFile(o.Plot, result.Plot(), 0o644))
	}
	report := result.Report()
	if o.JSON {
		failures = append(failures, json.NewEncoder(w).Encode(report))
	} else {
		report.Print(w)
	}
	if o.MaxSlowdown > 0 {
		failures = append(failures, report.SlowdownErr(o.MaxSlowdown))
	}
	return errors.Join(append(failures, report.Err())...)
}

// Merge makes one report from the saved results of a run's generators and steps.
func Merge(out io.Writer, paths []string, output Output) error {
	var merged workload.Result
	for _, path := range paths {
		part, err := workload.LoadResult(path)
		if err != nil {
			return err
		}
		if err := merged.Merge(part); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return output.write(out, &merged)
}

// Echo answers every command with OK, until the context ends.
func Echo(ctx context.Context, out io.Writer, address string, insecure bool) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	if !insecure && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return fmt.Errorf("%s is not a loopback address, and the echo has no users: add --insecure", address)
	}
	fmt.Fprintln(out, "echoing on", listener.Addr())
	return workload.ServeEcho(ctx, listener)
}
