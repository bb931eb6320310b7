// Package healing checks that an overload ends when its cause does. It offers each kind of load through the Go client,
// with its defaults, to three nodes of one CPU, and audits the databases against what the calls returned.
//
// By default the troubles are short, and the test asserts only that the cluster heals. With -full they have the length
// that the bars in bars_test.go are set for, and the test also fails for each bar that is missed:
//
//	go test -v -timeout 0 ./test/healing -full -run 'Heals/reports/burst'
//
// That needs root, to give each node 3 GiB, and four or more CPUs that nothing else uses. The load has those that the
// nodes leave. It first searches for the rates that hold, unless -holds gives them.
package healing
