// Package importer copies keys from a running Redis, and checks the copy.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// So many pages of so many keys are under way at once. That fills the cluster's batches, and a page takes Redis about a millisecond.
const pagesAtOnce, pageKeys = 16, 1000

// Import says what to copy.
type Import struct {
	// From may be any node of a Redis Cluster. To gets the keys in the database of the same number.
	From, To *redis.Options
	// Patterns are SCAN's.
	Patterns []string
	// Progress is told of each page that is done, and Problem of each key that is skipped or differs. They get one call at a time.
	Progress func(doing string, keys int)
	Problem  func(key, what string)
}

// Result counts keys. One that SCAN gives twice, or that two patterns fit, may count twice among the copied and the verified.
type Result struct {
	Copied   int
	Skipped  int
	Verified int
	Differ   int
}

// job is an Import that runs.
type job struct {
	Import
	to       *redis.Client
	reader   reader
	underWay keySet
	// target is shared by the pages, but for one that it has had no room for.
	target sync.RWMutex

	mu     sync.Mutex
	result Result
	named  map[string]bool
}

// Run copies the keys, and then scans them again to compare both sides.
func (im Import) Run(ctx context.Context) (Result, error) {
	to := *im.To
	to.DB, to.MaxRetries = im.From.DB, -1
	to.OnConnect = func(ctx context.Context, conn *redis.Conn) error {
		err := conn.Do(ctx, "TH.DEADLINE", 0).Err() // so that a busy cluster slows us, and refuses nothing
		if hasCode(err, "ERR") {
			return fmt.Errorf("it is not Tallyhouse: %v", err)
		}
		return err
	}
	j := &job{Import: im, to: connect(to), named: map[string]bool{}}
	defer j.to.Close()
	err := j.run(ctx)
	return j.result, err
}

func (j *job) run(ctx context.Context) error {
	if err := j.atTarget(ctx, func() error { return j.to.Ping(ctx).Err() }); err != nil {
		return err
	}
	before, err := layoutOf(ctx, *j.From)
	if err != nil {
		return err
	}
	for _, pass := range []pageFunc{j.copy, j.verify} {
		for _, master := range before.masters(*j.From) {
			if err := j.scan(ctx, master, pass); err != nil {
				return err
			}
		}
	}
	after, err := layoutOf(ctx, *j.From)
	if err == nil && !after.equal(before) {
		return fmt.Errorf("the cluster at %s: %w", j.From.Addr, errResharding)
	}
	return err
}

func connect(options redis.Options) *redis.Client {
	options.PoolSize, options.ReadTimeout, options.Protocol = pagesAtOnce+1, timeouts.ImportPage, 2
	return redis.NewClient(&options)
}

type pageFunc func(ctx context.Context, originals []entry) error

// scan reads the chosen keys of one server.
func (j *job) scan(ctx context.Context, server redis.Options, use pageFunc) error {
	from := connect(server)
	defer from.Close()
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(pagesAtOnce + 1)
	pages.Go(func() error {
		for _, pattern := range j.Patterns {
			for cursor, more := uint64(0), true; more; more = cursor != 0 {
				keys, next, err := from.Scan(ctx, cursor, pattern, pageKeys).Result()
				if cursor = next; err != nil {
					return blame("Redis", from, err)
				}
				pages.Go(func() error {
					keys := j.underWay.claim(keys)
					defer j.underWay.release(keys)
					originals, err := j.reader.read(ctx, from, keys)
					if err != nil {
						return blame("Redis", from, err)
					}
					return use(ctx, originals)
				})
			}
		}
		return nil
	})
	return pages.Wait()
}

// keySet has the keys of the pages that are under way. Two patterns may fit one key, and SCAN
// may give one twice. Two pages that wrote it at once would mix the parts of its value.
type keySet struct{ keys sync.Map }

// claim returns the keys that no other page has, each once.
func (s *keySet) claim(keys []string) []string {
	return slices.DeleteFunc(keys, func(key string) bool {
		_, taken := s.keys.LoadOrStore(key, nil)
		return taken
	})
}

func (s *keySet) release(keys []string) {
	for _, key := range keys {
		s.keys.Delete(key)
	}
}

func blame(name string, server *redis.Client, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s at %s: %w", name, server.Options().Addr, err)
}

// atTarget outlasts a failover. All that we send is safe to repeat.
func (j *job) atTarget(ctx context.Context, send func() error) error {
	err := j.try(send)
	for began := time.Now(); hasCode(err, "TRYAGAIN", "LOADING", "CLUSTERDOWN", "UNKNOWN") && time.Since(began) < timeouts.ImportPage && ctx.Err() == nil; err = j.try(send) {
		time.Sleep(timeouts.StatusRetry)
	}
	return blame("the target", j.to, err)
}

// try sends again, and alone, if the target hangs up. A small replica does when long commands have used up its buffers.
func (j *job) try(send func() error) error {
	j.target.RLock()
	err := send()
	j.target.RUnlock()
	hangUps := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.EPIPE}
	if !slices.ContainsFunc(hangUps, func(kind error) bool { return errors.Is(err, kind) }) {
		return err
	}
	j.target.Lock()
	defer j.target.Unlock()
	return send()
}

func (j *job) copy(ctx context.Context, originals []entry) error {
	if err := j.atTarget(ctx, func() error { return writeAll(ctx, j.to, originals) }); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, e := range originals {
		if e.obstacle != "" {
			j.name(e.key, "skipped: "+e.obstacle, &j.result.Skipped)
		} else if e.kind != missing {
			j.result.Copied++
		}
	}
	j.Progress("copying", j.result.Copied)
	return nil
}

func (j *job) verify(ctx context.Context, originals []entry) error {
	var keys []string
	for _, e := range originals {
		if e.obstacle == "" && e.kind != missing {
			keys = append(keys, e.key)
		}
	}
	var copies []entry
	if err := j.atTarget(ctx, func() (err error) { copies, err = j.reader.read(ctx, j.to, keys); return err }); err != nil {
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, e := range originals {
		if e.obstacle != "" {
			j.name(e.key, "skipped: "+e.obstacle, &j.result.Skipped)
			continue
		} else if e.kind == missing {
			continue
		}
		if how := difference(e, copies[0]); how != "" {
			j.name(e.key, how, &j.result.Differ)
		} else {
			j.result.Verified++
		}
		copies = copies[1:]
	}
	j.Progress("verifying", j.result.Verified)
	return nil
}

// name reports and counts a key's first problem.
func (j *job) name(key, problem string, count *int) {
	if !j.named[key] {
		j.named[key] = true
		*count++
		j.Problem(key, problem)
	}
}
