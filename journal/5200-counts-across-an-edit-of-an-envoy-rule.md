# 5200. Counts across an edit of an Envoy rule

**The problem.** A rate limit's key ends in its algorithm and period, as in `#w86400000`. The guide said that counts carry over a change of the rules, but a rule that went from 4 a day to 4 a week admitted 4 more for a user who had had 4. Now it admits 0.

| option | why not |
|---|---|
| Take the suffix out of the key, and let the store adopt the new period, as it does for `TH.WINDOW`. | The simplest, but the upgrade itself would forget every count once, monthly ones too. Documented keys would change. Two overrides on one descriptor need two keys. A change of algorithm would still need the state machine to convert between kinds, under holds. |
| Refuse such an edit. | An operator has to be able to make it. |
| Move the count: charge the new key, refund the old. | Edges load a ConfigMap up to a minute apart. Those that still have the old rule would find an empty key. Two callers can also both move it. |
| Add the old count once, guarded by a third key. | One more key for each visitor, and an edit that is reverted counts everything twice. |
| **Raise the new count to the old.** | Built. |
| Keep each rule's history in the store, so that an edge which starts with the edit knows of it. | Not built. It puts a lasting key that nobody asked for into each domain's prefix and share, and needs a right to write that Envoy's role lacks. This is the known issue that is left. |

**How it works.** A reload compares the two trees, and an edited rule remembers up to three earlier shapes. A call looks at the new key and the old ones, and asks for the difference with the old count as the *limit*. That is granted only if nobody has raised the key since the look, so it needs no id and no new command, and works in any format.

**The traps.** Raising is repeatable, so it must stop. From 10 a day to 3 a minute, the day's count would otherwise fill every minute until midnight. It stops when either rule would have forgotten a hit from the moment of the edit. A bucket's target falls by what it would have regained since then.

**The cost** is one more trip of two reads for each call until then, and one write for each visitor. It was not timed. A rule that has not been edited pays nothing. As with `TH.WINDOW`, a count whose old key ends before its visitor returns is gone.
