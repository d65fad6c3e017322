# A default ACL left a private network's files open to every user

- **Id:** wardens-3. **Found by** a model that tested e266838b and its fixes, and wrote none of the code.
- **How it showed:** After `setfacl -m d:g:ops:rX` on a folder of mode 755, `nobody` read `balances.bin` and receipts there.
- **Cause:** The kernel ignores the umask under a default ACL, and only the umask closed new files.
- **Fix:** After `KeepFromOthers`, package `durable` gives a bucket's objects and the commands' documents a closed mode. `vfs.FS.Create` takes no mode, so there the temporary file is closed while it is still empty. That costs one `stat` for each file, on private networks only.
- **Test:** `TestAPrivateNetworksFilesAreClosedToOthersWhereTheUmaskIsIgnored`.
- **Left open:** Older files are closed only at the start, so not in a bucket that is mounted later.
