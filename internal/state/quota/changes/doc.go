// Package changes gathers the new entries of what commands have changed, in checked blocks, until a checkpoint
// takes them. It also deals them out by chunk for the writer ([Bands]).
package changes
