# A lost Parquet file was never noticed

A model that tested the connectors, and wrote none of them, found this. It is the same bug as [storage-2](bug-72e50e95-storage-2.md), which has its cause, fix and test.
