# A Go client with a new user was denied half of its calls

**Who found it.** An independent check of the clients and connectors.

**How it showed.** `WithCredentials` began to return another user, with one more prefix. After one edge's restart, 324 of 500 calls that both users may make got `ErrDenied`, for as long as the old connections lasted.

**The cause.** A client's sessions belong to the user who connected last. Its other links were still logged in as the old one, who may not number commands for the new.

**The mend.** When a link comes up under another user, the group's other links are closed, and log in again.

**The cost.** What is in flight on them goes again, as after any lost link. If the new user may not repeat the old one's commands, those get `ErrUnknown`. To drain the links first would have let them deny new calls meanwhile.

**Test.** `groups.TestAGoClientFollowsItsUser`.
