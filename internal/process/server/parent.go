package server

import (
	"io"
	"os"
)

// ExitWithParent ends this process when its standard input does. The parent
// holds the other end of that pipe and never writes to it, and the kernel
// closes it even if the parent is killed.
func ExitWithParent() {
	io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}
