// Command go runs go-redis and rueidis in each mode. ../README.md says what it answers.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
)

const script = "return redis.call('INCR', KEYS[1])"

type client func(ctx context.Context, action, key string) error

func goRedis(settings url.Values) (client, error) {
	options := redis.UniversalOptions{Addrs: strings.Split(settings.Get("addrs"), ","), IsClusterMode: settings.Get("mode") == "cluster"}
	options.ReadTimeout, _ = time.ParseDuration(cmp.Or(settings.Get("timeout"), "60") + "s")
	if settings.Get("mode") == "sentinel" {
		options.MasterName = "quotas"
	}
	if settings.Has("secret") {
		options.Username, options.Password, options.TLSConfig = "limiter", settings.Get("secret"), &tls.Config{}
		options.SentinelUsername, options.SentinelPassword = options.Username, options.Password
	}
	if settings.Has("careful") && options.IsClusterMode {
		options.MaxRedirects = -1
	} else if settings.Has("careful") {
		options.MaxRetries = -1
	}
	if settings.Has("cache") {
		options.ClientSideCacheConfig = &redis.ClientSideCacheConfig{}
	}
	c := redis.NewUniversalClient(&options)
	return func(ctx context.Context, action, key string) error {
		pipeline := c.Pipeline()
		switch action {
		case "incr":
			return c.Incr(ctx, key).Err()
		case "script":
			hash, err := c.ScriptLoad(ctx, script).Result()
			if err != nil {
				return err
			}
			return c.EvalSha(ctx, hash, []string{key}).Err()
		case "once":
			return c.Do(ctx, "TH.ONCE", key, 600000, "INCR", key).Err()
		case "transaction":
			pipeline = c.TxPipeline()
		}
		pipeline.Incr(ctx, key)
		pipeline.Incr(ctx, key+":2")
		_, err := pipeline.Exec(ctx)
		return err
	}, nil
}

// rueidisClient resends only reads, so it needs no setting to be careful.
func rueidisClient(settings url.Values) (client, error) {
	options := rueidis.ClientOption{
		InitAddress: strings.Split(settings.Get("addrs"), ","), ForceSingleClient: settings.Get("mode") == "single", DisableCache: !settings.Has("cache"),
	}
	if settings.Has("secret") {
		options.Username, options.Password, options.TLSConfig = "limiter", settings.Get("secret"), &tls.Config{}
	}
	if settings.Get("mode") == "sentinel" {
		options.Sentinel = rueidis.SentinelOption{MasterSet: "quotas", Username: options.Username, Password: options.Password, TLSConfig: options.TLSConfig}
	}
	c, err := rueidis.NewClient(options)
	return func(ctx context.Context, action, key string) (err error) {
		incr := func(key string) rueidis.Completed { return c.B().Incr().Key(key).Build() }
		var commands rueidis.Commands
		switch action {
		case "incr":
			return c.Do(ctx, incr(key)).Error()
		case "script":
			return rueidis.NewLuaScript(script).Exec(ctx, c, []string{key}, nil).Error()
		case "once":
			return c.Do(ctx, c.B().Arbitrary("TH.ONCE", key, "600000", "INCR").Keys(key).Build()).Error()
		case "pipeline":
			commands = append(commands, incr(key), incr(key+":2"))
		case "transaction":
			commands = append(commands, c.B().Multi().Build(), incr(key), incr(key+":2"), c.B().Exec().Build())
		}
		for _, reply := range c.DoMulti(ctx, commands...) {
			err = errors.Join(err, reply.Error())
		}
		return err
	}, err
}

var clients sync.Map

func act(r *http.Request) error {
	connect := map[string]func(url.Values) (client, error){"go-redis": goRedis, "rueidis": rueidisClient}[r.FormValue("library")]
	connected, _ := clients.LoadOrStore(r.URL.RawQuery, sync.OnceValues(func() (client, error) { return connect(r.Form) }))
	c, err := connected.(func() (client, error))()
	if err != nil {
		return err
	}
	return c(context.Background(), r.PathValue("action"), r.PathValue("key"))
}

func main() {
	http.HandleFunc("/{action}/{key}", func(w http.ResponseWriter, r *http.Request) {
		if err := act(r); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil))
}
