domain: shop
descriptors:
  # Plain envoyproxy/ratelimit: five requests a day for each API key.
  - key: api_key
    rate_limit:
      unit: day
      requests_per_unit: 5

  - key: api_key
    value: staff-*
    rate_limit:
      unlimited: true

  # Beyond it: a prepaid balance, topped up with TH.ADD shop:account=ann 100.
  - key: account
    rate_limit:
      algorithm: budget
      charge: admitted

  # A cost that is known only after the response must count even past zero.
  - key: tokens
    rate_limit:
      algorithm: budget
      charge: always
