# A split for a tenant below a customer moved none of its accounts

**Who found it.** An independent check of the operator's tools.

**How it showed.** `split --tenant acme/lab/` succeeded, and made a group for good that had none of the tenant's accounts.

**The cause.** It gave away the slot of the prefix. Accounts have the slot of their customer, `acme/`.

**The mend.** It refuses unless the customer's slot goes too. It names the customer, and the `--slots` that would move only the keys.

**What it costs.** A tenant of plain keys whose prefix goes on after a slash must be moved by `--slots`.

**The test.** `groups.TestATenantBelowACustomerIsNotMovedWithoutItsAccounts`.
