# A rescue told of a further, damaged copy only when it had passed over it

Status: fixed

**Found by.** It is what was left of [passing over it in silence](rescue-passes-over-a-damaged-copy-in-silence.md).

**How it showed.** In the model of the control plane. The database served without writes that a disk at hand still had. What a salvage then found would have had to be merged with later writes by hand.

**Cause.** The copies were compared only after the successor had been listed.

**Fix.** They are compared before anything is given up, and again whenever a source turns out to be damaged (`rescue/sources.go`). That database's rescue is refused, and names the node. The operator salvages the copy, or
adds `--without-damaged`. `--node` would not do for that, since it also leaves the backup out. A rescue still does not join one node's log with another's file.

**Test.** `simulation.TestARescueTellsOfAFurtherCopyThatIsDamaged`. With the refusal taken out of `checkFurthest` it was seen to fail: the rescue succeeded, with only its warning.

**Cost.** A new refusal. It also comes if the further entries held no write, which a copy's description does not tell.
