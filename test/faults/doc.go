// Package faults runs real processes under load while things fail, and judges what the clients
// saw. test/README.md says which test guards which promise.
//
// Every test has the same shape. A trial starts a cluster and keeps clients busy on hundreds of
// databases; the test does its damage; then the trial requires that every database recovers with no
// help, stops the nodes, compares their files, and checks each database's history.
//
// Nothing here asserts how long anything takes. A fault lasts until the cluster has shown that it
// works in spite of it, so a slow machine makes the tests longer and not weaker.
package faults
