# The Go client's errors had wrong kinds

**Who found it.** An independent check of the clients and connectors.

| how it showed | the cause | the mend |
|---|---|---|
| `Get` of a string gave `ErrUnknown`, and of `"007"` the number 7. | Whatever did not parse was an unreadable reply, and whatever did was a counter. | All but a number's shortest spelling is `ErrWrongType`, as over HTTP. |
| With groups, a spender's `SetPlan` gave `ErrUnavailable` for ever. | A change first reads the groups' copies, and any failure of that was taken for a group that is down. | A denial is passed on. That goes for an edge whose own user lacks the right too. |
| A client whose user had been removed got `ErrUnavailable`, so a gateway that admits in an outage served everybody. | Only `Dial` looked at why no server could be used. | While none can, and one has refused the credential, calls get `ErrDenied`. `Call.End` still keeps trying, since a secret may be in mid rotation. |

**Tests.** `groups.TestAGoClientsErrorsHaveTheirKinds` and `TestAGoClientFollowsItsUser`.
