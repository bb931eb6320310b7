# Journal

Why Flotilla is built as it is: for each decision, the problem, what was tried and what was measured. An entry
speaks of the code as it was then. [docs/](../docs) says what holds now.

All entries: [decisions](decisions/README.md), [measurements](measurements/README.md) and [bugs](bugs/README.md).
