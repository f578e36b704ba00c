// Package sleep asks the system how long the machine has been suspended, which Go's steady clock leaves out.
package sleep
