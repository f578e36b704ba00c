// Metering is a streaming model API. An organisation pays for each call from a promotion, then its plan's
// allowance, and then prepaid credit. The call also counts against a team's and a user's budgets, and limits on
// requests and tokens. Its cost is known only at the end, so it holds a little, raises that as the answer
// grows, and then closes the hold. The invoice is read from the books.
//
//	go run ./examples/metering
//	redis-cli -p 7379 TH.PLAN SET pro ALLOWANCE 300 EVERY MONTH ZONE Europe/Stockholm
//	redis-cli -p 7379 MSET {acme}:promo 100 {acme}:prepaid 9000 {acme}:team:lab 1000 {acme}:user:ann 9000
//	curl -N 'localhost:8000/?org=acme&team=lab&user=ann&words=250' -d 'the prompt'
//	curl 'localhost:8000/invoices?org=acme'
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
)

const (
	plan          = "pro" // a real service would have each organisation's with its API keys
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

// checks charge so many tokens. The budgets come first.
func (c *call) checks(tokens int64) []client.Check {
	return []client.Check{
		client.Spend(tokens*pricePerToken,
			client.Source{Key: c.org + ":promo"}, client.Source{Key: c.org + ":month", Plan: plan}, client.Source{Key: c.org + ":prepaid"}),
		client.Debit(c.org+":team:"+c.team, tokens*pricePerToken),
		client.Debit(c.org+":user:"+c.user, tokens*pricePerToken),
		client.Take(c.org+":requests", 1, client.Rate{Limit: 600, Period: time.Minute}),
		client.Window(c.org+":tokens", tokens, 100_000, time.Minute),
	}
}

// raise opens the hold, or adds a step to it. Its status is 200 if that was granted.
func (c *call) raise(ctx context.Context) (status int) {
	wanted := c.usedTokens + stepTokens
	switch v, err := c.store.Hold(ctx, c.name, holdLife, c.checks(wanted)...); {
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
		_, err := c.store.CloseHold(ctx, c.name, c.checks(c.usedTokens)...)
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

// invoices has a line for each month that is kept. One that is closed will never change.
func invoices(store *client.Client, w http.ResponseWriter, r *http.Request) {
	months, err := store.BooksOf(r.Context(), "{"+r.URL.Query().Get("org")+"}:month")
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	var lines strings.Builder
	for _, month := range months {
		state := "so far"
		if month.Closed {
			state = "final"
		}
		fmt.Fprintf(&lines, "until %s, %s: %d used, %d in the plan, %d from credit\n",
			month.End.UTC().Format(time.RFC3339), state, month.Used, month.Allowance, month.Used-month.Allowance)
	}
	io.WriteString(w, lines.String())
}

func main() {
	addresses := flag.String("tallyhouse", "127.0.0.1:7379", "replicas or edges, separated by commas")
	listen := flag.String("listen", "127.0.0.1:8000", "address to serve on")
	flag.Parse()

	store, err := client.Dial(context.Background(), strings.Split(*addresses, ","))
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { answer(store, w, r) })
	http.HandleFunc("/invoices", func(w http.ResponseWriter, r *http.Request) { invoices(store, w, r) })
	log.Fatal(http.ListenAndServe(*listen, nil))
}
