# A distant cluster got no credit

**How it showed.** In the simulator, five replicas at a tenth of their capacity were moved apart. At 60 ms each way a third of the commands were refused for six seconds. At 100 ms, four fifths were refused for as long as it ran. Version 0.3 refused none.

**The cause.** [The baseline](../6701-the-baseline-is-measured-together.md) was at most 150 ms, since a longer round trip was taken for a stall. The credit allows for 2.5 baselines, so where commands took longer than that it shrank with each interval, down to sixteen commands.

**The mend.** The baseline may be up to a second. Round trips of over 150 ms are still taken for a stall, unless three intervals in a row have had them.

| tried | the distant cluster | a storm after all replicas were frozen |
|---|---|---|
| a second, and nothing else | no refusals | does not end |
| a second only for what a drain finds | refusals for 4 to 6 s | ends |
| long round trips count after two intervals | no refusals | does not end |
| **after three** | no refusals | ends |

**Test.** `admit.TestADistantClusterCarriesItsLoad`, with a planted bug in `admission.patch`.

**The cost.** A few commands still wait for up to a second, in the first seconds after round trips have grown so long.

**Later.** With round trips of 600 ms, a light load was then drained nearly all the time, to four commands in flight, and `sim.TestAScriptGetsItsTurnOnAHotKeyFromAfar` failed. Where round trips are as long as a stall, a drain now leaves sixteen commands, and drains are sixteen round trips apart. The spacing alone did not mend the test.
