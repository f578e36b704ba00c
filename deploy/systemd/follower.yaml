# A follower's settings. Install them as /etc/tallyhouse/replica.yaml, for the replica's unit.
follow: [tally0:7000, tally1:7000, tally2:7000, tally3:7000, tally4:7000]
replicas-http: [tally0:8379, tally1:8379, tally2:8379, tally3:8379, tally4:8379]
peer-listen: :7000
listen: :7379
http: :8379

data: /var/lib/tallyhouse
marker-dir: /run/tallyhouse
max-disk: 4GiB
max-memory: 4GiB

users: /etc/tallyhouse/users.yaml
tls-ca: /etc/tallyhouse/ca.crt
tls-cert: /etc/tallyhouse/replica.crt
tls-key: /etc/tallyhouse/replica.key
log-format: json
