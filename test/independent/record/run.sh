#!/bin/sh
# Builds the recorder and runs it in namespaces of its own. See README.md.
set -e
FLOTILLA=$(realpath "${FLOTILLA:?set FLOTILLA to the binary}")
WORKERS=$(realpath "$(dirname "$0")")
export FLOTILLA WORKERS
bin=$(mktemp)
trap 'rm -f "$bin"' EXIT
go build -C "$WORKERS" -o "$bin" .
unshare -mnpf --mount-proc --kill-child "$bin" "$@"
