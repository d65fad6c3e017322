# The doctor passed a bucket with a Parquet file that was cut short

- **Found by** a model that tested the operators' guides, and wrote none of them.
- **How it showed:** After a move of the bucket, the file stayed cut until the scrub came by.
- **Cause:** The census read only each file's first byte.
- **Fix:** It reads the last four, which are the same in every whole file.
- **Test:** `TestTheCensusFindsAFileForSQLThatIsCutShort`.
- **Cost:** No more requests. An S3 server must take or ignore a range that counts from the end.
