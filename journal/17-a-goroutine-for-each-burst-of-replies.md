# A reader for each connection, and a goroutine for each burst of replies

**Problem.** Entry 03 showed that gateways send lone requests on thousands of connections, so the front end's cost is system calls, wake-ups and idle memory. Replies come from a loop that serves everyone and must never wait for a socket. The same server must also be cheap under deep pipelines.

**Lone requests.** `experiments/lone-requests`: 15,000 connections, 40,000 requests a second over loopback, a backend that answers every millisecond, the server on four threads. Three alternating runs of 4 s on a shared 2.3 GHz virtual machine whose load was changing, so compare within a column.

| | CPU a request, µs | heap and stack a connection |
|---|---|---|
| **one read a request; a goroutine started for each burst of replies** | 31.2, 40.8, 41.0 | 6.6 KB |
| the same with `net.Conn.Read`, which tries the empty socket before it waits | 35.5, 44.0, 46.6 | 6.6 KB |
| a lasting writer goroutine for each connection (the patch) | 30.7, 44.2, 45.4 | 11.4 KB |

**Choice.** The first. Starting a goroutine costs no more than waking one, within this noise, and saves 4.8 KB a connection. Skipping the empty read saves 7 to 12%. It has a price: a close that arrives together with the last bytes raises no second event, so the once-a-second sweep makes a connection that has just gone quiet read once more.

In a profile of the chosen design, 70% of the time is in the kernel: 30% in the write, which on loopback includes delivery, and 23% in putting threads to sleep and waking them. An event loop of our own might save part of the second. We did not build one.

**Pipelines.** `BenchmarkPipeline`, 4,096 deep, a mix of debits, takes, adds and reads. The figure is the whole process's CPU, with the client, the kernel and a trivial backend in it.

| | CPU a command, ns, three alternating runs |
|---|---|
| first version (9f3d872) | 884, 826, 817 |
| a chained lock table (entry 18), and integers converted without a general decoder | 640, 684, 688 |

**Wrong guess.** We aimed at well under 400 ns and expected parsing to be most of it. Parsing is 9% of the profile. The rest is flat: keeping order a quarter, converting replies 12%, translating and validating 14%. The machine matters as much: the first version had measured 672 ns a few minutes earlier, under less load.

After entry 18's mend, three more runs gave 590, 562 and 576 ns on four threads, and 341, 333 and 356 ns on one. So about 40% is the price of reading on one core and replying on another: waking threads, and probably moving each command's ticket and slot between caches. We have not tried to win that back.

A command allocates nothing once the buffers have grown, and a test holds that.
