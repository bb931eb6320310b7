# With a cell silent, the metric said healthy for three minutes

Status: fixed

**How it showed.** One of two cells was paused. `flotilla_status_level` stayed 0 and then vanished, and `flotilla status`
took up to a minute.

**Cause.** The cell's nodes were asked one after another, in each of up to four rounds, which outlasted the metric's time
limit. The last verdict then stood in for three minutes.

**Fix.** If one node of a cell has not answered in a second, all are asked. A cell that was silent in the first round is left
out of the others. A verdict is exported for 10 s from when it was asked for if it is healthy, for 45 s if not, and not at
all once a later try has failed. While verdicts are slow they are made one after another, so that a scrape finds a recent
one.

**Test.** `simulation.TestASilentCellIsSoonShown`.

**Cost.** A scrape may wait 3 s and not 1 s, and the first after a cell falls silent may have no verdict. A cell whose node
is slow is asked several times over.

**Found by.** The search for bugs in 31ebb87.
