// Package machines rehearses scripts/machines on one machine. Each part has a network namespace of its own, packets
// between those are delayed, and each replica has a file system that loses what was not synced. It needs root.
package machines
