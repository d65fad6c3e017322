#!/bin/bash
# One bucket is gone for good, so the command advises --give-up-after, which also gives up, unsaid, the final payments in the other bucket.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from ops import *
net = Founded().start()
(east, west), s3 = net.gateways, net.signers[3]
pay("ana", 1000)
net.archived(191), net.dropped(127)
east.stop(), time.sleep(1), s3.stop()
pay("bo", 777, "--wait", "final", "--base", net.base.url, "--gateways", west.url)
net.archived(west.height())
for n in net.members:
    n.kill()
control() or shutil.rmtree(east.bucket)  # gone for good
os.remove(sorted(glob.glob(f"{west.bucket}/segments/*/blocks-*"))[0])  # guides-1's old hole
rebuild(west)
tips, flags = [net.tip(n) for n in (east, s3, west)], []  # the order of tips/*.tip
for _ in range(4):  # the guide's table, to the letter
    done = write(s3, tips, "s0,s1,s2,p0,east,west", *flags)
    if done.returncode == 0:
        break
    flags += ["--bucket", west.bucket] if "--bucket" in done.stdout and "--bucket" not in flags else ["--give-up-after", re.search(r"ends at block (\d+)", done.stdout)[1]]
paid_in("last.csv", "bo") == 777 and holds("bo's final payment is in the last balances")
os.path.exists("last.csv") or holds("nothing was written")
broken("bo's final 777 is not in last.csv; no message named west's bucket, whose tip shows that it goes further")
PY
