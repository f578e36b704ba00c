# On a second or a busy event loop, a charge was paid and raised

**Found by** an independent check that played a new user.

**How it showed.** Under one `asyncio.run` after another, half of the charges raised, and all were paid. After a loop had been busy for 2.2 s, 20 of 20 raised `Unavailable`, with no id to repeat them by.

**Cause.** Connections belonged to the first loop. A timer ran before the reply was read, and no time was left for a second try.

**Mend.** Each loop has its own connections, which are closed as it ends. The time by which a timer was late does not count against the timeout. The error has the charge's id.

**Cost.** On a busy loop a command can outlast its timeout by as long as the loop stood still.

**Tests.** In `packages.TestEveryClient`: "a busy event loop fails no charge"; "a charge that may have run can be repeated with the error's id". In Python's `test_process.py`: `test_a_client_serves_one_loop_after_another`.
