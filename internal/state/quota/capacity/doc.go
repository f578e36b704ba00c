// Package capacity has a machine's [Config], and divides its bounds among records, growth, commands in flight and sessions.
package capacity
