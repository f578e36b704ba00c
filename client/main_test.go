package client_test

import (
	"context"
	"log"
	"net"
	"testing"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// serve starts an empty store behind a real port, which lasts as long as the tests.
func serve(config resp.Config) (addresses []string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	store := submittest.New(submittest.Options{})
	if config.Backend == nil {
		config.Backend = store
	}
	config.Browser = store
	config.Native = (&native.Server{Backend: config.Backend, Browser: store, Ready: func() bool { return true }, Buffers: share.NewPool(256 << 20)}).Serve
	go resp.NewServer(config).Serve(listener)
	return []string{listener.Addr().String()}
}

// connect gives an example a store of its own.
func connect() *client.Client {
	c, err := client.Dial(context.Background(), serve(resp.Config{}))
	if err != nil {
		log.Fatal(err)
	}
	return c
}

func dial(t testing.TB, addresses []string, options ...client.Option) *client.Client {
	c, err := client.Dial(t.Context(), addresses, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}
