# A secret with a slash broke the packages' URL

**Found by** an independent check that played a new user.

**How it showed.** Two in five of the deploy guide's secrets stopped both packages, and Python's error printed most of the secret.

**Cause.** They are in base64, and a slash ends a URL's host.

**Mend.** Both encode the slashes in a login. Python's error for a bad URL has no part of it.

**Cost.** None.

**Tests.** Both packages' tests of TLS now use a secret with slashes. In Python's `test_process.py`: `test_no_error_shows_a_secret`. The script that showed it held before the READMEs named `password`, which now makes it return at once.
