// Package drivers tests Flotilla's own clients on real nodes.
//
// Each client runs one table of cases, and random programs, in the small language of program_test.go.
//
// One script of faults serves the clients of all languages. It runs a poster, which is a program
// in the client's language, and gives it one argument:
//
//	{"nodes": [URL], "only_given": BOOL, "tokens": {DATABASE: TOKEN}, "plant": NAME}
//
// For each database and each way (statement, script, batch, transaction and once) the poster
// writes postings side by side, until its standard input ends. A posting is the rows (REF, 1) and
// (REF, -1) of the table lines, under a REF of its own. A transaction reads, and then inserts the
// rows one at a time. The way once repeats each transaction under its key. The poster never
// retries by itself, and prints a line for each posting:
//
//	ok DATABASE WAY REF
//	error DATABASE WAY MESSAGE
//
// A plant makes the client's retries wrong, which the script must then find:
//
//	no-retry     a call that gets no answer fails
//	new-key      each attempt of a write has another key
//	skip-step    a step of a transaction that gets no answer counts as done
//	rerun-commit a COMMIT that gets no answer counts as not applied
package drivers
