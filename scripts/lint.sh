#!/usr/bin/env bash
# Runs every linter, whether or not one fails. `make lint` gives it the folders of the Go modules.
# shellcheck disable=SC2317 # it does not see the calls that go through check
set -uo pipefail
cd "$(dirname "$0")/.." || exit
PATH=$PWD/tools/lint/node_modules/.bin:$PATH
status=0

check() { "$@" || { echo "FAIL lint: $*" && status=1; }; }
# Gives a command the files that match a pattern.
on() { scripts/sources.sh "$1" | xargs -d '\n' -r "${@:2}"; }
within() { (cd "$1" && "${@:2}"); }
formatted() { ! on '*.go' gofmt -l | grep .; }

check formatted
check on '*.sh' shellcheck .ci/run
check on '*.py' pyflakes3
check pyright --pythonpath /usr/bin/python3
for scripts in '*.js' '*.[cm]js' '*.ts'; do
	check on "$scripts" oxlint --deny-warnings --allow no-sparse-arrays
done

check clients/js/node_modules/.bin/tsc --noEmit --project clients/js

if curl -fsS -m 5 -o /dev/null https://vuln.go.dev/index/db.json 2>/dev/null; then
	govulncheck=$(go tool -n govulncheck)
else
	echo "govulncheck SKIPPED: its database cannot be reached"
fi
staticcheck=$(go tool -n staticcheck)
for module; do
	check within "$module" go mod tidy -diff
	check within "$module" go vet ./...
	check within "$module" "$staticcheck" ./...
	[[ ! -v govulncheck ]] || check within "$module" "$govulncheck" ./...
done
echo "lint took $SECONDS s"
exit "$status"
