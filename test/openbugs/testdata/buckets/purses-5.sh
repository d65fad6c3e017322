#!/bin/bash
# After lost heads, one keeper has its old bucket and the other an empty one. The second stops dropping blocks from its disk.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from blank import *
net = Net("--signers 1 --producers 1 --gateways 2 --accounts 2000 --block-interval 50ms --base-interval 500ms --history-window 1MB")
[signer], [producer], (east, west) = net.signers, net.producers, net.gateways
for node in net.members:
    node.set("trace_blocks", 20)
net.start()
net.load(net.gateways, 50, 3).wait()
paid = east.height()
need(120, "buckets", lambda: all(n.metric("chain_first_body_height") > paid for n in net.members))
old = transfers_in(east, 1, paid)[::10]
arch = east.metric("archive_height"); east.stop()
away = producer.height()
need(120, "more blocks", lambda: producer.height() > away + 400)
replace_disk(producer) or no_scene("the producer did not come back")
time.sleep(10)
tip = producer.height()
west.kill(), signer.kill()
for folder in [west.data, west.bucket, signer.data, east.data] + [east.bucket] * control():
    shutil.rmtree(folder)
west.set("lost", f'["1-{tip}"]', "archive")
west.start(), signer.start(), east.start()
need(60, "blocks to go on", lambda: min(west.height(), east.height()) > tip + 20)
time.sleep(15)
east.stop(); east.set("lost", f'["1-{tip}"]', "archive"); east.start()
need(60, "archiving", lambda: all(g.metric("archive_height") > tip + 200 for g in net.gateways))
mark = west.height()
def drops(): return west.metric("chain_first_body_height") > mark
if within(35, drops): holds(f"west drops its blocks; {west.alarms()}")
west.stop(); west.start()
if within(20, drops): holds("a restart helps")
say(sorted(os.listdir(west.data + "/chain/bodies"))[:8])
broken(f"west keeps all from {west.metric('chain_first_body_height')}, at {west.height()}: {west.last_words('ERROR')}")
PY
