// Package thread changes how the system schedules a thread.
package thread
