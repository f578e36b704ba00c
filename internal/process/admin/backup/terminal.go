package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// This file has the forms that an operator runs. They take paths, and say on
// standard error how far they have come.

// SaveFromAny tries each replica in turn, until one gives a whole backup.
func SaveFromAny(ctx context.Context, client status.Client, addrs []string, path string) (Summary, error) {
	addrs, skipped := client.OfOneCluster(ctx, addrs)
	for _, err := range skipped {
		fmt.Fprintln(os.Stderr, "leaving out", err)
	}
	failures := append([]error{errors.New("no replica gave a backup")}, skipped...)
	for _, addr := range addrs {
		fmt.Fprintf(os.Stderr, "waiting for %s to merge a new checkpoint\n", addr)
		summary, err := Save(ctx, client, addr, path, Bar("saving"))
		if err == nil || ctx.Err() != nil {
			return summary, err
		}
		if !strings.Contains(err.Error(), addr) {
			err = fmt.Errorf("%s: %w", addr, err)
		}
		failures = append(failures, client.Explain(err))
	}
	return Summary{}, errors.Join(failures...)
}

// VerifyFile is Verify for a file.
func VerifyFile(path string) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	return Verify(file, Bar("verifying"))
}

// WriteFile exports a backup file. It verifies the file first, so that no bill is
// ever made from half a backup.
func (x Export) WriteFile(w io.Writer, path string) error {
	summary, err := VerifyFile(path)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s holds %s\n", path, summary)
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = x.Write(w, file, Bar("exporting"))
	return err
}

// FromFile is From for a file.
func (r Restore) FromFile(path string) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	summary, err := r.From(file, Bar("restoring"))
	if err != nil {
		return summary, fmt.Errorf("%s: %w", path, err)
	}
	return summary, nil
}

// Bar draws the progress, if a person is watching.
func Bar(doing string) Progress {
	var bar *progressbar.ProgressBar
	return func(done, total int) {
		if bar == nil {
			bar = newBar(doing, int64(total))
		}
		bar.Set(done)
	}
}

func newBar(doing string, total int64) *progressbar.ProgressBar {
	return progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(doing),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish())
}
