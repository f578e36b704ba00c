# The tools failed on a full store

**Who found it.** An independent check of the operator's tools.

**How it showed.** A salvage of six million idle customers said to raise a `--max-memory` that it does not have. `restore` of a full default store peaked at 5,400 MiB, on a machine that is to have 5 GiB. `--verify` took twice a replica's memory.

**The cause.** A salvage guessed its bounds from the folder's size, and then enforced them. A customer counts for 2,200 bytes, and an idle one takes 17 on disk. The other two copy the state on Go's heap, which by default grows to twice what is live. `--verify` then loads a machine outside the heap, while the heap keeps what it has freed.

**The mend.** A salvage enforces no bound on the state. The other two collect garbage at 5% and not 100%, which is cheap for bytes without pointers, and `--verify` gives memory back as it loads.

| 40,000 values of 8,000 bytes, one run each | before | after |
|---|---|---|
| `restore` | 768 MiB, 3.9 s of processor | 448 MiB, 4.4 s |
| `--verify` | 1,109 MiB, 1.7 s | 490 MiB, 2.0 s |

The replica peaked at 644 MiB. On a busy machine `--verify` once took 565.

**The tests.** `TestTheToolsNeedNoMoreMemoryThanAReplica`, and `TestASalvageHoldsAStateThatIsBeyondItsGuess`, which shrinks the guess and does not fill a store.
