// Package discovery finds the cluster for a replica that is not among its newest voters. Sources are the
// processes from which such a replica reads history. A Search chooses the cluster of one that has no usable folder.
package discovery
