#!/bin/sh
# Builds a released commit, and has it write this directory's fixtures: record.sh RELEASE [COMMIT]
# Run it once for each release. They are never written again.
set -eu
release=$1
root=$(git rev-parse --show-toplevel)
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT

git -C "$root" archive "${2:-$release}" | tar -x -C "$source"
make -C "$source" build
cd "$root/test/upgrade"
FLOTILLA_TEST_BINARY=$source/bin/flotilla go test -count=1 -run '^TestRecord$' -record "$release"
