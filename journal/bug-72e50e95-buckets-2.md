# One hung read of a bucket's name made its gateway unready for five minutes

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** After a hang of 3 s, the gateway vouched for nothing, though it went on archiving.
- **Cause:** The pause of [storage-9](bug-72e50e95-storage-9.md) also held for the name, on which readiness and custody rest. Each later hang made it four times as long.
- **Fix:** The name is asked for again after 5 s, or an eighth of the time that it has hung. An answer ends that count. A fixed cap of a minute would use up all 1,024 threads in a day's hang, and so shut the bucket for good.
- **Test:** `TestAGatewayVouchesSoonAfterEachHangOfItsBucketsName`.
- **Cost:** By calculation, a month's hang keeps about a hundred threads.
- **What is left:** Other objects keep the long pause. If a hang catches the next segment's write, archiving waits that long.
- **Tried since:** A first pause of 20 s cured that, but one hung object then kept more than the five threads and buffers that `TestWhatHungRequestsKeepIsBounded` allows. Pauses that grow faster would keep that bound, and make a long hang cost hours more. `TestAWriteThatNeverReturnedIsRepeatedWithinAMinute` is expected to fail.
