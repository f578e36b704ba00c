package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
)

// Run `tallyhouse dev` to have a cluster at this address.
func ExampleDial() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	c, err := client.Dial(ctx, []string{"127.0.0.1:7379"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
}

func ExampleClient_Debit() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	if err := c.Set(ctx, "budget:acme", 100, 0); err != nil {
		log.Fatal(err)
	}
	for range 2 {
		decision, err := c.Debit(ctx, "budget:acme", 60)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(decision.Granted, decision.Remaining)
	}
	// Output:
	// true 40
	// false 40
}

func ExampleClient_Inspect() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	c.Set(ctx, "budget:acme", 100, 0)
	c.Reserve(ctx, "budget:acme", "call-17", 30, time.Hour)

	key, err := c.Inspect(ctx, "budget:acme", client.Rate{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(key.Kind, key.Balance, key.Held)
	fmt.Println(key.Expires, key.Holds[0].Amount, key.Holds[0].TTL.Round(time.Minute))
	// Output:
	// counter 70 30
	// false 30 1h0m0s
}

func ExampleClient_Take() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	logins := client.Rate{Limit: 24, Period: 24 * time.Hour, Burst: 2}
	for range 3 {
		decision, err := c.Take(ctx, "logins:ann", 1, logins)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(decision.Granted, decision.RetryAfter.Round(time.Minute))
	}
	// Output:
	// true 0s
	// true 0s
	// false 1h0m0s
}

// A model's answer costs an unknown number of tokens. Reserve the most that it
// can cost, and settle when it is done. If this process dies in between, the
// reservation returns by itself.
func ExampleClient_Reserve() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	if err := c.Add(ctx, "tokens:acme", 10_000); err != nil {
		log.Fatal(err)
	}
	decision, err := c.Reserve(ctx, "tokens:acme", "request-17", 4096, time.Minute)
	if err != nil || !decision.Granted {
		log.Fatal("not reserved: ", err)
	}
	fmt.Println("while it runs:", decision.Remaining)

	settlement, err := c.Settle(ctx, "tokens:acme", "request-17", 350)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("afterwards:", settlement.Balance)
	// Output:
	// while it runs: 5904
	// afterwards: 9650
}

func ExampleClient_All() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	verdict, err := c.All(ctx,
		client.Window("requests:acme", 1, 1000, time.Minute),
		client.Debit("budget:acme", 25), // which is empty
	)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("granted:", verdict.Granted)
	fmt.Println("requests left:", verdict.Checks[0].Remaining)
	fmt.Println("budget had room:", verdict.Checks[1].Granted)
	// Output:
	// granted: false
	// requests left: 1000
	// budget had room: false
}

// A payment's webhook may arrive twice, at different servers.
func ExampleClient_TopUp() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	for range 2 {
		if err := c.TopUp(ctx, "payment-8841", "budget:acme", 500); err != nil {
			log.Fatal(err)
		}
	}
	balance, _, err := c.Get(ctx, "budget:acme")
	fmt.Println(balance, err)
	// Output: 500 <nil>
}

func ExampleError() {
	c := connect()
	defer c.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	switch decision, err := c.Debit(ctx, "budget:acme", 25); {
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("perhaps charged")
	case err != nil:
		fmt.Println("not charged:", err)
	case !decision.Granted:
		fmt.Println("over budget")
	}
	// Output: over budget
}

func ExampleClient_Events() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	query := client.EventQuery{Cursor: client.FromNow, Only: "budgets"}
	for ctx.Err() == nil {
		page, err := c.Events(ctx, query)
		if err == nil {
			fmt.Println(page.Events, page.Dropped)
			query.Cursor = page.Cursor
		}
		if !page.More {
			time.Sleep(time.Second)
		}
	}
}

// A model's answer costs an unknown number of tokens. The store knows the limits and the money of each level of the path.
func ExampleAccounts_Call() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	if err := c.Accounts().Set(ctx, "acme", client.Terms{"allowance": "10000", "tokens/day": "5000"}); err != nil {
		log.Fatal(err)
	}

	call := c.Accounts().Call("acme/lab/key1")
	admission, err := call.Hold(ctx, client.Amounts{Tokens: 1000, Cost: 2000})
	if err == nil && admission.Granted {
		call.Used(client.Amounts{Tokens: 700, Cost: 1400}) // once the work is done
	}
	if err := call.End(ctx); err != nil {
		log.Print("not charged, or perhaps: ", call.ID(), err)
	}

	acme, _, err := c.Accounts().Get(ctx, "acme")
	fmt.Println(acme.Used["tokens"], err)
	// Output: 700 <nil>
}
