# Backup misread profiles of credentials, and waited for ever for their program

Status: fixed

**Found by.** The tester of outside reports (`secret-key-is-cut-at-a-hash`, `credential-process-without-arguments-is-refused`), and [the last record of 0.2](../measurements/last-record-of-0.2.md).

**How it showed.**

- A secret with `#` or `;` was cut there, and the store refused the signature.
- A `credential_process` without arguments, or with a quoted path, was refused.
- One that never ended stopped the backup until the node restarted.
- A role stood in, without a word, for a file that `AWS_SHARED_CREDENTIALS_FILE` named and the node could not read.

**Cause.** Two readers parsed the same files, ours and minio-go's, both with the defaults of an INI library.

**Fix.** One reader gives the keys of both files, and a comment needs a space before it. The shell runs the program, for a minute at most, and its standard error is shown. A role stands in only for a file that nobody has named. minio-go keeps only SSO.

**Test.** `store.TestAProfileIsReadAsPeopleWriteIt`, `TestAProgramNeedsNoArgumentAndSaysWhyItFails`, `TestAProgramThatNeverEndsIsEnded`, `TestARoleStandsInOnlyForAFileThatNobodyNamed`.

**Cost.** None. A request still waits only 5 s for a program, so `backup start` refuses one that always takes longer.
