// Package standby follows the runbook's procedures for followers, with real processes, TLS and users.
package standby
