#!/usr/bin/env bash
# pack-client.sh go|js|python DIR writes that client's package to DIR, and prints its name. It builds in a copy.
set -euo pipefail
mkdir -p "$2"
out=$(realpath "$2")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/source" "$work/built"

case $1 in
go) # the module, with only the client in it
	name=flotilla-go-$(sed -n 's|^const identity = "go/\(.*\)"|\1|p' clients/go/attempt.go)
	tar --create --gzip --file "$work/built/$name.tar.gz" --transform "s|^|$name/|" --exclude '*_test.go' --exclude testdata \
		go.mod go.sum LICENSE clients/go internal/hrana
	;;
js) # without the script that would compile it again
	scripts/build-js-client.sh >&2
	cp -r clients/js/{package.json,dist} LICENSE "$work/source"
	(cd "$work/source" && npm pkg delete scripts devDependencies && npm pack --silent --offline --pack-destination ../built >&2)
	;;
python)
	cp -r clients/python/{pyproject.toml,flotilla} LICENSE "$work/source"
	"${FLOTILLA_PYTHON:-/usr/bin/python3}" -m pip wheel --quiet --no-deps --no-index --no-build-isolation --no-cache-dir \
		--wheel-dir "$work/built" "$work/source" >&2
	;;
esac
cp "$work"/built/* "$out"
ls "$work/built"
