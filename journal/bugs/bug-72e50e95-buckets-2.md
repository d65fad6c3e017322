# One hung read of a bucket's name made its gateway unready for five minutes

- **Found by** a model that tested the buckets, and wrote none of their code.
- **How it showed:** After a hang of 3 s, the gateway vouched for nothing, though it went on archiving.
- **Cause:** The pause of [storage-9](bug-72e50e95-storage-9.md) also held for the name, on which readiness and custody rest. Each later hang made it four times as long.
- **Fix:** The name is asked for again after 5 s, or an eighth of the time that it has hung. An answer ends that count. A fixed cap of a minute would use up all 1,024 threads in a day's hang, and so shut the bucket for good.
- **Test:** `TestAGatewayVouchesSoonAfterEachHangOfItsBucketsName`.
- **Cost:** By calculation, a month's hang keeps about a hundred threads.
- **Other objects** kept the pause of five minutes, so a hang that caught the next segment's write held up archiving that long. A first pause of 20 s cured that, but one hung object then kept more than the five threads and buffers that `TestWhatHungRequestsKeepIsBounded` allows.
- **Their fix:** When the name answers after a hang, the mount is back, so every pause ends. And pauses now begin at 45 s and grow fivefold, which keeps that bound: an object is tried again after about 1, 5, 24 and 118 minutes, against 5, 25, 105 and 425. Tests: `TestAfterALongHangOfAMountEveryObjectIsTriedAsSoonAsTheNameAnswers` and `TestAWriteThatNeverReturnedIsRepeatedWithinAMinute`.
- **What is left:** An object that hangs at several tries, while the name does not, can wait four times as long as it has hung; it was three times. Each try that never returns keeps a thread and its data for good, so no fixed pause is safe.
