// Package feed tests the change feed and its consumers on real processes.
package feed
