// Package rights checks that a command needs the same right, and leaves the same line in
// the audit log, by whichever port and inside whichever wrapper it comes.
package rights
