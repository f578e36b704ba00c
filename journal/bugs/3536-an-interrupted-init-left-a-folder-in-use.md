# 3536: An interrupted init left a folder in use

**Found by** an independent check of the operator's tools.

**How it showed.** After a power cut in `init`, `init --if-empty` called the half-made folder in use and exited with 0. The cluster was never founded. An interrupted `restore` could not be repeated either.

**Cause.** Nothing told a half-made folder from one that has lost its label, which must not be erased.

**Mend.** The label is written first, under another name, and renamed last. A folder that still has that draft is cleared and made again. `serve` removes a draft before it uses the folder.

**Test.** `TestInitAndRestoreCanBeRepeatedAfterTheyEndAtAnyFile` kills each tool, or fails its write, at each of its files.

**Cost.** Two more syncs in a founding.
