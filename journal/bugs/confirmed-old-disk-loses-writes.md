# `node confirm` admitted a directory that the node knew to be a copy

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** A directory was put back from a copy. The node logged that it was one, and waited. `node confirm` exited 0 with no word of that, and a read lacked an acknowledged row.

**Cause.** The command that ends every harmless wait also ended this one.

**Fix.** A node that has found its directory to be a copy refuses, and says what is at stake, unless the operator adds `--accept-data-loss`. A volume that is restored block by block still cannot be told from its original.

**Test.** `faults.TestOperatorEndsAWaitForAWitness`.

**Cost.** A directory that was only moved to another disk needs the flag too, if its peers are away.
