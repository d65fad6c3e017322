# An object that S3 refused was never reported or made again

- **Found by** a model that tested the storage, and wrote none of it.
- **How it showed:** One object answered 403, as after a move to cold storage. Its receipts stayed `unavailable`, with no alarm, and the doctor passed.
- **Cause:** Only a 500 counted as unreadable, and any other failure was forgotten.
- **Fix:** Every refusal but 408 and 429 counts, and so does any error of a folder's file. The object is lost once that has lasted 20 s in a bucket that otherwise works. Any other failure of one object raises `archive_failing` after five minutes. The doctor fails meanwhile.
- **Test:** `TestOnlyAServersOwnFailureOrRefusalMakesAnObjectUnreadable`, which replaces a test that demanded the bug; `TestAFileThatMayNotBeOpenedIsUnreadable`; and `TestAnObjectThatIsNeverGivenForWhateverReasonRaisesAnAlarm`.
- **Cost:** A gateway writes again whatever a lifecycle rule moves out of its reach.
