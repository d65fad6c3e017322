#!/bin/bash
# A keeper that comes back after heads were lost stays at its old height.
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
need(120, "the payments to be only in the buckets", lambda: all(n.metric("chain_first_body_height") > paid for n in net.members))
old = transfers_in(east, 1, paid)[::10]
east.stop()  # east is away, with all its disks, while the others lose theirs
away = producer.height()
need(120, "more blocks", lambda: producer.height() > away + 400)
replace_disk(producer) or no_scene("the producer did not come back")
time.sleep(10)
tip = producer.height()
west.kill(), signer.kill()
for folder in [west.data, west.bucket] + ([] if control() else [signer.data]):
    shutil.rmtree(folder)
west.set("lost", f'["1-{tip}"]', "archive")
west.start(), signer.start(), east.start()
need(60, "blocks to go on", lambda: west.height() > tip + 20)
if within(120, lambda: east.height() > tip + 20):
    holds("east follows the chain")
stuck = f"east stays at {east.height()} of {west.height()}: {east.last_words()}"
east.stop(), east.start()
broken(f"{stuck}; a restart helps: {within(30, lambda: east.height() > tip + 20)}")
PY
