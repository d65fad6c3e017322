#!/bin/bash
# A signer with damaged snapshots has the blocks after the bucket's end, and the guide and the command have the operators give them up.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from ops import *
net = Founded(pace="--block-interval 50ms --base-interval 2s").start()
(east, west), s3 = net.gateways, net.signers[3]
pay("ana", 1000)
net.dropped(127)
net.base.process.send_signal(signal.SIGSTOP)  # only so that the payment is not archived yet, as for minutes at real intervals
time.sleep(1)
pay("bo", 777, "--gateways", east.url)
time.sleep(1)
for n in net.members:
    n.kill()
net.base.process.send_signal(signal.SIGCONT)
for path in [] if control() else glob.glob(f"{s3.data}/chain/snapshots/*.accounts"):
    with open(path, "r+b") as f:
        f.write(b"\xff" * 64)
rebuild(east)
nodes, lost = [s3, east], "s0,s1,s2,p0,east,west"
tips = [net.tip(n, loud=1) for n in nodes]
last_balances(nodes, tips, lost)
paid_in("last.csv", "bo") == 777 and holds("bo's confirmed payment is in the last balances")
os.path.exists("last.csv") or holds("no loss was advised")
write(s3, tips, lost, "--out", "plain.csv")
write(s3, tips, lost, "--bucket", east.bucket, "--out", "other.csv")
broken(f"bo's confirmed 777 is not in last.csv; --bucket on s3, which nothing advises, gives bo {paid_in('other.csv', 'bo')}")
PY
