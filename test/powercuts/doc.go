// Package powercuts plays scripts/power-cuts on one machine. Each replica has a file system of its own, which loses what was not synced.
package powercuts
