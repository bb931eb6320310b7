#!/usr/bin/env bash
# Lists the project's own files whose names match a pattern, such as '*.go'.
set -euo pipefail
cd "$(dirname "$0")/.."
find . \( -name node_modules -o -name .git -o -path ./bin -o -path ./clients/js/dist \) -prune -o -type f -name "$1" -printf '%P\n'
