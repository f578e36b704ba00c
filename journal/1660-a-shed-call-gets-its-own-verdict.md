# 1660. A shed call gets the verdict of its own rules

**The problem.** [1383](1383-what-no-edge-can-do-in-a-flood.md) proved that a call whose request has not come cannot always be judged. But four kinds of call were refused though their requests had come:

1. one with more than a dozen or two descriptors;
2. one with a long value, if a rule for its key had two stars or a long value;
3. one whose request lay in the same buffer, but behind the next call's headers;
4. one that ran out of room in the first kilobyte of a request of several frames.

The last two were found by reading the code.

**The options.** To keep a shed request whole takes up to 4 MiB that nobody pays for. To cut a value down to a short witness that picks the same rule needs more room with every pattern.
So the rules are followed as the bytes pass (`rules.Walk`), with the same matcher of patterns as for a whole value. A descriptor whose entries do not fit in 4 KiB leaves only its rule behind.
A skimmer holds under 32 KiB whatever the request is, and 32 bytes more for each pattern that a long value may still fit.

Shed calls now wait until the bytes at hand are used up, or for one more read if the buffer was full. That is too short to bring back what lost in [1090](bugs/1090-a-long-request-was-refused-unread.md), where all waited for a quarter of their timeout. That run with real Envoy was not repeated.

**The cost** is linear in the bytes, and about that of reading the request for a call with room (`BenchmarkFindingTheRules`, one run on a busy host):

| request | read | skimmed |
|---|---|---|
| one short descriptor | 1.6 µs | 2.8 µs |
| a value of 60 KiB under three patterns | 383 µs | 80 µs |
| 256 descriptors | 303 µs | 432 µs |

**Floods still end.** In `TestAFloodOfDearRequestsEnds`, 200 callers send 256 descriptors each and give up after 100 ms. Before, 16,800 calls were refused in a second, and one was served 11 ms after the flood. Now 4,800 to 7,200 are, and it takes 35 to 46 ms.

**What stays.** A request of over 256 descriptors is refused, flood or none: alternatives in quota mode need memory for each. So are the oldest of over 256 shed calls whose headers all precede their requests.

**Two tests changed.** `TestARequestIsChargedBeforeItIsDecoded` took a refusal as the sign that a request was not served, and its request named no rule. It now names one that has room.
The test of the held-up request needs a second call that waits, since the latest may wait on.
