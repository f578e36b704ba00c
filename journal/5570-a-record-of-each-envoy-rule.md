# 5570. A record of each Envoy rule

**The problem.** [5200](5200-counts-across-an-edit-of-an-envoy-rule.md) carried counts over an edit by comparing two trees of rules in one process. An edge that started with the edited file had one tree, so a rollout gave each visitor the limit once more: after 4 of 10 a day, 10 a week admitted 10. Now it admits 6.

| option | why not |
|---|---|
| A file on the edge's disk | A rollout brings new pods with new disks. |
| Look at every shape that a visitor's key could have | A multiplier makes them countless. Nor would it tell when the edit was, so each restart would fill a minute's limit with the day's count again. |
| One text for each domain, with an expiry | *The first plan.* Only an admin may write a string, and an edge's user may be a spender. A string goes through the script runner, which refuses first in a flood, and whose package the Envoy front may not import. It holds 48 KiB, which thousands of rules outgrow. |
| Counters, written with `SET` | Also only for admins. |
| **For each rule, a row of numbers, each the count of a window of a hundred years** | Built. It is odd, but needs just the rights that the limit itself needs, and no new command or format. One `TH.ALL` reads the row, and one replaces it by a refund and a forced charge of each. |

**How it works.** A rule's first call after a start or a reload reads the record, and waits for it. If that names another period or algorithm, the rule counts as edited then, and the record is rewritten with the time, so later edges stop carrying at the same moment. A reload is now only a start, and the comparison of trees is gone. A value's new rule has no record, and takes that of the pattern or bare key under which it came.

| case | what happens |
|---|---|
| The store is down at the start | Every call tries the read, until one succeeds. |
| Old and new files side by side | Each edge reads again once a minute, without holding up a call, and writes its own shape. The other stays in the record as an edit, so counts are carried both ways. |
| Groups | The keys have a hash tag of their own, since a store that has grown from one cluster tags nothing. |
| A full store | The call goes on, and the write is tried again each second. The edge keeps the date at which it first saw the old shape. *Without that, each try dated the edit anew, and a day's count would have filled every minute.* |

**A trap.** The first version counted the record's write among its tenant's granted requests, and a failed read among its failures. The tests of usage caught both. Such windows now count for nobody.

**The cost.** A rule that has had a call keeps 2 or 3 keys, and up to 15 after edits. They do not expire, even if the rule is removed. Nothing was timed.

**What it cannot do.** Without a record nothing is carried: for counts that only 0.3 has made, for an edge whose own user has only a part of the domain, and for a rule whose record has never found room. The last two are a known issue. To refuse such a rule's calls would end it, but would shut out visitors who have a key. A call whose read is shed goes on to its charge, as one does whose look at an old key is shed.

**Tests that changed.** Three that count trips to the backend now begin with rules whose records are known.
