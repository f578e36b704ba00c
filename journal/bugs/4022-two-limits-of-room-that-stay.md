# 4022: Two limits of room that stay

Both are known issues. These designs were weighed, and none was built.

**A store that 0.1 filled with holds loses its margin for growth.** Of the fifteen ways in which `TestUpgrades` fills a store, only that one does, and none from 0.2. The list that reports lapses really takes that memory.

| design | why not |
|---|---|
| Judge growth without that list | Every store with many holds could then pass `--max-memory`, and a replica of 0.2 beside it would exit. |
| Do so only in format 7 | The margin would go at the activation instead. |
| Do so only for a store that is fuller than this release could make it | One that is slightly over still loses it, and so does a share. |
| List only the holds that end soonest, and find the rest by walking the table | This would mend it. But it changes how every lapse is found, and replicas must agree on each. |

**A start can refuse a much lower bound.** Batches that were in flight cannot be dropped, and no cut falls inside an extension. So a start would have to pass the new bound until they are settled.
[1173](1173-a-stop-of-all-at-once-saved-nothing.md) has an attempt at the one case that needs no crash.
