# A second hello kills an insecure node

Status: fixed

**Found by.** A tester of the fixes for clients' memory.

**How it showed.** Each of 97 sockets sent a second `hello` with a token of 30 MiB, and an insecure node of 3 GiB was killed. With those bytes in another field it peaked at 394 MiB.

**Cause.** A socket keeps its latest token, in no budget. A secure node refuses a long one, but an insecure node does not look at it.

**Fix.** An insecure node keeps no token.

**Test.** `api.TestAnInsecureNodeKeepsNoToken`.

**Cost.** None.
