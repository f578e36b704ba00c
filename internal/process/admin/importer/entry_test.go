package importer

import (
	"context"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"
)

// pipelineSizes takes the place of the target.
type pipelineSizes []int

func (*pipelineSizes) DialHook(next redis.DialHook) redis.DialHook { return next }

func (*pipelineSizes) ProcessHook(redis.ProcessHook) redis.ProcessHook {
	return func(context.Context, redis.Cmder) error { return nil }
}

func (s *pipelineSizes) ProcessPipelineHook(redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(_ context.Context, commands []redis.Cmder) error {
		for _, c := range commands {
			c.(*redis.Cmd).SetVal([]any{})
		}
		*s = append(*s, len(commands))
		return nil
	}
}

func TestAPageOfLargeCollectionsDoesNotGoUnderOneDeadline(t *testing.T) {
	var sizes pipelineSizes
	target := redis.NewClient(&redis.Options{})
	defer target.Close()
	target.AddHook(&sizes)
	page := slices.Repeat([]entry{{key: "log", kind: "zset", words: slices.Repeat([]string{"1"}, 2*3000)}}, 100)
	if err := writeAll(t.Context(), target, page); err != nil || slices.Max(sizes) > 2*pageKeys {
		t.Errorf("its pipelines had %v commands (%v)", sizes, err)
	}
}
