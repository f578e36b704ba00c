//go:build !amd64

package entry

func packPairs(dst, pairs []byte) (at int) { return packPairsPlainly(dst, pairs) }
