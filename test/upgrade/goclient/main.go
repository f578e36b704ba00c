// Goclient is a user's program with the Go client in it. The upgrade test compiles it
// against each release, and calls it by net/rpc over its standard input and output:
//
//	goclient USER SECRET ADDRESS..
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/rpc"
	"os"
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
)

const timeout = 10 * time.Second

func main() {
	c, err := client.Dial(context.Background(), os.Args[3:], client.WithPassword(os.Args[1], os.Args[2]), client.WithTimeout(timeout))
	if err == nil {
		err = rpc.Register(&Store{c})
	}
	if err != nil {
		log.Fatal(err)
	}
	rpc.ServeConn(struct {
		io.Reader
		io.WriteCloser
	}{os.Stdin, os.Stdout})
}

// Store is what the test calls.
type Store struct{ client *client.Client }

// Do makes the call that stands for a command, and gives the numbers that begin the command's reply.
func (s *Store) Do(words []string, reply *[]int64) (err error) {
	if words[0] == "TH.ONCE" {
		*reply, err = call(s.client.Once(words[1], millis(words[2])), words[3:])
	} else {
		*reply, err = call(s.client, words)
	}
	if errors.Is(err, client.ErrFull) {
		return fmt.Errorf("OOM %w", err)
	}
	return err
}

// caller is a client, with or without an id.
type caller interface {
	Add(ctx context.Context, key string, n int64) error
	All(ctx context.Context, checks ...client.Check) (client.Verdict, error)
	Debit(ctx context.Context, key string, n int64) (client.Decision, error)
	Get(ctx context.Context, key string) (int64, bool, error)
	Incr(ctx context.Context, key string, n int64) (int64, error)
	Reserve(ctx context.Context, key, hold string, n int64, ttl time.Duration) (client.Decision, error)
	Set(ctx context.Context, key string, value int64, ttl time.Duration) error
	Settle(ctx context.Context, key, hold string, actual int64) (client.Settlement, error)
	Take(ctx context.Context, key string, n int64, rate client.Rate) (client.Decision, error)
	Window(ctx context.Context, key string, n, limit int64, period time.Duration) (client.Decision, error)
}

func call(c caller, w []string) ([]int64, error) {
	ctx, key := context.Background(), w[1]
	switch w[0] {
	case "GET":
		value, found, err := c.Get(ctx, key)
		if !found {
			return nil, err
		}
		return []int64{value}, err
	case "PSETEX":
		return nil, c.Set(ctx, key, number(w[3]), millis(w[2]))
	case "INCRBY":
		value, err := c.Incr(ctx, key, number(w[2]))
		return []int64{value}, err
	case "TH.ADD":
		return nil, c.Add(ctx, key, number(w[2]))
	case "TH.DEBIT":
		return decided(c.Debit(ctx, key, number(w[2])))
	case "TH.RESERVE":
		return decided(c.Reserve(ctx, key, w[2], number(w[3]), millis(w[4])))
	case "TH.SETTLE":
		s, err := c.Settle(ctx, key, w[2], number(w[3]))
		return []int64{bit(s.Found), s.Balance}, err
	case "TH.TAKE":
		return decided(c.Take(ctx, key, number(w[2]), client.Rate{Limit: number(w[3]), Period: millis(w[4]), Burst: number(w[6])}))
	case "TH.WINDOW":
		return decided(c.Window(ctx, key, number(w[2]), number(w[3]), millis(w[4])))
	case "TH.ALL": // of a debit, and another debit or a reserve
		second := client.Debit(w[5], number(w[len(w)-1]))
		if w[4] == "RESERVE" {
			second = client.Reserve(w[5], w[6], number(w[7]), millis(w[8]))
		}
		v, err := c.All(ctx, client.Debit(w[2], number(w[3])), second)
		reply := []int64{bit(v.Granted)}
		for _, d := range v.Checks {
			reply = append(reply, bit(d.Granted), d.Remaining)
		}
		return reply, err
	}
	return nil, fmt.Errorf("no call stands for %s", w[0])
}

func decided(d client.Decision, err error) ([]int64, error) {
	return []int64{bit(d.Granted), d.Remaining}, err
}

func bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	return n
}

func millis(word string) time.Duration { return time.Duration(number(word)) * time.Millisecond }
