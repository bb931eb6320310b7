#!/usr/bin/env bash
# Compiles clients/js, unless that is done. Tests that run side by side may all call it.
set -euo pipefail
cd "$(dirname "$0")/../clients/js"
exec 9<package.json && flock 9

if [[ ! node_modules/.package-lock.json -nt package-lock.json ]]; then
	npm ci --ignore-scripts --no-audit --no-fund
fi
if [[ ! -e dist/index.js || -n $(find src tsconfig.json -newer dist/index.js) ]]; then
	node_modules/.bin/tsc
fi
