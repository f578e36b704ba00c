# 7001. A simulated run in which followers never became ready

`TestMemberSeeds` failed on seed 183, after other changes had dealt the seeds anew. Three followers were `behind` for all of the 20 s that it allows.

That world cuts its state after every 256 bytes of changes, and each job of an executor takes up to 5 ms. So every machine can pass about 220 barriers a second, and the clients ask for more: they withheld 867 commands while they sent 3,696.
The followers kept that pace, 30 to 60 steps back. No voter slows down for a follower, so this is the [known issue](../../docs/known-issues.md), and the test asked for more than P122 promises.

The test now lets its clients rest, and then allows one second, but only if they withheld a tenth in each quarter of the wait, and the only machines out of place are followers within 200 steps that know the voters. A campaign fails if over one run in a hundred needs that.
An independent reader found the first version weaker than the old test: it would have excused a follower that could not fetch, or one short stall.

**Not excluded:** the new credit does not count a job's wait to be woken, so it may let such a world fill more readily than the old one. The two were not compared over many seeds.
