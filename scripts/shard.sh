#!/usr/bin/env bash
# Tests packages side by side, in the order given, with at most so many `go test` processes at once.
# Usage: scripts/shard.sh PROCESSES 'FLAGS OF GO TEST' LANE:PART...
#
#   FOLDER:TestName     one test, in a process of its own
#   FOLDER:TestName:4   the same in four, for a test that reads its share, such as 2/4, from TEST_SHARE
#   FOLDER:4            the package's tests, less those named earlier, dealt out to four processes
#   FOLDER              the same in one process
#
# Only the first of the last two kinds counts for a folder in a lane, so a list can begin with the longest and end
# with all. The lane `race` gets -race. A failure stops no other process. Each prints what `go test` would, and leaves
# its events for scripts/report.sh.
#
# A node starts threads for every CPU that it sees. So the CPUs are divided into sets of about eight, which have equal
# numbers of processes, and a test meets the same machine and the same crowd on 32 CPUs as on 8.
set -euo pipefail
cd "$(dirname "$0")/.."
processes=$1
export FLAGS=$2
shift 2
unset MAKEFLAGS # some tests call make themselves
mkdir -p bin/reports
CPUS=$(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
export CPUS SETS=$(($(nproc) < 16 ? 1 : $(nproc) / 8))
echo "At most $processes processes at once, on $SETS sets of CPUs"

# What `go test` prints without -v: nothing of the tests that passed or were skipped.
plain_output() {
	jq -Rnj '[inputs | fromjson? // {Output: (. + "\n")}]
		| INDEX(.[] | select(.Test and (.Action == "pass" or .Action == "skip")); .Test) as $quiet
		| .[] | select($quiet[.Test // ""] | not) | .Output // empty | select(test("^(PASS\n|=== )") | not)' "$1"
}

# It reads the source, since `go test -list` would link the package once more for each share.
tests_of() { sed -nE 's/^func ((Test|Fuzz|Example)\w*)\(.*/\1/p' "$1"/*_test.go | grep -vx TestMain | awk '!seen[$0]++'; }

# A share is a test's name, or one like 2/4. The tests that are taken have processes of their own.
run_share() {
	set -uo pipefail
	local lane=$1 folder=$2 share=$3 taken=${4-} flags cpus used status=0 TIMEFORMAT=$'%0U\t%0S'
	local name="$lane $folder $share"
	local events=bin/reports/${name//[ \/]/_}.json
	read -ra flags <<<"$FLAGS"
	[[ $lane != race ]] || flags+=(-race)
	if [[ $share == Test* ]]; then
		flags+=(-run "^${share%:*}\$")
		[[ $share != *:* ]] || export TEST_SHARE=${share#*:}
	elif [[ $share$taken != 1/1 ]]; then
		flags+=(-run "^($(tests_of "$folder" | grep -vxE "$taken" | split -n "r/$share" | paste -sd '|'))\$")
	fi
	cpus=$(awk -v set=$((SLOT % SETS)) -v all="$(nproc)" -v sets="$SETS" 'int((NR - 1) * sets / all) == set' <<<"$CPUS" | paste -sd ,)
	SECONDS=0
	# `make lint` vets.
	used=$({ time taskset -c "$cpus" go test -C "$folder" -json -vet=off . "${flags[@]}" >"$events" 2>&1; } 2>&1) || status=1
	printf '%s\n' "$(plain_output "$events")"
	printf '%s\t%s\t%s\t%s\t%s\t%s\n' "$lane" "$((EPOCHSECONDS - SECONDS))" "$SECONDS" "$status" "$name" "$used" >>bin/reports/parts.tsv
	return "$status"
}
export -f plain_output tests_of run_share

# The time, the load, and the ticks that all CPUs have spent in programs, in the kernel and idle.
while :; do
	awk -v now="$EPOCHSECONDS" 'NR == 1 { load1 = $1 } $1 == "cpu" { print now, load1, $2 + $3, $4 + $7 + $8, $5 + $6 }' \
		/proc/loadavg /proc/stat
	sleep 30
done >>bin/reports/load.txt 2>&1 &
trap 'kill $!' EXIT

printf '%s\n' "$@" | awk -F : '
	{ place = $1 " " $2 }
	$4 { for (i = 1; i <= $4; i++) print place, $3 ":" i "/" $4 }
	$3 ~ /^Test/ { if (!$4) print place, $3; taken[place] = taken[place] (taken[place] ? "|" : " ") $3; next }
	!seen[place]++ { n = $3 ? $3 : 1; for (i = 1; i <= n; i++) print place, i "/" n taken[place] }' |
	xargs -r -L 1 -P "$processes" --process-slot-var SLOT bash -c 'run_share "$@"' -
