# 4602: A volume of the fault suite stayed shut down

**How it showed.** Five targets of `make faults` failed soon after a power cut. Replicas exited with `open LOCK: input/output error`.

**The cause** was in the suite. It cuts power by shutting an ext4 image down, unmounting it, and mounting it again. Other programs on the machine were making
mount namespaces, and each of those gets a copy of every mount. While a copy lives, the new mount is the same file system, still shut down.
The images of rounds that had ended were still on their loop devices, which fits.

**The mend.** The long rounds run in a mount namespace of their own, as test/operator and test/powercuts did already. No limit, seed or check has changed.
The same seeds never gave the error again, beside the same programs. It has no test of its own.
