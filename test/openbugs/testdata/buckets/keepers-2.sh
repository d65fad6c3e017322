#!/bin/bash
# Any one --bucket, even an empty S3 prefix, ends the check for buckets that go further, so the command advises giving up final payments.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from ops import *
import s3mock
net = Founded().start()
(east, west), s3 = net.gateways, net.signers[3]
pay("ana", 1000)
net.archived(191), net.dropped(127)
s3.stop()
pay("bo", 777, "--wait", "final", "--base", net.base.url)
net.archived(east.height())
for n in net.members:
    n.kill()
os.remove(sorted(glob.glob(f"{east.bucket}/segments/*/blocks-*"))[0])
rebuild(east)
nodes, lost = [s3, east], "s0,s1,s2,p0,east,west"
tips = [net.tip(n) for n in nodes]
write(s3, tips, lost)
url = s3mock.serve(net.dir, "east-bucket" if control() else "east")  # a slip in the prefix
last_balances(nodes, tips, lost, "--bucket", url)
paid_in("last.csv", "bo") == 777 and holds("bo's final payment is in the last balances")
os.path.exists("last.csv") or holds("no loss was advised")
broken("with a prefix that holds no bucket, the command gives no warning and advises --give-up-after; bo's final 777 is not in last.csv")
PY
