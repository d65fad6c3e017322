# A closed BrowserStore still wrote its book

A model that tested e266838b and wrote none of the code found it, as tills-5.

**How it showed.** A tab closed its store before the wallet's first call, and paid. It overwrote another tab's rows, and that tab's ref was paid twice.

**Cause.** `close` did nothing before the database was open, and changes were written with `put`.

**Fix.** A closed book refuses every call. Changes are written with `add`, and chained by their sums.

**Test.** "a browser's book that is damaged or full is an older book", in books.test.ts.
