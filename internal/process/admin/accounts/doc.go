// Package accounts is what support and finance do with `tallyhouse accounts`: look an
// account up, apply a file of tiers, and export statements. It uses only the Go client.
package accounts
