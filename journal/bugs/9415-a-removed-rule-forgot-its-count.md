# Removing a value's own rule forgot its count

**Found by** an independent check of the clients and connectors.

**How it showed.** Ann's rule of five a week was removed, and everybody's allowed five a day. She got ten at once.

**Cause.** A rule reads the records of wider rules, and nothing told a wider one of a narrower that had gone. A rule that came back also preferred its own stale record.

**Mend.** At a reload an edge compares the two sets of rules, and enters the other shape in the record of the rule that takes the descriptors over. All edges read it there.
To have each narrower rule write into the wider records was rejected: a record has four places, and it could not tell which of two rules with one shape had gone.

**Cost.** The wider rule's calls carry counts, as after any edit.

**What is left.** If no edge sees the change at a reload, nobody knows of it (K111).

**Test.** `envoy.TestACountOutlastsTheRemovalAndTheReturnOfAValuesOwnRule`.

**Later,** this mend [was undone](9430-removing-one-values-rule-refused-the-others.md), and its test with it.
