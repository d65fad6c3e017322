# The TypeScript wallet could not pay once its book had 2 GiB

A model that tested e266838b and wrote none of the code found it, as limits-2.

**How it showed.** With 2.5 million payments, `send` failed with `ERR_FS_FILE_TOO_LARGE` at every start.

**Cause.** The book was read with one `readFile`.

**Fix.** It is read in pieces, and both clients copy a damaged book without holding it in memory. TypeScript still keeps all entries in memory, as the guide says.

**Test.** "a file book of over 2 GiB opens", in books.test.ts.
