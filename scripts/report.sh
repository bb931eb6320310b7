#!/usr/bin/env bash
# Sums up what scripts/shard.sh has left in bin/reports: where the time went, and what failed.
set -euo pipefail
cd "$(dirname "$0")/../bin/reports"

jq -Rnr '[inputs | split("\t") | {lane: .[0], start: (.[1] | tonumber), took: (.[2] | tonumber), name: .[4],
		user: (.[5] | tonumber), kernel: (.[6] | tonumber)}]
	| (map(.start) | min) as $zero
	| "\nLanes: from and until which second they ran, and the seconds of their processes: in all, of CPU, and of that in the kernel",
		(group_by(.lane)[] | "\(map(.start) | min - $zero)\t\(map(.start + .took) | max - $zero)\t\(map(.took) | add)\t"
			+ "\(map(.user + .kernel) | add)\t\(map(.kernel) | add)\t\(.[0].lane)"),
	"\nThe longest processes: from and until which second they ran, and their seconds of CPU",
		(sort_by(-.took)[:40][] | "\(.start - $zero)\t\(.start + .took - $zero)\t\(.user + .kernel)\t\(.name)"),
	""' parts.tsv

echo "The machine: the second, the load, and the percent of its CPU time in programs and in the kernel since the line before"
awk 'NR == 1 { zero = $1 }
	NR > 1 && $1 < last + 5 { next } # two queues that run at once both write lines
	NR > 1 && (all = $3 + $4 + $5 - user - kernel - idle) > 0 {
		printf "%d\t%d\t%d\t%d\n", $1 - zero, $2, 100 * ($3 - user) / all, 100 * ($4 - kernel) / all
	}
	{ last = $1; user = $3; kernel = $4; idle = $5 }
	END { print "" }' load.txt

jq -Rnr '[inputs | fromjson? | select(.Test and .Elapsed) | .file = (input_filename | ltrimstr("./") | rtrimstr(".json"))]
	| def count(action): map(select(.Action == action)) | length;
	"The longest tests and subtests, in seconds",
		(sort_by(-.Elapsed)[:30][] | "\(.Elapsed | round)\t\(.Test)\t\(.file)"),
	"",
		(.[] | select(.Action == "fail") | "FAILED: \(.Test) in \(.file)"),
	"\(count("pass")) passed, \(count("fail")) failed, \(count("skip")) skipped"' ./*.json

# These include what timed out, crashed or did not compile.
awk -F '\t' '$4 { print "FAILED: " $5 }' parts.tsv
