package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A form has the commands for one of Redis's types.
type form struct {
	length, write string
	// width is how many words make one element.
	width int
	// read queues a command for the elements between two ranks. It asks for all if the type has a scan, or is a string.
	read func(ctx context.Context, p redis.Pipeliner, key string, first, last int64) (words func() ([]string, error))
	scan func(p redis.Pipeliner, ctx context.Context, key string, cursor uint64, match string, count int64) *redis.ScanCmd
}

var forms = map[string]form{
	"string": {"STRLEN", "SET", 1, readString, nil},
	"list":   {"LLEN", "RPUSH", 1, readList, nil},
	"hash":   {"HLEN", "HSET", 2, readHash, redis.Pipeliner.HScan},
	"set":    {"SCARD", "SADD", 1, readSet, redis.Pipeliner.SScan},
	"zset":   {"ZCARD", "ZADD", 2, readSortedSet, nil},
}

func readString(ctx context.Context, p redis.Pipeliner, key string, _, _ int64) func() ([]string, error) {
	text := p.Get(ctx, key)
	return func() ([]string, error) { return []string{text.Val()}, text.Err() }
}

func readList(ctx context.Context, p redis.Pipeliner, key string, first, last int64) func() ([]string, error) {
	return p.LRange(ctx, key, first, last).Result
}

func readHash(ctx context.Context, p redis.Pipeliner, key string, _, _ int64) func() ([]string, error) {
	fields := p.HGetAll(ctx, key)
	return func() (words []string, _ error) {
		for _, name := range slices.Sorted(maps.Keys(fields.Val())) {
			words = append(words, name, fields.Val()[name])
		}
		return words, fields.Err()
	}
}

func readSet(ctx context.Context, p redis.Pipeliner, key string, _, _ int64) func() ([]string, error) {
	members := p.SMembers(ctx, key)
	return func() ([]string, error) { return slices.Sorted(slices.Values(members.Val())), members.Err() }
}

func readSortedSet(ctx context.Context, p redis.Pipeliner, key string, first, last int64) func() ([]string, error) {
	members := p.ZRangeWithScores(ctx, key, first, last)
	return func() (words []string, _ error) {
		for _, m := range members.Val() {
			words = append(words, strconv.FormatFloat(m.Score, 'g', -1, 64), fmt.Sprint(m.Member))
		}
		return words, members.Err()
	}
}

// excess says which limit a value passes, if any. Its length is in bytes for a string, and otherwise in elements.
func excess(kind string, length, bytes int) string {
	switch {
	case kind == "string" && max(length, bytes) > command.MaxValueBytes:
		return fmt.Sprintf("its value is over %d KiB", command.MaxValueBytes>>10)
	case length > collection.MaxEntries:
		return fmt.Sprintf("its value is over %d elements", collection.MaxEntries)
	case bytes > collection.MaxBytes:
		return fmt.Sprintf("its value is over %d MiB", collection.MaxBytes>>20)
	}
	return ""
}

// isTooLongAReply recognises Tallyhouse's refusal to send a large collection at once.
func isTooLongAReply(err error) bool { return hasCode(err, "ERR the writes and the reply") }

// readInParts gives the same words as one read would, in many round trips.
func (f form) readInParts(ctx context.Context, p redis.Pipeliner, key string) (words []string, err error) {
	if f.scan != nil {
		return f.readByScan(ctx, p, key)
	}
	for next, count := int64(0), int64(1024); ; {
		reply := f.read(ctx, p, key, next, next+count-1)
		p.Exec(ctx)
		switch part, err := reply(); {
		case isTooLongAReply(err) && count > 1:
			count /= 2
		case err != nil || len(part) == 0:
			return words, err
		default:
			words, next = append(words, part...), next+count
		}
	}
}

func (f form) readByScan(ctx context.Context, p redis.Pipeliner, key string) ([]string, error) {
	var elements [][]string
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		reply := f.scan(p, ctx, key, cursor, "", collection.MaxEntries)
		if _, err := p.Exec(ctx); err != nil {
			return nil, err
		}
		var words []string
		words, cursor = reply.Val()
		elements = slices.AppendSeq(elements, slices.Chunk(words, f.width))
	}
	slices.SortFunc(elements, slices.Compare)
	return slices.Concat(slices.CompactFunc(elements, slices.Equal)...), nil
}

// parts cuts a value's words into as many as one command can write.
func (f form) parts(words []string) (parts [][]any) {
	const partBytes, mostOverheadBytes = 40 << 10, 5 // for a word; a score takes nine bytes however it is spelled
	// Any word of a ZADD that looks like a long number, or has an exponent, counts as 1/500 of the work that a command may do.
	const zaddWords = 256
	size, mostWords := partBytes, 4096 // which is half of what a command may have
	if f.write == "ZADD" {
		mostWords = zaddWords
	}
	for element := range slices.Chunk(words, f.width) {
		bytes := bytesOf(element) + f.width*mostOverheadBytes
		if size += bytes; size > partBytes || len(parts[len(parts)-1]) >= mostWords {
			parts, size = append(parts, nil), bytes
		}
		for _, word := range element {
			parts[len(parts)-1] = append(parts[len(parts)-1], word)
		}
	}
	return parts
}

// leastStoredBytes is never more than what the target counts for a value, so that none that fits is skipped.
func leastStoredBytes(kind string, words []string) int {
	const scoreBytes = 8
	total := bytesOf(words)
	for i := 0; kind == "zset" && i < len(words); i += 2 {
		total += scoreBytes - 1 - len(words[i])
	}
	return total
}

func bytesOf(words []string) int {
	total := len(words) - 1 // each element of a collection takes at least one more
	for _, word := range words {
		total += len(word)
	}
	return total
}
