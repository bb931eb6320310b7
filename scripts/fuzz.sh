#!/usr/bin/env bash
# Runs every fuzz target in turn, each for the given time (default 30s).
set -euo pipefail
cd "$(dirname "$0")/.."

for package in $(go list ./cmd/... ./internal/...); do
	for target in $(go test -list '^Fuzz' "$package" | grep '^Fuzz'); do
		echo "$package $target"
		go test -run '^$' -fuzz "^$target\$" -fuzztime "${1:-30s}" -fuzzminimizetime 1s "$package"
	done
done
