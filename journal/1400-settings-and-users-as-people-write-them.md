# Settings and users, as people write them

**Problem.** `share: 16` meant 16 bytes. A blank `users:` in the settings turned credentials off. `id: 010` was 8. Of a list in a
block of lines only the first line was read. A secret file with a byte order mark held another secret. A misspelt variable was
ignored. `7d` and `no` gave Go's own errors, and any slip in the users file gave the whole schema.

**Options.**

- Decode into structs with `KnownFields`, as before. The decoder quotes values, which may be secrets, so its errors had to be thrown
  away. It also cannot tell blank from left out, and cuts 0.5 to 0.
- Walk the nodes (package `form`). Chosen: both files get the same rules, and each error has its line and field.

**Choices.**

- A bare size is bytes from 65,536 up, and refused below. Refusing all would break `1048576`, which was documented and is not ambiguous.
- An unknown `TALLYHOUSE_` variable is a warning. An error would stop every pod in a namespace that has a Service named tallyhouse,
  and our own examples read `TALLYHOUSE_URL`.
- A blank variable is an error. Taking it as unset would let `TALLYHOUSE_USERS=$UNSET` pass.

**Wrong guesses.** That no time may be negative: `restore --rewind` may. That every blank item should be refused: a list whose one
item is commented out is plainly empty, and a test said so.

Of 59 resaved and mistyped variants of one file of each kind, 39 read as the original, 18 are refused, and 2 differ as they should
(a line removed, an empty file). None is misread.
