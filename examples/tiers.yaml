# allowance: money for each month. lease: the ms for which a hold lasts.
# members: the tier of the levels below, such as acme/ann.
tiers:
  starter:
    allowance: 5000
    tokens/day: 100000
    lease: 600000
    members: member
  pro:
    allowance: 20000
    lease: 600000
    members: member
  member:
    requests/minute: 60
