//go:build !linux

package poll

import (
	"errors"
	"net"
	"time"
)

// Neither can be had on this system, so their methods are never called.
type (
	Socket        struct{}
	Poller[T any] struct{}
)

// Detach always fails.
func Detach(net.Conn) (*Socket, error) { return nil, errors.ErrUnsupported }

// New always fails.
func New[T any]() (*Poller[T], error) { return nil, errors.ErrUnsupported }

func (*Socket) Attach() net.Conn          { return nil }
func (*Socket) Read([]byte) (int, error)  { return 0, errors.ErrUnsupported }
func (*Socket) Write([]byte) (int, error) { return 0, errors.ErrUnsupported }

func (*Poller[T]) Close()                  {}
func (*Poller[T]) Add(*Socket, T) error    { return errors.ErrUnsupported }
func (*Poller[T]) Remove(*Socket)          {}
func (*Poller[T]) Ready(owners []T) []T    { return owners }
func (*Poller[T]) Wait(time.Duration) bool { return false }
func (*Poller[T]) Stop()                   {}
