# scripts/release fills in the variables.
name: tallyhouse
version: ${VERSION}
arch: ${ARCH}
section: database
maintainer: The Tallyhouse maintainers
license: Apache-2.0
description: |
  replicated store for budgets, rate limits and reservations
  It gives gateways durable, linearizable answers over Redis's protocol,
  Envoy's rate limit protocol and HTTP.
depends: [passwd]
scripts:
  preinstall: deploy/debian/preinst
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
contents:
  - {src: "${STAGE}/tallyhouse", dst: /usr/bin/tallyhouse, expand: true}
  - {src: "${STAGE}/THIRD-PARTY-LICENSES", dst: /usr/share/doc/tallyhouse/, expand: true}
  - {src: LICENSE, dst: /usr/share/doc/tallyhouse/copyright}
  - {src: deploy/systemd/*.service, dst: /usr/lib/systemd/system/}
  - {src: deploy/systemd/*.rules, dst: /usr/lib/udev/rules.d/}
  - {src: deploy/systemd/*.yaml, dst: /usr/share/tallyhouse/}
  - {src: deploy/monitoring/*, dst: /usr/share/tallyhouse/monitoring/}
