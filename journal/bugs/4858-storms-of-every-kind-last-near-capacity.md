# 4858. Storms of every kind last near the capacity

**Found by** one run of `make storms` on a calm machine. Only 7 of its 20 storms ended within two seconds, and nine of the others were not HTTP's. [515](../515-twenty-storms.md) had 9, 12 and 10 of 20, so one run does not tell whether it has got worse.

| callers | ended in time |
|---|---|
| a crowd | 3 of 5 |
| gateways | 2 of 5 |
| Redis pools | 2 of 4 |
| HTTP pools | 0 of 4 |
| gRPC channels | 0 of 2 |

Both of gRPC's, and one of the crowd's, showed no sign of ending after five seconds.

**It is still open.** The cause was not traced, and nothing was tried. The known issue named only HTTP, and now names all. Its test that is expected to fail is in `test/storms/known_test.go`.
