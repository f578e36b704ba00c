// Metering is a streaming model API. Each call is charged to a user's, a team's and an
// organisation's budgets, and counts against limits on requests and tokens. Its cost is known
// only at the end, so it holds a little, raises that as the answer grows, and then closes the hold.
//
//	go run ./examples/metering
//	redis-cli -p 7379 MSET {acme}:budget 9000 {acme}:team:lab 1000 {acme}:user:ann 9000
//	curl -N 'localhost:8000/?org=acme&team=lab&user=ann&words=250' -d 'the prompt'
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
)

const (
	pricePerToken = 2
	// Each raise holds so many more tokens, for so long.
	stepTokens, holdLife = 100, time.Minute
)

// call is one request to the model. Its tokens are those of the prompt and the answer.
type call struct {
	store                  *client.Client
	org, team, user, name  string
	heldTokens, usedTokens int64
}

// checks charge so many tokens, and count so many as the day's usage. The budgets come first.
func (c *call) checks(tokens, usage int64) []client.Check {
	return []client.Check{
		client.Debit(c.org+":budget", tokens*pricePerToken),
		client.Debit(c.org+":team:"+c.team, tokens*pricePerToken),
		client.Debit(c.org+":user:"+c.user, tokens*pricePerToken),
		client.Take(c.org+":requests", 1, client.Rate{Limit: 600, Period: time.Minute}),
		client.Window(c.org+":tokens", tokens, 100_000, time.Minute),
		client.Window(c.org+":usage", usage, math.MaxInt64, 24*time.Hour),
	}
}

// raise opens the hold, or adds a step to it. Its status is 200 if that was granted.
func (c *call) raise(ctx context.Context) (status int) {
	wanted := c.usedTokens + stepTokens
	switch v, err := c.store.Hold(ctx, c.name, holdLife, c.checks(wanted, 0)...); {
	case err != nil:
		log.Print(err)
		return http.StatusServiceUnavailable
	case v.Granted:
		c.heldTokens = wanted
		return http.StatusOK
	case v.Checks[0].Granted && v.Checks[1].Granted && v.Checks[2].Granted:
		return http.StatusTooManyRequests
	}
	return http.StatusPaymentRequired
}

// close charges what was used. It goes on after the caller has hung up, and tries for less long than a repeat is safe.
func (c *call) close() {
	ctx, cancel := context.WithTimeout(context.Background(), client.ReceiptLife*2/3)
	defer cancel()
	for {
		_, err := c.store.CloseHold(ctx, c.name, c.checks(c.usedTokens, c.usedTokens)...)
		if err == nil {
			return
		}
		if ctx.Err() != nil || !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrUnavailable) {
			log.Printf("%s may not have been charged for its %d tokens: %v", c.name, c.usedTokens, err)
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// stream stands for the model, which answers with so many words. It sends none that is not held.
func (c *call) stream(ctx context.Context, w http.ResponseWriter, words int) (ending string) {
	for word := 1; word <= words && ctx.Err() == nil; word++ {
		if c.usedTokens == c.heldTokens {
			if status := c.raise(ctx); status != http.StatusOK {
				return http.StatusText(status)
			}
		}
		c.usedTokens++
		fmt.Fprintf(w, "word%d ", word)
		http.NewResponseController(w).Flush()
	}
	return "done"
}

func answer(store *client.Client, w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query() // a real service would find the caller by an API key
	words, badWords := strconv.Atoi(query.Get("words"))
	prompt, badPrompt := io.ReadAll(http.MaxBytesReader(w, r.Body, 1<<20))
	if err := errors.Join(badWords, badPrompt); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	c := &call{store: store, org: "{" + query.Get("org") + "}", team: query.Get("team"), user: query.Get("user")}
	c.name, c.usedTokens = c.org+":call:"+rand.Text(), int64(len(strings.Fields(string(prompt))))
	if status := c.raise(r.Context()); status != http.StatusOK {
		w.WriteHeader(status) // a hold that got no answer may be open, and then lapses
		return
	}
	ending := c.stream(r.Context(), w, words)
	c.close()
	fmt.Fprintf(w, "\n[%s]\n", ending)
}

func main() {
	addresses := flag.String("tallyhouse", "127.0.0.1:7379", "replicas or edges, separated by commas")
	listen := flag.String("listen", "127.0.0.1:8000", "address to serve on")
	flag.Parse()

	store, err := client.Dial(context.Background(), strings.Split(*addresses, ","))
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(http.ListenAndServe(*listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { answer(store, w, r) })))
}
