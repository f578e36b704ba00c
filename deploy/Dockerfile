# From the repository's root: docker build -f deploy/Dockerfile -t tallyhouse .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=devel
RUN make build VERSION=$VERSION && mkdir /empty

FROM scratch
COPY --from=build /src/bin/tallyhouse /tallyhouse
# A new volume takes its owner from this folder.
COPY --from=build --chown=65532:65532 /empty /data
# Envoy's waiting reports of usage go here by default. To outlast the container they need a volume.
ENV HOME=/
COPY --from=build --chown=65532:65532 /empty /.local/state/tallyhouse
# A backup to S3 passes through /tmp, and checks the storage's certificate.
COPY --from=build --chown=65532:65532 /empty /tmp
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
USER 65532:65532
# RESP, HTTP, and between replicas.
EXPOSE 7379 8379 9379 7000
ENTRYPOINT ["/tallyhouse"]
