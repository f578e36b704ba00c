//go:build !linux

package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

// socket has no dates from the kernel.
type socket struct{ fd int }

func askForDates(uintptr) {}

func (s *socket) receive(p []byte) (int, error) { return unix.Read(s.fd, p) }

func (s *socket) arrival(notBefore time.Duration) Arrival {
	return Arrival{Earliest: epoch.Add(notBefore), Latest: time.Now()}
}

func (*socket) sentAfter(notBefore, _ time.Duration, _, _ int) time.Duration { return notBefore }

// contactOf leaves it to the kernel's keepalive, which ends only idle connections.
func contactOf(int) contact { return contact{} }

func limitHandshakes(uintptr) {}

func bequeathOptions(uintptr) {}

func (*socket) backdateNextInput(time.Duration) {}
