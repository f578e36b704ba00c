# 3530: The package did not upgrade a machine

**Found by** an independent check of the operator's tools. It was a lead, from reading.

**Cause.** The pages of 0.1 put the binary in `/usr/local/bin`, and its unit names that path. The package installs `/usr/bin/tallyhouse`, so after it a restart ran 0.1 again.

**Mend.** The package refuses such a machine, and gives the one command that points the old path at its binary. It does not do that itself, since `/usr/local` is the operator's.

**Test.** `TestThePackageRefusesAMachineThatWouldRunAnotherBinary` runs the script on made-up roots. No package was installed on a real machine.

**Cost.** One more step on such a machine.
