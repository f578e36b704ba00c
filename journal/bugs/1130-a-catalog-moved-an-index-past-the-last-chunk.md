# 1130. A catalog moved an index past the last chunk

**How it showed.** Found by a fuzzer: `FuzzCatalog` panicked within a minute of `make fuzz`, with an index out of range while the store was opened.

**Cause.** A segment's index counts its chunks from the segment's first, which the catalog gives. The index has a checksum, but that does not cover where it begins. So a catalog with too high a first chunk named chunks that do not exist, and the sum of the room that they take ran off its table. The catalog has a checksum of its own, so rot does not get this far. It takes a file that was written wrongly, and the replica then panics at every start, where it should fetch the state.

**Fix.** A catalog whose indexes name a chunk that does not exist is malformed, like any other damage.

**Test.** The fuzzer's input is kept as `FuzzCatalog/index-beyond-the-last-chunk`, and panics without the fix. Three million more inputs found nothing.

**Cost.** One pass over each index at a start.
