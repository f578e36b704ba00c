# 4012: A file that was cut short cost the whole log

**Found by** trying a lead from an independent check of the core, on real processes.

**How it showed.** The log's last file, which held nothing yet, was cut to 100 bytes. `backup --salvage --partial` gave a balance of 1,000, where the sound part of the log had 300.

**Cause.** A log with a file of an odd size does not open, so nothing was replayed.

**Mend.** The salvage's copy fills the last sector with zeros, and notes the damage. A lone replica's votes before any damage now count too.

**Test.** `TestAPartialSalvageHasWhatComesBeforeAFileThatIsCutShort`.

**Cost.** None.
