# A secure cluster of three on one machine, for trials and tests. See README.md.

name: flotilla

x-environment: &environment
  FLOTILLA_INIT: n1=n1:7070,n2=n2:7070,n3=n3:7070
  FLOTILLA_SECRET_FILE: /run/secrets/secret
  # The ports are published on loopback only. Anywhere else, use FLOTILLA_TLS_CERT and FLOTILLA_TLS_KEY.
  FLOTILLA_PLAIN_HTTP: "true"
  FLOTILLA_STOP_TIMEOUT: 110s

x-node: &node
  build: {context: .., dockerfile: deploy/Dockerfile}
  entrypoint: [flotilla-node]
  restart: unless-stopped
  stop_grace_period: 2m
  secrets: [secret]
  cap_drop: [ALL]
  # A node sizes itself by this. Without it, each would count on the whole machine.
  mem_limit: 3g
  ulimits: {nofile: 65536}

services:
  n1:
    <<: *node
    environment: {<<: *environment, FLOTILLA_NAME: n1, FLOTILLA_ADVERTISE_HTTP: "127.0.0.1:8080"}
    ports: ["127.0.0.1:8080:8080"]
    volumes: ["n1:/var/lib/flotilla"]
  n2:
    <<: *node
    environment: {<<: *environment, FLOTILLA_NAME: n2, FLOTILLA_ADVERTISE_HTTP: "127.0.0.1:8081"}
    ports: ["127.0.0.1:8081:8080"]
    volumes: ["n2:/var/lib/flotilla"]
  n3:
    <<: *node
    environment: {<<: *environment, FLOTILLA_NAME: n3, FLOTILLA_ADVERTISE_HTTP: "127.0.0.1:8082"}
    ports: ["127.0.0.1:8082:8080"]
    volumes: ["n3:/var/lib/flotilla"]

volumes: {n1: {}, n2: {}, n3: {}}

secrets:
  secret: {file: secrets/secret}
