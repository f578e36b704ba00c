package command

import "bytes"

// Databases is how many a Redis client can select from. The machine knows nothing of
// them: a key of any but the first is stored behind a prefix that no text starts with.
const Databases = 16

const databaseMark = "\xff\x00db"

// DatabasePrefix is what the stored keys of a database start with.
func DatabasePrefix(database int) []byte {
	if database == 0 {
		return nil
	}
	return append([]byte(databaseMark), byte(database))
}

// SplitKey returns a stored key's database, and its name there.
func SplitKey(key []byte) (database int, name []byte) {
	const at = len(databaseMark)
	if len(key) <= at || key[0] != databaseMark[0] || !bytes.HasPrefix(key, []byte(databaseMark)) || key[at] == 0 || key[at] >= Databases {
		return 0, key
	}
	return int(key[at]), key[at+1:]
}
