package native_test

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAnEdgesListingBeginsWithAFence(t *testing.T) {
	store := submittest.New(submittest.Options{})
	server := &native.Server{
		Backend: store, Browser: store, Ready: func() bool { return true }, Buffers: share.NewPool(256 << 20),
		Fence: func(context.Context) error { return errors.New("cut off") },
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := resp.NewServer(resp.Config{Backend: store, Browser: store, Native: server.Serve})
	defer port.Close()
	go port.Serve(listener)
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	client, _, err := upstream.Open(t.Context(), conn, "", "", frame.Program{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	go client.Listen(time.Minute, func(submit.Pack) {}, func(upstream.Pong) {})

	_, countErr := client.Keys(t.Context())
	_, _, scanErr := client.Scan(t.Context(), 0, 10)
	_, _, listErr := client.List(t.Context(), command.Listing{})
	for _, err := range []error{countErr, scanErr, listErr} {
		if err == nil || err.Error() != "cut off" {
			t.Errorf("the errors are %v, %v and %v", countErr, scanErr, listErr)
		}
	}
	if _, _, err := client.Scan(t.Context(), 1, 10); err != nil {
		t.Errorf("a later page gave %v", err)
	}
}
