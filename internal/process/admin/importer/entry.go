package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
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

// A form has the commands for one of Redis's types.
type form struct {
	length, write string
	read          func(ctx context.Context, p redis.Pipeliner, key string) (words func() ([]string, error))
}

var forms = map[string]form{
	"string": {"STRLEN", "SET", func(ctx context.Context, p redis.Pipeliner, key string) func() ([]string, error) {
		text := p.Get(ctx, key)
		return func() ([]string, error) { return []string{text.Val()}, text.Err() }
	}},
	"list": {"LLEN", "RPUSH", func(ctx context.Context, p redis.Pipeliner, key string) func() ([]string, error) {
		return p.LRange(ctx, key, 0, -1).Result
	}},
	"hash": {"HLEN", "HSET", func(ctx context.Context, p redis.Pipeliner, key string) func() ([]string, error) {
		fields := p.HGetAll(ctx, key)
		return func() (words []string, _ error) {
			for _, name := range slices.Sorted(maps.Keys(fields.Val())) {
				words = append(words, name, fields.Val()[name])
			}
			return words, fields.Err()
		}
	}},
	"zset": {"ZCARD", "ZADD", func(ctx context.Context, p redis.Pipeliner, key string) func() ([]string, error) {
		members := p.ZRangeWithScores(ctx, key, 0, -1)
		return func() (words []string, _ error) {
			for _, m := range members.Val() {
				words = append(words, strconv.FormatFloat(m.Score, 'g', -1, 64), fmt.Sprint(m.Member))
			}
			return words, members.Err()
		}
	}},
}

var tooLarge = fmt.Sprintf("its value is over %d KiB", command.MaxValueBytes>>10)

// read takes three round trips, so that it never fetches a value of millions of elements.
func read(ctx context.Context, server *redis.Client, keys []string) ([]entry, error) {
	entries := make([]entry, len(keys))
	for i, key := range keys {
		entries[i].key = key
	}
	for _, step := range []step{askKind, askLength, askValue} {
		if err := forEach(ctx, server, entries, step); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// A step queues commands about an entry, and returns what takes their replies.
type step func(ctx context.Context, p redis.Pipeliner, e *entry) (finish func() error)

// forEach takes a step for all entries that are still in play, in one pipeline. An error about a single key becomes its obstacle.
func forEach(ctx context.Context, server *redis.Client, entries []entry, step step) error {
	pipeline, finishes := server.Pipeline(), make([]func() error, len(entries))
	for i := range entries {
		if e := &entries[i]; e.kind != missing && e.obstacle == "" {
			finishes[i] = step(ctx, pipeline, e)
		}
	}
	replies, _ := pipeline.Exec(ctx)
	for _, reply := range replies {
		if err := reply.Err(); err != nil && err != redis.Nil && !isAboutOneKey(err) {
			return err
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
		if length > command.MaxValueBytes {
			e.obstacle = tooLarge
		}
		return err
	}
}

func askValue(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	asked, words, life := time.Now(), forms[e.kind].read(ctx, p, e.key), p.Do(ctx, "PTTL", e.key)
	return func() (err error) {
		if e.words, err = words(); err != nil {
			return err
		}
		const never, gone = -1, -2
		ms, err := life.Int64()
		switch {
		case ms == gone || len(e.words) == 0:
			return redis.Nil
		case e.bytes() > command.MaxValueBytes:
			e.obstacle = tooLarge
		case ms != never:
			e.endsAfter, e.endsBefore = time.UnixMilli(asked.UnixMilli()+ms), time.UnixMilli(time.Now().UnixMilli()+ms)
		}
		return err
	}
}

func (e *entry) bytes() int {
	total := len(e.words) - 1 // each element of a collection takes at least one more
	for _, word := range e.words {
		total += len(word)
	}
	return total
}

// write replaces a key at one moment, so that it is never seen empty or without its end.
func write(ctx context.Context, p redis.Pipeliner, e *entry) func() error {
	value := []any{forms[e.kind].write, e.key}
	for _, word := range e.words {
		value = append(value, word)
	}
	ends, lifeMs := !e.endsBefore.IsZero(), max(1, e.endsBefore.UnixMilli()-time.Now().UnixMilli())
	if e.kind == "string" {
		if ends {
			value = append(value, "PX", lifeMs)
		}
		return p.Do(ctx, value...).Err
	}
	queued := []*redis.Cmd{p.Do(ctx, "MULTI"), p.Do(ctx, "DEL", e.key), p.Do(ctx, value...)}
	if ends {
		queued = append(queued, p.Do(ctx, "PEXPIRE", e.key, lifeMs))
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

// slack is how far a copy's end may be from its original's. A life counts from when its write runs, which a busy cluster delays.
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
	case copied.endsAfter.After(original.endsBefore.Add(slack)) || original.endsAfter.After(copied.endsBefore.Add(slack)):
		return "its time to live differs"
	}
	return ""
}
