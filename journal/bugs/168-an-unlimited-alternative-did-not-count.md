# 168. An unlimited alternative did not count

**How it showed.** With two rules in `quota_mode`, one used up and one unlimited, the request was refused.

**The cause.** Alternatives were looked for among the checks that have a key to charge, and an unlimited rule
has none.

**The mend.** Any rule in `quota_mode` is an alternative, and its metadata is returned while it has room.

**The test.** The last call of the story `envoy/testdata/quota_mode`.

**The cost.** None.

**The attack.** Somebody who did not write the mend tried an alternative that allows nothing in a full store. It failed the
call in place of refusing it ([360](360-a-full-store-lifted-bans.md)).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
