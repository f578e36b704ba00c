# Three tools overlooked accounts

**Who found it.** An independent check of the operator's tools, and one that followed up its leads.

| how it showed | the cause | the mend | the test |
|---|---|---|---|
| `export` lacked a statement that `TH.ACCOUNT GET` showed. | Only a customer's next command writes the statement of a period that has ended. | The export turns the period on its copy, by the backup's time and with the store's own code. | `TestAnIdleCustomersStatementIsDescribedAsItWillBeWritten` |
| `backup --list` showed 137 customers as "0 keys". | It counted only keys. | It shows customers too. | the case that keeps the newest backups, in test/archive |
| A first split was refused while statements were exported. | A split requires that every client has the cluster's name, and `accounts` could not be given one. | `accounts --cluster`. | `TestTheCommandUsesOnlyTheStoreThatItIsGiven` |

**The cost.** A line of `--list` has one more column. An export without `--cluster` still holds a first split up, as any such client does.
