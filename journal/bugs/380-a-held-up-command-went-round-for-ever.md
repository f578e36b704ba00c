# 380. A held-up command went round for ever

**How it showed.** A loader piped 200,000 `TH.ONCE` through an edge, which was paused for 6 s. After 308 replies the loader heard nothing more, for as long as another connection of its user was served.

**The cause.** Two mends met. A try that is five seconds old gets `TRYAGAIN`. And [an edge puts a deep pipeline's refused command back in its queue](185-deep-pipelines-were-refused-for-room.md), with its time of arrival. So it was refused again, without end. Each round cost the replicas proposals, and made the edge take them all for overloaded.

**The mend.** That refusal is the command's own, and final. The edge passes it on as soon as no copy can have run, and blames no replica.

**The test.** `session.TestADeepPipelineHearsAtOnceThatACommandWasHeldUp`, in which the command was sent 526 times in a minute and never answered. The real loader now gets all its replies, 7,490 of them that `TRYAGAIN`.

**The cost.** None.

**The attack.** Somebody else sent deep pipelines with ids through pauses and cuts of up to 6 s. Over 400 tries were refused as held up, none of those had run, and no connection waited for 40 s.
