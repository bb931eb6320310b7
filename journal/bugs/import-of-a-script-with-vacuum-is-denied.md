# The import of a script with `VACUUM` said only "authorization denied"

Status: fixed

**Found by.** The tester of outside tools.

**Cause.** A script may attach no file, and SQLite's `VACUUM` attaches one.

**Fix.** A plain `VACUUM` is passed over, since the file is new. `VACUUM INTO` and `ATTACH` get a message that names the cause.
We did not let the authorizer allow an empty file name: it sees the same for a name that is computed.

**Test.** `dump.TestAScriptMayVacuumButTouchesNoOtherFile`.

**Cost.** None.
