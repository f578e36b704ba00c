// Middleware is an HTTP server with a token bucket for each API key: five
// requests an hour. It uses the Go client, which fails over between the
// addresses it is given without charging twice.
//
//	go run ./examples/middleware
//	curl -i -H 'x-api-key: ann' localhost:8000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
)

func limit(tallyhouse *client.Client, rate client.Rate, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		decision, err := tallyhouse.Take(r.Context(), "go:rate:"+r.Header.Get("X-Api-Key"), 1, rate)
		switch {
		case err != nil:
			log.Print(err)
			w.WriteHeader(http.StatusServiceUnavailable) // or call next, to let requests through
		case decision.Granted:
			w.Header().Set("RateLimit-Remaining", fmt.Sprint(decision.Remaining))
			next.ServeHTTP(w, r)
		default:
			w.Header().Set("Retry-After", fmt.Sprint(math.Ceil(decision.RetryAfter.Seconds())))
			http.Error(w, "slow down", http.StatusTooManyRequests)
		}
	})
}

func main() {
	addresses := flag.String("tallyhouse", "127.0.0.1:7379", "replicas or edges, separated by commas")
	listen := flag.String("listen", "127.0.0.1:8000", "address to serve on")
	flag.Parse()

	tallyhouse, err := client.Dial(context.Background(), strings.Split(*addresses, ","))
	if err != nil {
		log.Fatal(err)
	}
	hello := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "hello") })
	log.Fatal(http.ListenAndServe(*listen, limit(tallyhouse, client.Rate{Limit: 5, Period: time.Hour}, hello)))
}
