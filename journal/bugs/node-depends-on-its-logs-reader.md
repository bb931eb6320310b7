# A node died or stalled with the reader of its log

Status: fixed

## What happened

Three nodes had standard error on pipes. With the reading ends closed they served on, because a healthy node logs nothing. Then one was killed, the
other two logged that, and both died: Go ends a program whose write to descriptor 1 or 2 gets `EPIPE`, even if it inherited SIGPIPE as ignored.
With the pipes full instead, the engine's loop blocked in its log line, and both survivors refused writes while `/readyz` said 200. SIGHUP killed a node too.
systemd takes both signals for clean exits, so the unit restarted nothing.

A log shipper is shared by all nodes, so this is one cause on every replica, and it strikes when a first failure makes the nodes speak.

## The rule

Nothing in a node waits for its log. `logging.Queue` stands in front of standard error, holds 1 MiB, and drops and counts the rest. `serve` ignores
SIGPIPE, SIGHUP and SIGTTOU. The command's last error goes through the same queue: otherwise a node whose sync had failed would block on saying so, and never exit.
At its exit a node waits a second for the reader.

| Option | Why not |
|---|---|
| Make the descriptor non-blocking | The flag belongs to the open file, which the shell and other programs share. It also does nothing for a file on a hung disk |
| Write regular files directly, and queue only for pipes | A disk hangs too, and it is two paths where one will do |
| Wait a moment for each line, so that none is lost in a crash | A reader that is slow but not stalled would then slow the engine's loop. The cost of not waiting is the lines of the last instant before a SIGKILL or a panic |
| zerolog's `diode` | A second logging library for one ring buffer, and it drops the oldest lines. The first lines of a failure are those that name its cause |

A panic's trace is written by Go's runtime, past the queue. Behind a stalled reader such a node hangs instead of exiting, which its peers take for a pause.

`cli.TestNodesDoNotDependOnTheReaderOfTheirLog` runs both histories on real processes.
