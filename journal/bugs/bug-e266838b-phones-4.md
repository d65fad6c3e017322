# A browser whose storage was full could not pay a named ref

A model that tested e266838b and wrote none of the code found it, as phones-4.

**How it showed.** `send` threw `QuotaExceededError`, and after an eviction `prepare` threw `InvalidStateError`.

**Cause.** A failed write of the book failed the call, though the book is only a cache.

**Fix.** After a failed write the book goes on in memory, in the browser and in both file stores. Only `reconcile` fails, since a person's word would not last.

**Test.** "a browser's book that is damaged or full is an older book", in books.test.ts, and TestABookThatCannotBeWrittenGoesOnInMemory.
