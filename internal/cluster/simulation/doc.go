// Package simulation holds only tests. They run the real control plane and router of many nodes in
// one process, on a simulated clock, over a model of the engine and the network. The directory's SQL
// runs on SQLite.
//
// A seed fixes the faults and the workload, but not the order of goroutines, so a failure prints the
// history that led to it. Package sim tests the engine that is modelled here.
package simulation
