package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/archive"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
)

func init() { root.AddCommand(backupCommand()) }

func backupCommand() *cobra.Command {
	var (
		caller         callerFlags
		storage        archiveFlags
		addrs          []string
		salvage        backup.Salvage
		verify, asJSON bool
		alone          bool
	)
	cmd := &cobra.Command{
		Use:   "backup FILE --http ADDR,..",
		Short: "Save one consistent checkpoint of a live cluster",
		Long: `Has a replica take a checkpoint, streams it into FILE and verifies it. The backup
holds every command that was acknowledged before this one began. It needs an admin.
Given several replicas, it tries each in turn until one gives a whole backup.

FILE may be a pipe, or "-" for standard output. What went there is whole only if this succeeds.

For a store, give an edge, or put a slash between the groups' addresses. FILE is then a
folder, which gets a file for each group.

FILE may be s3://bucket/prefix, where each backup gets a name of its own. The key comes from
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from AWS's credentials file.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx, place := cmd.Context(), args[0]
			if verify {
				return storage.read(ctx, place, func(name, path string) error {
					parts, err := backup.VerifyAll(path)
					for i := range parts {
						parts[i].Path = strings.Replace(parts[i].Path, path, name, 1)
					}
					return errors.Join(err, printParts(parts, asJSON))
				})
			}
			_, err := caller.Client()
			if err = cmp.Or(err, storage.check(place)); err != nil {
				return err
			}
			save := func(ctx context.Context, path string) ([]backup.Part, error) {
				if salvage.Dir != "" {
					summary, err := salvage.To(path, backup.Bar("salvaging"))
					return []backup.Part{{Path: path, Summary: summary, Salvaged: true}}, err
				}
				client, err := caller.Client() // a schedule outlasts secrets and certificates
				if err != nil {
					return nil, err
				}
				return backup.SaveAll(ctx, client, addrs, path, alone)
			}
			clusters := func(ctx context.Context) []string {
				client, err := caller.Client()
				if err != nil {
					return nil // the backup that is then due will say why
				}
				return backup.Clusters(ctx, client, addrs)
			}
			if archive.IsPlace(place) {
				return storage.run(ctx, place, save, clusters, alone, asJSON)
			}
			if salvage.Dir == "" && backup.IsStream(place) {
				// A pipe's reader can keep it waiting for ever, and there is no partial file to remove.
				signal.Reset(os.Interrupt, syscall.SIGTERM)
			}
			parts, err := save(ctx, place)
			if err != nil {
				return err
			}
			if backup.IsStandardOutput(place) {
				return printSummary(os.Stderr, asJSON, "the stream", parts[0].Summary)
			}
			return printParts(parts, asJSON)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&addrs, "http", []string{"127.0.0.1:8380"}, "replicas' --http `addresses`")
	// This checks a file without a cluster. It is off because it saves nothing; turn it on after a backup has been copied or
	// stored. There is no gain to measure; journal/24 says what the digest covers.
	flags.BoolVar(&verify, "verify", false, "only verify FILE, which exists already")
	// This gets a state out of one folder. It is off because that may lack acknowledged commands; turn it on only when the
	// majority is lost. The gain was not measured (journal/bugs/272).
	flags.StringVar(&salvage.Dir, "salvage", "", "when the majority is lost: save the newest state in this stopped replica's `folder`")
	// This gets something out of a folder whose log is damaged. It is off because acknowledged commands are then missing; turn it on
	// when no other folder is better. There is no gain to measure; journal/bugs/3504 has the reasons.
	flags.BoolVar(&salvage.Partial, "partial", false, "with --salvage, do without the commands from any damage in the log on")
	// This gets a cluster past a command at which all its replicas halt. It is off because that command is then lost; turn it on with
	// the place that status names. There is no gain to measure; journal/bugs/3237 has the reasons.
	flags.StringSliceVar(&salvage.Skip, "skip", nil, "with --salvage, leave out the steps at these `places`, at which replicas halt")
	// This lets one group be saved, as for a resize. It is off so that a schedule from before a split does not go on with a part
	// of the keys. There is no gain to measure; journal/1990 has the reasons.
	flags.BoolVar(&alone, "alone", false, "save one group of a store, without the others")
	// JSON is for programs, so it is off for people; turn it on in scripts. There is no gain to measure, and no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	caller.declare(flags)
	storage.declare(flags)
	cmd.MarkFlagsMutuallyExclusive("verify", "salvage", "list")
	cmd.MarkFlagsMutuallyExclusive("salvage", "every")
	cmd.MarkFlagsMutuallyExclusive("salvage", "keep") // the backups that it would remove may be newer than the folder
	return cmd
}

func printParts(parts []backup.Part, asJSON bool) (err error) {
	for _, part := range parts {
		err = errors.Join(err, printSummary(os.Stdout, asJSON, part.Path, part.Summary))
	}
	return err
}

func printSummary(w io.Writer, asJSON bool, place string, summary backup.Summary) error {
	if asJSON {
		return printJSON(w, summary)
	}
	_, err := fmt.Fprintf(w, "%s holds %s\n", place, summary)
	return err
}
