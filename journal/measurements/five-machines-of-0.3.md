# Month end on five separate machines, after the work on robbed cores

**The questions.** At 94e788b1 five rented machines missed 15,000 writes a second from any start, after a kill, and during a refill. The changes since were chosen on [robbed cores](robbed-cores.md),
which imitate the lost CPU but not the machines' tunnels, interrupts and virtual disks. Do used firms now start without failures there, and hold for five minutes? Does a kill hold from 2 s on? How fast is an empty node refilled?
Five servers and a generator are the fewest that can say.
