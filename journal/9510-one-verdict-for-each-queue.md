# 9510. One verdict for each queue

**Problem.** Overload was judged for each user alone, and only in the first queue that a command meets. So a storm [of many users](bugs/9511-a-storm-of-many-users-never-ended.md) or [of scripts](bugs/9512-a-storm-of-scripts-never-ended.md) was never noticed.

**The choice.** Whether there is an overload is a fact about a queue, so each queue has one `standing`. Whom to refuse is a second question, with an answer of its own (`admit/blame.go`).

## Whom to refuse

| | |
|---|---|
| Keep a verdict for each user, and add up the backlogs of those whose queues stand. | Not built. A user with 20 commands a second has none in most intervals, so its own verdict is noise. |
| Those who ask for half of the mean. | Built by an independent review. Beside two storms and 100 tiny users, a user near its equal part had 101 of 15,174 refused, since tiny users pull the mean down. |
| Those who were sent the most. | Not built. After a stall everybody has a backlog, and turns give all the same. |
| **Those who ask for more than the max-min fair share, and whose own commands have waited.** | In the model all 48 storms of 1 to 1,000 users end within two seconds, against 41 before. The users within their share have none refused. |

The second condition keeps what the old design had for free. One user can make the queue's mean age stand, by sending commands that are too late as they arrive. That must not get the heaviest user refused, who is served at once.

## What went wrong on the way

- With one verdict, one of the model's 48 mixed storms ended a tenth of a second too late. Its callers hung up every 100 ms, so the age of what left went up and down, and the storm was never noticed at all. The rule that projects an age from the queue's length was switched off for a user who also had a bulk load.
  Our first guess was that the hanging up passed for draining. Mending that changed nothing, and was undone. Counting only the hurried commands of the queue mended it, and removed the exception.
- A backlog had to be a number of commands, but a second of slow ones is few. So 32 are now enough, once they wait for half of their time. A tenth of a second would end storms sooner, but would refuse a hundred callers who merely wait for a slow cluster, which a test forbids.

## The runner

It could share the first queue's verdict, but slow scripts would then get other users' debits refused. It could hold calls back in that queue, but one edge's connection carries all its users. So it has a `standing` of its own.

A call always waits for the job ahead of it and that job's commit, so the latest such round is taken off its age. A script's cost is not known when it comes, so whom to refuse goes by the calls that each user has waiting.

At a replica's own port, our first version still never recovered on real processes. A connection's calls on one key wait for each other in the front end, and then go as one transaction. So the runner had only 200 of them, each for about half of its whole wait. It now counts their parts, and their age from when they reached the machine, and the front end does not send the younger parts again.

An edge offers most refusals to the other replicas until the deadline. For scripts on one key that only makes the runners fail each other's commits. So this refusal has its own text, and edges of 0.5 pass it on at once.

## On real processes

The independent checks' storms ended on a calm machine: 500 users three times of three, scripts through an edge twice of two, and scripts at a replica once. They judge from 14 s after the stall, so the two seconds are shown only in the models.

`accounts` at 300,000 a second, with users and on 64 connections, had 188,000 to 378,000 of 12 million refused in three runs. With the earlier rules it had 187,000 and 370,000, and 1.4 million on a disturbed host. So this neither mends K90 nor makes it worse.

## Cost

- Callers who wait for their answers, and together keep half a second of slow commands waiting, are now refused unless they declare patience. Before, that took a whole second.
- While one user keeps the queue overloaded, a stall is not excused for another who asks for more than a fair share.
