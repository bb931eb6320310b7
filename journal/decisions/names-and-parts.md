# Large types, and invented words

Each feature had added its fields and methods to a few central types, and the code used words that a newcomer
cannot search for. Older entries keep the old names; these tables translate them. No behaviour changed.

## Parts

A part owns some state and the code that changes it. It is a field held by value, so it costs no allocation,
and at most a pointer back to its owner. Speed was not measured. `test/layout` allows a type 80 methods.

| Type | Methods before | After | Parts |
|---|---|---|---|
| `files.Scheduler` | 101 | 69 | `Aside`, `PageCache`, `DormantFiles`, `folder`, `checker`, `scrubber`, `pass`, `housekeeper` |
| `files.File` | 94 | 77 | `Reservation`; others went to `assembly`, `tap` and `folder` |
| `multiraft.Engine` | 87 | 77 | `start`, `stop`, `diskWatchdog` |
| `multiraft.group` | 81 | 74 | `schedule` |
| `database.tenant` | 96 | 78 | `large`, `bulkAccount` |
| `identity.Self` | 95 | 77 | `keepers`, `marks` |
| `migrate.Migrator` | 93 | 76 | `catalogStore` |
| `client.Client` | 81 | 74 | `transport` |

`Aside`, `housekeeper`, `catalogStore` and `transport` need nothing of their owner. Most others still reach back
for the clock, the queues or the log, so they are a division of the state, and not a boundary. Embedding was
rejected: it lowers the count and leaves every method callable on the owner.

The simulator's `world` has over 120 methods and is not split. The first count missed it. Its seams are the
event queue, the network, the faults and the final checks.

## Words

| Was | Is |
|---|---|
| strain, strained | saturation, saturated (a node's report still sends `Strained`) |
| laboured, labours | high latency |
| ration | throttle (a node's report still sends `Rationing`) |
| jammed, scarce, shaky | log full, log low, unstable |
| stir, hail, crew | mark active, probe, worker pool |
| swamped | overloaded |
| cramped | out of space (a file), low on space (a node) |
| overspilled | at the spill limit |
| lobby, polite connection | accept queue, paced connection |
| outlet | outbound connection |
| oversight | usage routes |
| canvass, chair, burial | poll the founders, arbiter, deletion notice |
| trifle, leeway, merit | load tolerance, hysteresis, score |
| doze, choosy, abroad | back off, selective, cross-cell |
| mishap, nuisance, novelty | error kind, interference, new feature |

The renames were textual, and checked with `go/types`: every identifier refers to the same declaration as before.
Two things escape a compiler: fields without a JSON tag are sent under their names, and the planted bugs and the
prefetch plans name code in strings. The words that stay are in `internal/multiraft/README.md`.
