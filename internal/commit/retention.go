package commit

// Retention says what a node does so that a consumer can still read, from some replica's log, the changes that a
// [Buffer] has dropped or a crash has lost.
type Retention uint8

const (
	// BestEffort leaves them readable for as long as a log happens to have them. An engine starts so.
	BestEffort Retention = iota
	// UntilReleased keeps each in the logs of a majority of its voters, which is where its commit has put it, until
	// the consumer has released it. So whoever leads next can reach it. Till then no replica gives it up: not
	// for a checkpoint, a stop, a move or a copy of the file. A log that needs its room calls [Buffer.Press], and refuses
	// writes before it gives any up, unless the consumer does not answer.
	UntilReleased
	// NoConsumer spends no memory on them.
	NoConsumer
)
