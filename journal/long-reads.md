# Long reads

**Decision.** Reads that pass a millisecond restart on a snapshot, where a scheduler runs one for each CPU at the lowest
priority, short ones first, and refuses within a second what it cannot serve. The runtime gets a processor more for each.
A deferred transaction moves with its read, and comes back to write if nothing has changed.
