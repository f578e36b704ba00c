package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An entry is one key as it was read, from Redis or from Tallyhouse.
type entry struct {
	key string
	// kind is TYPE's answer, which is missing if the key has gone.
	kind string
	// words are the arguments that write its value, in an order that does not depend on the server.
	words []string
	// The key ends between these two, by this machine's clock. They are zero if it never does.
	endsAfter, endsBefore time.Time
	// obstacle says why it cannot be copied.
	obstacle string
}

const missing = "none"

// reader reads pages of keys, several at once.
type reader struct {
	// link is shared by the pages, but for one whose replies must not wait behind theirs.
	link sync.RWMutex
}

// read asks for lengths first, so that it never fetches a value of millions of elements.
func (r *reader) read(ctx context.Context, server *redis.Client, keys []string) ([]entry, error) {
	entries := make([]entry, len(keys))
	for i, key := range keys {
		entries[i].key = key
	}
	if err := r.readBesideOthers(ctx, server, entries); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(entries, entry.endsVaguely) {
		return entries, r.readLivesAlone(ctx, server, entries)
	}
	return entries, nil
}

func (r *reader) readBesideOthers(ctx context.Context, server *redis.Client, entries []entry) error {
	r.link.RLock()
	defer r.link.RUnlock()
	for _, step := range []step{askKind, askLength, askValue, askLife} {
		if err := forEach(ctx, server, entries, step); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readLivesAlone(ctx context.Context, server *redis.Client, entries []entry) error {
	const keysAtOnce = 100
	r.link.Lock()
	defer r.link.Unlock()
	for few := range slices.Chunk(entries, keysAtOnce) {
		if err := forEach(ctx, server, few, askLife); err != nil {
			return err
		}
	}
	return nil
}

// endsVaguely reports that the reply with its life took long, and so could be from any moment of that time.
func (e entry) endsVaguely() bool { return e.endsBefore.Sub(e.endsAfter) > slack/10 }

// A step queues commands about an entry, and returns what takes their replies.
type step func(ctx context.Context, p redis.Pipeliner, e *entry) (finish func() error)

// forEach takes a step for all entries that are still in play. An error about a single key becomes its obstacle.
func forEach(ctx context.Context, server *redis.Client, entries []entry, step step) error {
	pipeline, finishes := server.Pipeline(), make([]func() error, len(entries))
	for i := range entries {
		if e := &entries[i]; e.kind != missing && e.obstacle == "" {
			finishes[i] = step(ctx, pipeline, e)
		}
		// A pipeline has one deadline, and a large collection takes hundreds of commands.
		if pipeline.Len() < pageKeys && i < len(entries)-1 {
			continue
		}
		replies, _ := pipeline.Exec(ctx)
		for _, reply := range replies {
			if err := reply.Err(); err != nil && err != redis.Nil && !isAboutOneKey(err) {
				return err
			}
		}
	}
	for i, finish := range finishes {
		if finish == nil {
			continue
		}
		if err := finish(); err == redis.Nil {
			entries[i].kind = missing
		} else if isAboutOneKey(err) {
			entries[i].obstacle = err.Error()
		} else if err != nil {
			return err
		}
	}
	return nil
}

func isAboutOneKey(err error) bool { return hasCode(err, "ERR", "WRONGTYPE", "NOPERM", "EXECABORT") }

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[redis.Error](err)
	return ok && slices.ContainsFunc(codes, func(code string) bool { return strings.HasPrefix(refusal.Error(), code) })
}

func askKind(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	kind := p.Type(ctx, e.key)
	return func() error {
		if e.kind = kind.Val(); len(e.key) > command.MaxKeyBytes {
			e.obstacle = fmt.Sprintf("its name is over %d bytes", command.MaxKeyBytes)
		} else if _, known := forms[e.kind]; !known && e.kind != missing {
			e.obstacle = "Tallyhouse has no type " + e.kind
		}
		return kind.Err()
	}
}

func askLength(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	reply := p.Do(ctx, forms[e.kind].length, e.key)
	return func() error {
		length, err := reply.Int()
		e.obstacle = excess(e.kind, length, 0)
		return err
	}
}

func askValue(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	words := forms[e.kind].read(ctx, p, e.key, 0, -1)
	return func() (err error) {
		if e.words, err = words(); isTooLongAReply(err) {
			e.words, err = forms[e.kind].readInParts(ctx, p, e.key)
		}
		if err != nil {
			return err
		} else if len(e.words) == 0 {
			return redis.Nil
		}
		e.obstacle = excess(e.kind, 0, leastStoredBytes(e.kind, e.words))
		if slices.ContainsFunc(e.words, func(word string) bool { return len(word) > command.MaxValueBytes }) {
			e.obstacle = fmt.Sprintf("an element of its value is over %d KiB", command.MaxValueBytes>>10)
		}
		return nil
	}
}

func askLife(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	asked, life := time.Now(), p.Do(ctx, "PTTL", e.key)
	return func() error {
		const never, gone = -1, -2
		switch ms, err := life.Int64(); {
		case err != nil:
			return err
		case ms == gone:
			return redis.Nil
		case ms == never:
			e.endsAfter, e.endsBefore = time.Time{}, time.Time{}
		default:
			e.endsAfter, e.endsBefore = time.UnixMilli(asked.UnixMilli()+ms), time.UnixMilli(time.Now().UnixMilli()+ms)
		}
		return nil
	}
}

func writeAll(ctx context.Context, server *redis.Client, entries []entry) error {
	asked := time.Now()
	now, err := server.Time(ctx).Result()
	if err != nil {
		return err
	}
	return forEach(ctx, server, entries, func(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
		return write(ctx, p, e, now.Sub(asked))
	})
}

// write replaces a key at one moment, so that it is never seen empty or without its end. A large collection then grows to its full size.
// The end is a moment on the target's clock, which is ahead of ours by so much. A life would grow by the time that the write waits behind others.
func write(ctx context.Context, p redis.Pipeliner, e *entry, ahead time.Duration) func() error {
	f, ends, endMs := forms[e.kind], !e.endsBefore.IsZero(), e.endsBefore.Add(ahead).UnixMilli()
	if ends && endMs < 0 {
		endMs = math.MaxInt64 // it has overflowed, and the target says that it is too far ahead
	}
	if e.kind == "string" && ends {
		return p.Do(ctx, f.write, e.key, e.words[0], "PXAT", endMs).Err
	} else if e.kind == "string" {
		return p.Do(ctx, f.write, e.key, e.words[0]).Err
	}
	var finishes []func() error
	commands := [][]any{{"DEL", e.key}}
	for _, part := range f.parts(e.words) {
		if commands = append(commands, append([]any{f.write, e.key}, part...)); ends {
			commands = append(commands, []any{"PEXPIREAT", e.key, endMs})
		}
		finishes, commands = append(finishes, transact(ctx, p, commands)), nil
	}
	return func() (err error) {
		wroteSome := false
		for _, finish := range finishes {
			failure := finish()
			err, wroteSome = cmp.Or(err, failure), wroteSome || failure == nil
		}
		if err != nil && wroteSome {
			return fmt.Errorf("%w (only a part of %q was copied)", err, e.key)
		}
		return err
	}
}

func transact(ctx context.Context, p redis.Pipeliner, commands [][]any) (finish func() error) {
	queued := []*redis.Cmd{p.Do(ctx, "MULTI")}
	for _, args := range commands {
		queued = append(queued, p.Do(ctx, args...))
	}
	exec := p.Do(ctx, "EXEC")
	return func() error {
		for _, reply := range queued {
			if reply.Err() != nil {
				return reply.Err()
			}
		}
		replies, err := exec.Slice()
		for _, reply := range replies {
			if failure, failed := reply.(error); failed {
				return failure
			}
		}
		return err
	}
}

// slack is how far a copy's end may be from its original's. We know the target's clock only roughly.
const slack = 5 * time.Second

// difference says how a copy differs from its original, if it does.
func difference(original, copied entry) string {
	switch ends := !original.endsBefore.IsZero(); {
	case copied.kind == missing && ends && time.Until(original.endsAfter) < slack:
		return ""
	case copied.kind == missing:
		return "it is missing"
	case copied.kind != original.kind || !slices.Equal(copied.words, original.words):
		return "its value differs"
	case copied.endsBefore.Sub(original.endsAfter) > slack || original.endsBefore.Sub(copied.endsAfter) > slack:
		return "its time to live differs"
	}
	return ""
}
