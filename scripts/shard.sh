#!/usr/bin/env bash
# Runs a package's tests in several processes at once, for those whose tests run one after another.
# Usage: scripts/shard.sh PROCESSES PACKAGE [flags of go test]
set -euo pipefail
cd "$(dirname "$0")/.."
processes=$1 package=$2
shift 2

go test "$package" "$@" -list . | grep -E '^(Test|Fuzz|Example)' |
	awk -v n="$processes" '{ part[NR % n] = part[NR % n] "|" $0 } END { for (i in part) print "^(" substr(part[i], 2) ")$" }' |
	xargs -d '\n' -n 1 -P "$processes" go test "$package" "$@" -run
