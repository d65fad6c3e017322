# A browser that lost one file of its book never paid a ref again

A model that tested e266838b and wrote none of the code found it, as phones-2.

**How it showed.** Every `send` threw `NotReadableError`, at every start.

**Cause.** The book was read with one `getAll`, which fails as a whole.

**Fix.** If that fails it is read change by change, and cut at the first that cannot be read.

**Test.** "a browser's book that is damaged or full is an older book", in books.test.ts.
