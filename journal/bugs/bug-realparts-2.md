# A browser's store came back empty in silence, and refs were paid again

**Found by** a reviewer of commit 59b8f94.

**How it showed.** One bit changed in Chromium's IndexedDB files. It made a new database, and the rent was paid twice.

**Cause.** `BrowserStore.open` could not tell a new store from an emptied one, and never asked not to be evicted.

**Fix.** It notes its count of records in `localStorage`, refuses to open with fewer, and calls `navigator.storage.persist()`. A worker has no `localStorage`, and clearing all of a site's data leaves no trace; nothing in a page can notice those.

**Test.** "in a browser does not open once it has lost records" in `stores.test.ts`.

**Cost.** Firefox asks its user before it grants `persist()`.
