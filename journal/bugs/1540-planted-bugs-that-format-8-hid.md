# Planted bugs that format 8 hid

A whole run left 16 of 839 uncaught. Nine were mended with the tests of late batches, anchors and terms. These are the other seven.
No rule had become needless, so no bug was deleted.

| bug | why it survived | now |
|---|---|---|
| commands stamped by a replica that has not heard the time | The votes find such a stamp late. | The test also runs in format 7. |
| a barrier moves the agreed clock back | The story's debit is late, and runs after its key's end anyway. | The story is also told in format 7. |
| a donor that cuts only at a barrier | Only a proposer applies a command fast, so the other donor could cut at once. | Each donor proposes a command. |
| a settled hold that leaves no tombstone | After twelve seconds a late reserve is past its grace. | A new test strands one for two seconds. |
| a lane is capped by its own proposer's bounds alone | A bare majority now answers a read only once it is settled, so few pile up. | Format 7 wedges in 12 of 24 seeds, and the test runs there too. In format 8 a new test shows reads that go unanswered. |
| a proposer that goes beyond its window | Four seeds missed it. Two in 24 catch it. | A story has five replicas fill a share at once. |
| a stranded command that brings back keys whose room was taken | Four seeds missed it. | A story holds up rewrites while their keys are replaced. |

A wrong guess about the lane: that a small replica which is cut off while four others answer would wedge on its return. It caught up, with the bug too.

## A new cluster hid the claims

The story of rewrites could not fill its share: a tenant with 18,880 of 131,072 bytes was told to slow down for three seconds on end.
Replicas are in format 7 until their first Join, and note each other's beacons meanwhile. So a cluster that is founded in format 8
keeps, for seven seconds, the room that it would keep after an activation. Most of each seed of the claims' campaign fell in that time.
The campaign now waits it out. The product is unchanged: for those seconds it refuses a command that needs over about a fifth of what is left of a share, with five replicas.

## What the campaign then found

In seed 24 a replica that had been deaf for seconds got fourteen repeats of one fetch in a turn, and answered each with the same 90 KB.
That made a frame of 1.2 MB, beyond the queue for a peer. With larger lanes each answer may be a mebibyte, and the transport panics at 64.

| option | |
|---|---|
| Limit all the answers in a frame together | The first lane would take the whole limit, and the others would wait for a retry. |
| Answer one fetch for each lane in a frame | A later fetch may ask for more than the first. |
| Answer the first for each lane, and more only while the frame is small | Chosen. |
