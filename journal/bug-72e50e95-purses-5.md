# After lost heads, a keeper that copies another's old blocks drops none

- **Found by** a model that tested the fixes of wallets and archives, and wrote none of them.
- **How it showed:** One keeper had its old bucket, and one an empty bucket. The second raised `archive_failing`, and kept every later block on its disk.
- **Cause:** By reading, it fetches old bodies and then lays the hole over them, and `checkBlank` takes them for the last copy.
- **Open.** No fix was tried. It could archive those blocks first.
- **Test:** [The script](../test/openbugs/testdata/buckets/purses-5.sh).
