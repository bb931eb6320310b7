#!/usr/bin/env bash
# Installs what the tests need beyond Go: system programs (on Debian), an S3 server, and npm packages.
# It does nothing, and needs no network, when all is in place.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin/node/node_modules/.bin:$PATH:/usr/sbin:/sbin

# program:package
needs=(
	gcc:build-essential
	curl:curl
	sqlite3:sqlite3
	chromium:chromium
	mkfs.ext4:e2fsprogs
	mkfs.xfs:xfsprogs
	mount:mount
	ip:iproute2
	nft:nftables
	strace:strace
	haproxy:haproxy
	prometheus:prometheus
	promtool:prometheus
	taskset:util-linux
	jq:jq
	shellcheck:shellcheck
	pyflakes3:pyflakes3
	node:nodejs
	npm:npm
)

missing=()
for need in "${needs[@]}"; do
	command -v "${need%:*}" >/dev/null || missing+=("${need#*:}")
done

# The Python client's tests use the system's Python, which sees Debian's packages.
for module in pip setuptools wheel pytest sqlalchemy alembic django pandas; do
	/usr/bin/python3 -c "import importlib.util as u; exit(not u.find_spec('$module'))" 2>/dev/null || missing+=("python3-$module")
done

[[ -e /usr/share/zoneinfo/Europe/Berlin ]] || missing+=(tzdata)
[[ -e /etc/ssl/certs/ca-certificates.crt ]] || missing+=(ca-certificates)

if ((${#missing[@]})); then
	if ! command -v apt-get >/dev/null; then
		echo "Please install these, which the tests need: ${missing[*]}" >&2
		exit 1
	fi
	apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
	((EUID == 0)) || apt=(sudo "${apt[@]}")
	echo "Installing ${missing[*]}"
	"${apt[@]}" update
	"${apt[@]}" install -y --no-install-recommends "${missing[@]}" >/dev/null
fi

# Prisma refuses a Node.js before 20.19, and Debian 12 has 18. The Makefile looks in bin/node first.
if ! printf '%s\n' v20.19 "$(node --version)" | sort --version-sort --check=quiet; then
	echo "Installing Node.js 22 in bin/node"
	mkdir -p bin/node
	npm install --prefix bin/node --no-package-lock --no-audit --no-fund node@22 </dev/null
	hash -r
fi

# The tests of backup run against a real S3 server. It stays out of go.mod, with all that it needs.
versitygw=v1.8.0
if [[ $(go version -m bin/versitygw 2>/dev/null) != *versitygw$'\t'$versitygw* ]]; then
	echo "Installing versitygw $versitygw in bin"
	GOBIN=$PWD/bin GOFLAGS='' go install github.com/versity/versitygw/cmd/versitygw@$versitygw
fi

scripts/build-js-client.sh # before the packages that link to it

find . -name node_modules -prune -o -name package-lock.json -print | while read -r lock; do
	dir=$(dirname "$lock")
	if [[ ! $dir/node_modules/.package-lock.json -nt $lock ]]; then
		echo "Installing npm packages in $dir" >&2
		echo "$dir"
	fi
done | xargs -r -P 4 -I {} npm ci --prefix {} --no-audit --no-fund

# test/cli compares `flotilla migrate` with it. The tags leave out the drivers of other databases.
if [[ ! -x bin/goose ]]; then
	echo "Installing goose in bin"
	GOBIN=$PWD/bin go install -tags no_clickhouse,no_mssql,no_mysql,no_postgres,no_vertica,no_ydb \
		github.com/pressly/goose/v3/cmd/goose@v3.30.2
fi
