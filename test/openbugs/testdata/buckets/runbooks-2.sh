#!/bin/bash
# Every node loses its data. The keys, the votes and both buckets are whole, and yet the chain does not go on.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from net import *
net = Net("--signers 1 --producers 1 --gateways 2 --accounts 2000 --block-interval 100ms --base-interval 500ms")
net.start()
need(120, "archiving", lambda: all(g.metric("archive_height") >= 127 for g in net.gateways))
east = net.gateways[0]
need(120, "an anchor above the buckets' end", lambda: 0 < east.metric("final_height") % 64 < 24)
archived = min(g.metric("archive_height") for g in net.gateways)
for node in net.members:
    node.kill()
for node in net.gateways if control() else net.members:
    shutil.rmtree(node.data)
for node in net.members:
    node.start()
need(60, "the gateways to start", lambda: all(g.height() >= 0 for g in net.gateways))
if within(60, lambda: any(g.height() >= archived for g in net.gateways)):
    holds("a keeper has got to the end of its bucket")
broken(f"the buckets go up to block {archived}, and the keepers stay at {[g.height() for g in net.gateways]}: {east.last_words('ERROR')}")
PY
