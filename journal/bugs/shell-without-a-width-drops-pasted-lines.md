# At a terminal without a width, the shell dropped part of a paste

Status: fixed

**How it showed.** Of 600 pasted inserts, over a hundred never ran.

**Cause.** There the line editor switches the terminal's mode at each prompt.

**Fix.** The shell then reads plain lines.

**Test.** `cli.TestAShellWithoutAWidthRunsAllOfAPaste`.

**Cost.** None: the editor did not edit there either.

**Found by.** The tester of the connectors.
