package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/importer"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

func init() { root.AddCommand(importCommand()) }

func importCommand() *cobra.Command {
	var (
		caller       callerFlags
		to, password string
		patterns     []string
	)
	cmd := &cobra.Command{
		Use:   "import redis://HOST:PORT[/DB] --to ADDR",
		Short: "Copy keys from a running Redis, with their types and times to live",
		Long: `Copies the chosen keys, compares both sides, and names each key that it skipped or that
differs. It fails if there is any. It only reads from Redis, which may be any node of a cluster.

It replaces keys of the same name, so it can be repeated until gateways spend here.
Use rediss:// for TLS. Redis's password is in the URL, or in TALLYHOUSE_REDIS_PASSWORD.`,
		Example: "  tallyhouse import redis://old:6379 --match 'budget:*' --to edge0:7379",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, err := redis.ParseURL(args[0])
			if err != nil { // whose text may have the password
				return errors.New("give Redis's address as redis://user:password@host:6379/0, with odd characters escaped as in any URL")
			}
			from.Password = cmp.Or(from.Password, password)
			target, err := caller.overRESP(to)
			if err != nil {
				return err
			}
			logging.Disable()
			began, eachSecond := time.Now(), rate.Sometimes{Interval: time.Second}
			result, err := importer.Import{
				From: from, To: target, Patterns: patterns,
				Problem: func(key, what string) { fmt.Printf("%.600q: %s\n", key, what) },
				Progress: func(doing string, keys int) {
					eachSecond.Do(func() { fmt.Fprintf(os.Stderr, "%s: %s keys so far\n", doing, status.Commas(int64(keys))) })
				},
			}.Run(cmd.Context())
			if err == nil || result.Copied > 0 {
				fmt.Printf("copied %s keys and verified %s, in %.1f s\n", status.Commas(int64(result.Copied)), status.Commas(int64(result.Verified)), time.Since(began).Seconds())
			}
			return cmp.Or(err, judgeImport(result))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&to, "to", "127.0.0.1:7379", "an edge's or a replica's --listen `address`")
	flags.StringArrayVar(&patterns, "match", []string{"*"}, "copy the keys that match this `pattern`; may be repeated")
	flags.StringVar(&password, "redis-password", "", "Redis's `password`; give it in the environment, where other users cannot see it")
	caller.declare(flags)
	return cmd
}

func (c *callerFlags) overRESP(addr string) (*redis.Options, error) {
	certs, err := auth.LoadCerts(auth.CertFiles{CA: c.CA})
	options := &redis.Options{Addr: addr, TLSConfig: certs.Gateway()}
	if err == nil && c.SecretFile != "" {
		options.Username = c.User
		options.Password, err = auth.ReadSecret(c.SecretFile)
	}
	return options, err
}

func judgeImport(result importer.Result) error {
	switch {
	case result.Differ > 0:
		return fmt.Errorf("%d keys differ, and %d were skipped: stop whatever writes to them on either side, and import again", result.Differ, result.Skipped)
	case result.Skipped > 0:
		return fmt.Errorf("%d keys were skipped, and all the others are copied", result.Skipped)
	case result.Copied == 0:
		return errors.New("no key matches: check the database's number, and end a prefix with *")
	}
	return nil
}
