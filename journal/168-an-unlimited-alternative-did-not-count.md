# 168. An unlimited alternative did not count

**How it showed.** With two rules in `quota_mode`, one used up and one unlimited, the request was refused.

**The cause.** Alternatives were looked for among the checks that have a key to charge, and an unlimited rule
has none.

**The mend.** Any rule in `quota_mode` is an alternative, and its metadata is returned while it has room.

**The test.** The last call of the story `envoy/testdata/quota_mode`.

**The cost.** None.
