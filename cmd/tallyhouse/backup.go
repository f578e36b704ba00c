package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

func init() { root.AddCommand(backupCommand()) }

func backupCommand() *cobra.Command {
	var (
		caller         callerFlags
		addrs          []string
		salvage        string
		verify, asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "backup FILE --http ADDR,..",
		Short: "Save one consistent checkpoint of a live cluster",
		Long: `Has a replica take a checkpoint, streams it into FILE and verifies it. The backup
holds every command that was acknowledged before this one began. It needs an admin.
Given several replicas, it tries each in turn until one gives a whole backup.

FILE may be a pipe, or "-" for standard output. What went there is whole only if this succeeds.

For a store, give an edge, or put a slash between the groups' addresses. FILE is then a
folder, which gets a file for each group.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			parts := []backup.Part{{Path: args[0]}}
			client, err := caller.Client()
			switch {
			case err != nil:
			case verify:
				parts, err = backup.VerifyAll(args[0])
			case salvage != "":
				parts[0].Summary, err = backup.Salvage(salvage, args[0], backup.Bar("salvaging"))
			default:
				if backup.IsStream(args[0]) {
					// A pipe's reader can keep it waiting for ever, and there is no partial file to remove.
					signal.Reset(os.Interrupt, syscall.SIGTERM)
				}
				parts, err = backup.SaveAll(cmd.Context(), client, addrs, args[0])
			}
			if err != nil {
				return err
			}
			if !verify && backup.IsStandardOutput(args[0]) {
				return printSummary(os.Stderr, asJSON, "the stream", parts[0].Summary)
			}
			for _, part := range parts {
				err = errors.Join(err, printSummary(os.Stdout, asJSON, part.Path, part.Summary))
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&addrs, "http", []string{"127.0.0.1:8380"}, "replicas' --http `addresses`")
	// This checks a file without a cluster. It is off because it saves nothing; turn it on after a backup has been copied or
	// stored. There is no gain to measure; journal/24 says what the digest covers.
	flags.BoolVar(&verify, "verify", false, "only verify FILE, which exists already")
	// This gets a state out of one folder. It is off because that may lack acknowledged commands; turn it on only when the
	// majority is lost. The gain was not measured (journal/272).
	flags.StringVar(&salvage, "salvage", "", "when the majority is lost: save the newest state in this stopped replica's `folder`")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	caller.declare(flags)
	cmd.MarkFlagsMutuallyExclusive("verify", "salvage")
	return cmd
}

func printSummary(w io.Writer, asJSON bool, place string, summary backup.Summary) error {
	if asJSON {
		return printJSON(w, summary)
	}
	_, err := fmt.Fprintf(w, "%s holds %s\n", place, summary)
	return err
}
