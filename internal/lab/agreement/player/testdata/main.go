// This program plays histories on the state machine of the source in which it is built.
package main

import (
	"log"
	"os"

	"github.com/tallyhouse/tallyhouse/internal/lab/agreement/player"
)

func main() {
	if err := player.Serve(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}
