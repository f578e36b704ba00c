# Replicas and edges each take the names that they know.
peers: [tallyhouse-0.replicas:7000, tallyhouse-1.replicas:7000, tallyhouse-2.replicas:7000, tallyhouse-3.replicas:7000, tallyhouse-4.replicas:7000]
replicas: [tallyhouse-0.replicas:7379, tallyhouse-1.replicas:7379, tallyhouse-2.replicas:7379, tallyhouse-3.replicas:7379, tallyhouse-4.replicas:7379]
replicas-http: [tallyhouse-0.replicas:8379, tallyhouse-1.replicas:8379, tallyhouse-2.replicas:8379, tallyhouse-3.replicas:8379, tallyhouse-4.replicas:8379]
peer-listen: :7000
listen: :7379
http: :8379
grpc: :9379
rules: /rules

data: /data
marker-dir: /memory/markers
max-disk: 4GiB
max-memory: 4GiB

users: /secrets/users.yaml
user: edge
secret-file: /secrets/edge.secret
tls-ca: /secrets/ca.crt
tls-cert: /secrets/tls.crt
tls-key: /secrets/tls.key
log-format: json
