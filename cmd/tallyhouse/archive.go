package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/archive"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/settings"
)

// storageFlags are for every command that takes a backup, which may be in S3-compatible storage.
type storageFlags struct{ archive.Service }

func (s *storageFlags) declare(flags *pflag.FlagSet) {
	flags.StringVar(&s.Endpoint, "s3-endpoint", "", "`URL` of the storage that s3:// means (default: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or Amazon's)")
	settings.FallBackOn(flags, "s3-endpoint", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
	flags.StringVar(&s.Region, "s3-region", "", "that storage's `region` (default: it is asked)")
}

// read lends a backup to use as a path of this machine. name is what to call it.
func (s *storageFlags) read(ctx context.Context, argument string, use func(name, path string) error) error {
	if !archive.IsPlace(argument) {
		return use(argument, argument)
	}
	stored, err := s.Open(argument)
	if err != nil {
		return err
	}
	return stored.Fetch(ctx, func(place, path string) error {
		fmt.Fprintln(os.Stderr, "fetched", place, "into", path)
		return use(place, path)
	})
}

// archiveFlags are for a backup that goes to such storage.
type archiveFlags struct {
	storageFlags
	every   time.Duration
	keep    int
	metrics string
	list    bool
}

func (a *archiveFlags) declare(flags *pflag.FlagSet) {
	a.storageFlags.declare(flags)
	flags.DurationVar(&a.every, "every", 0, "with s3://, keep running, and save a backup this often")
	flags.IntVar(&a.keep, "keep", 0, "with s3://, after each backup remove all but this many of this cluster's newest (default: keep all)")
	flags.StringVar(&a.metrics, "metrics", "", "with --every, serve the newest backup's age at this `address`, with no login")
	// This only looks, so it is off; turn it on to choose a backup. There is no gain to measure; journal/1971 has the design.
	flags.BoolVar(&a.list, "list", false, "with s3://, only list the backups")
}

func (a *archiveFlags) check(argument string) error {
	switch {
	case a.keep < 0:
		return errors.New("--keep is a number of backups, and cannot be negative")
	case a.every != 0 && a.every < time.Second:
		return errors.New("--every is at least 1s")
	case !archive.IsPlace(argument) && (a.every != 0 || a.keep != 0 || a.list):
		return fmt.Errorf("--every, --keep and --list need a place such as s3://bucket/prefix, and %s is a file", argument)
	}
	return nil
}

func (a *archiveFlags) run(ctx context.Context, place string, source archive.Source, clusters func(context.Context) []string, alone, asJSON bool) error {
	to, err := a.Open(place)
	switch {
	case err != nil:
		return err
	case a.list:
		return listArchive(ctx, to, asJSON)
	case a.every != 0:
		return a.runSchedule(ctx, &archive.Schedule{Archive: to, Source: source, Clusters: clusters, Alone: alone})
	}
	stored, parts, err := to.Save(ctx, source)
	if err != nil {
		return err
	}
	for _, part := range parts {
		err = errors.Join(err, printSummary(os.Stdout, asJSON, stored.Place, part.Summary))
	}
	if err != nil || a.keep == 0 {
		return err
	}
	removed, err := to.Prune(ctx, stored, a.keep)
	for _, place := range removed {
		fmt.Fprintln(os.Stderr, "removed", place)
	}
	return err
}

func (a *archiveFlags) runSchedule(ctx context.Context, schedule *archive.Schedule) error {
	schedule.Every = a.every
	schedule.Keep = a.keep
	schedule.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	if a.metrics != "" {
		port, err := net.Listen("tcp", a.metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		server := http.Server{Handler: schedule.Metrics(), ReadTimeout: timeouts.HTTPRequest, WriteTimeout: timeouts.HTTPResponse}
		defer server.Close()
		go server.Serve(port)
	}
	schedule.Run(ctx)
	return nil
}

func listArchive(ctx context.Context, of *archive.Archive, asJSON bool) error {
	whole, err := of.List(ctx)
	if err != nil {
		return err
	} else if asJSON {
		return printJSON(os.Stdout, whole)
	} else if len(whole) == 0 {
		fmt.Fprintln(os.Stderr, of, "holds no whole backup")
	}
	for _, stored := range whole {
		line := fmt.Sprintf("%s %15s bytes %13s keys %11s customers, of %s", stored.Place, status.Commas(stored.Bytes), status.Commas(stored.Keys),
			status.Commas(stored.Customers), cmp.Or(strings.Join(stored.Clusters, " "), "an unknown cluster"))
		if stored.Slots != "" {
			line += ", only slots " + stored.Slots
		}
		if stored.Salvaged {
			line += ", a salvage"
		}
		fmt.Println(line)
	}
	return nil
}
