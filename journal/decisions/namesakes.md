# Two processes with one name

A node's name belongs to the process that answers at the address that its peers have for it.
Each process draws an id. A peer that meets a new one asks that address, and if another process answers, the newcomer is told to exit.
The check is in `transport`, so it covers links and control calls alike.

## The problem

Only a blank node that asked to join from a new address was checked. Three slips got past that: a clone of a running node's
disk, a replaced machine that starts again, and a new machine with another's settings, which advertises the real node's address.
On real processes none of them exited. Peers took the newcomer's address from its greeting, and two minutes after it was
killed they still could not call the real node.

## Options

Only the last was built, so there are no figures for the others.

- **Check at the start, in `cluster`.** The engine is already talking by then. Holding it back would use up the 1.5 s in which
  witnesses can object to a rollback. It would also miss a copy that was cut off when it started.
- **Compare incarnations.** A clone has the same one.
- **Refuse a second link while the first is open.** A machine that loses power leaves its links open, and would wait for them to time out.
- **Ask the known address.** It costs one request for each peer after a restart, and up to a second if the old address is silent.

Refusing the newcomer is not enough. A refused node no longer hears the witnesses that would retire it, so two old copies could
be a majority of their own. That is why it exits.

## What remains

A node that does not answer a peer for a second can lose its name there, as one that is stopped does. Its disk is not touched.
