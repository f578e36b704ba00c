# For accounts.yaml. The limits are not here, but in each account or its tier.
domain: llm
response_headers: true
descriptors:
  - key: step
    value: begin
    rate_limit: {algorithm: account, step: begin, meter: tokens, price: 2}
  - key: step
    value: end
    rate_limit: {algorithm: account, step: end, meter: tokens, price: 2}
  - key: step
    value: release # an end with no price, whose receipt also shuts out a begin that comes after it
    rate_limit: {algorithm: account, step: end}
    descriptors:
      - key: held # a refused request needs no receipt, or a customer with no money could fill its tenant's share
        rate_limit: {algorithm: account, step: end_if_open}
