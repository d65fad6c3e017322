# One flipped bit in a browser's book had a ref paid twice

A model that tested e266838b and wrote none of the code found it, as phones-1.

**How it showed.** A bit of a row's ref flipped on the disk. The ref was ordered again after it had left the ledger's window, and was paid again.

**Cause.** Chromium keeps a large value in a file with no checksum, and the book checked only the numbers of its changes.

**Fix.** Each change has a running SHA-256, and the list is cut at the first that fails. A change of e266838b has none, so each row's ref is compared with its transfer's. It costs one hash of the book at each opening.

**Test.** "a browser's book that is damaged or full is an older book", in books.test.ts.
