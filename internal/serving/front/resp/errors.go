package resp

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// In this package an error's text is the whole line that the client sees.
// Where Redis has a text for the same mistake, it is Redis's.
var (
	errNotInMulti = errors.New("ERR Command not allowed inside a transaction")
	errHTTP       = errors.New("ERR this port speaks the Redis protocol, not HTTP")
	// A key may change through any other edge, and nothing tells this one.
	errNoCaching = errors.New("ERR Tallyhouse has no client-side caching, since a cached balance would be stale. " +
		"In rueidis set DisableCache; leave out cache_config in redis-py, clientSideCache in node-redis, ClientSideCacheConfig in go-redis and cacheConfig in Jedis")
)

func errSubcommand(name string, sub []byte, supported string) error {
	return fmt.Errorf("ERR unknown subcommand or wrong number of arguments for '%s'. %s supports %s", syntax.Clip(sub), name, supported)
}
