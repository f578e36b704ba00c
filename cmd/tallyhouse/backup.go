package main

import (
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tallyhouse/tallyhouse/internal/backup"
)

func init() { root.AddCommand(backupCommand()) }

func backupCommand() *cobra.Command {
	var (
		caller         callerFlags
		addr, salvage  string
		verify, asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "backup FILE --http ADDR",
		Short: "Save one consistent checkpoint of a live cluster",
		Long: `Has a replica take a checkpoint, streams it into FILE and verifies it. The backup
holds every command that was acknowledged before this one began. It needs an admin.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var summary backup.Summary
			client, err := caller.client()
			switch {
			case err != nil:
			case verify:
				summary, err = verifyFile(args[0])
			case salvage != "":
				summary, err = backup.Salvage(salvage, args[0], chunkProgress("salvaging"))
			default:
				fmt.Fprintf(os.Stderr, "waiting for %s to take a checkpoint\n", addr)
				summary, err = backup.Save(cmd.Context(), client, addr, args[0], chunkProgress("saving"))
			}
			if err != nil {
				return err
			}
			return printSummary(asJSON, args[0], summary)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&addr, "http", "127.0.0.1:8380", "a replica's --http `address`")
	flags.BoolVar(&verify, "verify", false, "only verify FILE, which exists already")
	flags.StringVar(&salvage, "salvage", "", "when the majority is lost: save the newest saved state in this stopped replica's `folder`")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	caller.declare(flags)
	cmd.MarkFlagsMutuallyExclusive("verify", "salvage")
	return cmd
}

func verifyFile(path string) (backup.Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return backup.Summary{}, err
	}
	defer file.Close()
	return backup.Verify(file, chunkProgress("verifying"))
}

func printSummary(asJSON bool, place string, summary backup.Summary) error {
	if asJSON {
		return printJSON(summary)
	}
	_, err := fmt.Printf("%s holds %s\n", place, summary)
	return err
}

// chunkProgress draws a bar if a person is watching.
func chunkProgress(doing string) backup.Progress {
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
