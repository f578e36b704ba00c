# 10100. Jobs grow while the executor is behind

**Problem.** Each turn of the loop made a job, however many the worker already had. A job has a cost of its own, and only a large one can be divided among threads.

**Decision.** While the worker has two jobs, the next stays with the loop until it is full.
