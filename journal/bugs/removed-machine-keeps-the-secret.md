# A removed machine keeps the secret

Status: open

**Found by.** It was a known issue.

**How it shows.** Whoever has a removed machine's secret file can join again, or sign an admin token. Such a token opens every cluster with that secret.

**Why it stays.** All nodes prove themselves with one key, and `flotilla token --admin` asks no cluster. So whatever a member or the operator can send, that machine can too.
A removal cannot replace the secret, which is the operator's file and also signs tokens and opens the backup. A fix takes a new feature: a key for each node, and an authority that no node holds.

**Test.** `security.TestARemovedMachineIsShutOut`. `TestTheSecretChangesUnderLoad` has the way out.
