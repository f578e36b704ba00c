# /etc/tallyhouse/backup.yaml
s3-endpoint: https://storage.example.com
every: 1h
keep: 168
metrics: :8479

# The cluster, and an admin of it.
http: [tally0:8379, tally1:8379, tally2:8379, tally3:8379, tally4:8379]
user: operator
secret-file: /etc/tallyhouse/operator.secret
tls-ca: /etc/tallyhouse/ca.crt
