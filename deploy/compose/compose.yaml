# Five replicas and an edge, for trying out on one machine. Nothing asks for
# credentials, so only the edge is published, and only on loopback.
#
#   for i in 0 1 2 3 4; do docker compose run --rm replica-$i init; done   # once
#   docker compose up
name: tallyhouse

x-process: &process
  build: {context: ../.., dockerfile: deploy/Dockerfile}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  stop_grace_period: 20s

x-settings: &settings
  TALLYHOUSE_LISTEN: ":7379"
  TALLYHOUSE_HTTP: ":8379"
  TALLYHOUSE_REPLICAS_HTTP: replica-0:8379,replica-1:8379,replica-2:8379,replica-3:8379,replica-4:8379
  TALLYHOUSE_INSECURE: "true"

x-replica-settings: &replica-settings
  <<: *settings
  TALLYHOUSE_PEERS: replica-0:7000,replica-1:7000,replica-2:7000,replica-3:7000,replica-4:7000
  TALLYHOUSE_PEER_LISTEN: ":7000"
  TALLYHOUSE_DATA: /data
  # A container's own /dev/shm ends with it, and then every restart would count as a reboot.
  TALLYHOUSE_MARKER_DIR: /host-shm/tallyhouse-compose
  TALLYHOUSE_MAX_DISK: 1GiB
  TALLYHOUSE_MAX_MEMORY: 1GiB

services:
  replica-0:
    <<: *process
    command: [serve]
    environment: {<<: *replica-settings, TALLYHOUSE_ID: "0"}
    volumes: ["replica-0:/data", "/dev/shm:/host-shm"]
  replica-1:
    <<: *process
    command: [serve]
    environment: {<<: *replica-settings, TALLYHOUSE_ID: "1"}
    volumes: ["replica-1:/data", "/dev/shm:/host-shm"]
  replica-2:
    <<: *process
    command: [serve]
    environment: {<<: *replica-settings, TALLYHOUSE_ID: "2"}
    volumes: ["replica-2:/data", "/dev/shm:/host-shm"]
  replica-3:
    <<: *process
    command: [serve]
    environment: {<<: *replica-settings, TALLYHOUSE_ID: "3"}
    volumes: ["replica-3:/data", "/dev/shm:/host-shm"]
  replica-4:
    <<: *process
    command: [serve]
    environment: {<<: *replica-settings, TALLYHOUSE_ID: "4"}
    volumes: ["replica-4:/data", "/dev/shm:/host-shm"]
  edge:
    <<: *process
    command: [edge]
    environment:
      <<: *settings
      TALLYHOUSE_REPLICAS: replica-0:7379,replica-1:7379,replica-2:7379,replica-3:7379,replica-4:7379
    ports: ["127.0.0.1:7379:7379", "127.0.0.1:8379:8379"]

volumes:
  replica-0:
  replica-1:
  replica-2:
  replica-3:
  replica-4:
